"""The cost of small files in a cluster of any size. Prints one JSON line for each step.

Run it in a network namespace of its own, because it counts the traffic and the connections of `lo`.
The cost of the idle peers is subtracted.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, Cluster, start_cluster

FILES_PER_DIRECTORY = 1000
SEQUENTIAL_FILE_COUNT = 500
IDLE_S = 4
CURL_ARGV = ["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3"]
CURL_ARGV += [
    "--user",
    f"{ACCESS_KEY}:{SECRET_KEY}",
    "-H",
    "x-amz-content-sha256: UNSIGNED-PAYLOAD",
]


def read_counters(cluster: Cluster) -> list[float]:
    """Return the time, the CPU seconds of all peers, the bytes sent and the TCP connections."""
    ticks = 0
    for process_id in cluster.list_peer_process_ids():
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    byte_count = int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    connection_count = int(values[names.index("ActiveOpens")])
    return [time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), byte_count, connection_count]


def measure_counters(cluster: Cluster, action: Callable[[], object]) -> tuple[list[float], object]:
    before = read_counters(cluster)
    result = action()
    return [end - start for start, end in zip(before, read_counters(cluster), strict=True)], result


def run_client(cluster: Cluster, *arguments: object) -> int:
    """Run `heronfs`, and return its peak resident MiB."""
    argv, peak_kib = [BINARY, *map(str, arguments)], 0
    process = subprocess.Popen(argv, env=cluster.environment, stdout=subprocess.DEVNULL)
    # The peak that `wait4` reports includes this process, from before `exec`.
    while process.poll() is None:
        fields = Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()
        peak_kib = int(fields[0]) if fields else peak_kib
        time.sleep(0.005)
    assert process.returncode == 0, f"{argv} exited with {process.returncode}"
    return peak_kib >> 10


def write_tree(root: Path, file_count: int, file_bytes: int) -> list[Path]:
    paths = [root / str(index // FILES_PER_DIRECTORY) / str(index) for index in range(file_count)]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(random.randbytes(file_bytes))
    return paths


def measure_median_rss_mib(cluster: Cluster) -> float:
    texts = [Path(f"/proc/{each}/status").read_text() for each in cluster.list_peer_process_ids()]
    return statistics.median(int(text.partition("VmRSS:")[2].split()[0]) for text in texts) / 1024


def run_steps(cluster: Cluster, directory: Path, arguments: argparse.Namespace) -> None:
    source, file_count = directory / "source", arguments.files
    paths = write_tree(source, file_count, arguments.file_bytes)
    time.sleep(2 * IDLE_S)
    idle, _ = measure_counters(cluster, partial(time.sleep, IDLE_S))
    print(json.dumps({"step": "idle", "peer_mib": round(measure_median_rss_mib(cluster), 1)}))

    def measure_step(name: str, count: int, action: Callable[[], object]) -> None:
        (duration_s, *totals), client_mib = measure_counters(cluster, action)
        cpu_s, byte_count, connection_count = (
            (total - idle_total * duration_s / idle[0]) / count
            for total, idle_total in zip(totals, idle[1:], strict=True)
        )
        record = {
            "step": name,
            "files_s": round(count / duration_s),
            "peer_ms": round(cpu_s * 1000, 2),
            "bytes": round(byte_count),
            "dials": round(connection_count, 2),
            "client_mib": client_mib,
            "peer_mib": round(measure_median_rss_mib(cluster), 1),
        }
        print(json.dumps(record), flush=True)

    run_command = partial(partial, run_client, cluster)
    measure_step("put -r", file_count, run_command("put", "-r", source, "/data/tree"))
    measure_step("fsck", file_count, run_command("fsck", "/data/tree"))
    if arguments.only_ingest:
        return
    measure_step("put -r again", file_count, run_command("put", "-r", source, "/data/tree"))
    measure_step("get -r", file_count, run_command("get", "-r", "/data/tree", directory / "copy"))
    subprocess.run(["diff", "-r", source, directory / "copy"], check=True)
    some_paths = paths[:SEQUENTIAL_FILE_COUNT]
    with cluster.start_mount(directory / "mount"):
        argv = ["cp", *some_paths, directory / "mount/data"]
        measure_step("mount", len(some_paths), lambda: subprocess.check_call(argv) or None)
    with cluster.start_s3() as url:
        argv = [word for path in some_paths for word in ("-T", path, f"{url}/data/s3/")]
        measure_step("s3", len(some_paths), lambda: subprocess.check_call(CURL_ARGV + argv) or None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=30)
    parser.add_argument("--files", type=int, default=10_000)
    parser.add_argument("--file-bytes", type=int, default=100)
    parser.add_argument("--only-ingest", action="store_true", help="stop after put -r and fsck")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name, "cluster"), arguments.peers) as cluster,
    ):
        run_steps(cluster, Path(name), arguments)


if __name__ == "__main__":
    main()
