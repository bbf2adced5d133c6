"""Time the index on 9 loopback peers whose disks are slow. Prints one JSON line for each scenario.

Usage: TMPDIR=/dev/shm python tests/benchmark_index_disks.py [SCENARIO...]. It needs a C compiler.
HERONFS_BINARY selects the binary. Each operation is a process with a user's credential.
"""

import json
import os
import struct
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BINARY, Cluster

PEER_COUNT = 9
FIRST_PORT = 7650
SLOW_SYNC_MS = (50, 500)
# The wait of one cold read behind the chunk reads of a spinning disk.
SLOW_READ_MS = (10, 150)
LOAD_DURATION_S = 20
RECOVERY_TIMEOUT_S = 90
CONTENT = os.urandom(100_000)

# The duration of an operation, and whether it succeeded.
Sample = tuple[float, bool]


class SlowCluster:
    """Peers whose disk delays can be changed while they run."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.addresses = [f"127.0.0.1:{FIRST_PORT + index}" for index in range(PEER_COUNT)]
        self.processes: list[subprocess.Popen] = []
        source = Path(__file__).with_name("slow_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "slow.so", source], check=True)
        self.environment = {"HOME": str(directory), "HERONFS_SEEDS": ",".join(self.addresses[:3])}
        self.admin, self.user = (
            Cluster(directory, self.environment | {"HERONFS_CREDENTIAL": str(directory / path)})
            for path in ("cluster/admin.pem", "user.pem")
        )
        self.admin.run("init", directory / "cluster")
        self.set_delays(self.addresses, (0, 0))

    def set_delays(
        self, addresses: list[str], sync_ms: tuple[int, int], read_ms: tuple[int, int] = (0, 0)
    ) -> None:
        for address in addresses:
            path = self.directory / f"{address}.delays"
            path.touch()
            # The peer maps the file, so it must not be truncated.
            with path.open("r+b") as file:
                file.write(struct.pack("4I", *sync_ms, *read_ms))

    def start_peers(self) -> None:
        for address in self.addresses:
            environment = self.environment | {
                "HERONFS_CREDENTIAL": str(self.directory / "cluster/peer.pem"),
                "LD_PRELOAD": str(self.directory / "slow.so"),
                "SLOW_DISK_SETTINGS": str(self.directory / f"{address}.delays"),
            }
            argv = [BINARY, "peer", "--data-dir", self.directory / address, "--listen", address]
            process = subprocess.Popen(argv, env=environment, stderr=subprocess.DEVNULL)
            self.processes.append(process)

    def kill_peers(self) -> None:
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()

    def create_volumes(self, volume_count: int) -> list[str]:
        self.admin.run("bootstrap", "--min-peers", PEER_COUNT)
        options = ("--role", "user", "--name", "user", "--output", self.directory / "user.pem")
        self.admin.run("credential", "create", *options)
        volumes = [f"volume{index}" for index in range(volume_count)]
        for volume in volumes:
            self.admin.run("volume", "create", volume)
            self.admin.run("volume", "grant", volume, "user", "--access", "write")
        return volumes

    def find_leader(self, volume: str) -> str | None:
        lines = self.admin.run("volume", "voters", volume, "--json", check=False).stdout
        voters = map(json.loads, lines.splitlines())
        return next((voter["address"] for voter in voters if voter["state"] == "leader"), None)

    def stat_path(self, path: str) -> bool:
        return self.user.run("stat", "--timeout", "5s", path, check=False).returncode == 0

    def put_file(self, volume: str) -> bool:
        path = f"/{volume}/{uuid.uuid4()}"
        return self.user.run("put", "-", path, input=CONTENT, check=False).returncode == 0


def repeat_operation(operation: Callable[[], bool], duration_s: float) -> list[Sample]:
    samples, deadline = [], time.monotonic() + duration_s
    while (start := time.monotonic()) < deadline:
        is_success = operation()
        samples.append((time.monotonic() - start, is_success))
        time.sleep(0.05)
    return samples


def summarize_samples(samples: list[Sample]) -> dict:
    durations_ms = sorted(round(1000 * duration) for duration, _ in samples)
    return {
        "count": len(samples),
        "failure_count": sum(not is_success for _, is_success in samples),
        "median_ms": durations_ms[len(samples) // 2],
        "max_ms": durations_ms[-1],
    }


def measure_load(
    cluster: SlowCluster,
    volumes: list[str],
    duration_s: float = LOAD_DURATION_S,
    choose_name: Callable[[], str] = str,
) -> dict:
    """Run one writer for each volume, and one reader of the first."""
    operations = [lambda: cluster.stat_path(f"/{volumes[0]}/{choose_name()}")]
    operations += [lambda volume=volume: cluster.put_file(volume) for volume in volumes]
    with ThreadPoolExecutor(len(operations)) as pool:
        stats, *puts = pool.map(lambda each: repeat_operation(each, duration_s), operations)
    put_samples = [sample for samples in puts for sample in samples]
    return {"stat": summarize_samples(stats), "put": summarize_samples(put_samples)}


def measure_power_cut(cluster: SlowCluster) -> dict:
    volumes = cluster.create_volumes(100)
    cluster.kill_peers()
    cluster.set_delays(cluster.addresses, SLOW_SYNC_MS)
    start = time.monotonic()
    cluster.start_peers()

    def wait_for_volume(volume: str) -> bool:
        while time.monotonic() - start < RECOVERY_TIMEOUT_S:
            if cluster.stat_path(f"/{volume}"):
                return True
        return False

    with ThreadPoolExecutor(20) as pool:
        readable_count = sum(pool.map(wait_for_volume, volumes))
    return {"readable_count": readable_count, "duration_s": round(time.monotonic() - start, 1)}


def measure_busy_volumes(cluster: SlowCluster) -> dict:
    volumes = cluster.create_volumes(30)
    cluster.set_delays(cluster.addresses, SLOW_SYNC_MS)
    return measure_load(cluster, volumes)


def measure_slow_leader(cluster: SlowCluster) -> dict:
    volumes = cluster.create_volumes(1)
    before = measure_load(cluster, volumes, 10)
    leader = cluster.find_leader(volumes[0])
    assert leader, f"{volumes[0]} has no leader"
    cluster.set_delays([leader], SLOW_SYNC_MS)
    measure_load(cluster, volumes, 10)
    has_new_leader = cluster.find_leader(volumes[0]) != leader
    after = measure_load(cluster, volumes, 10)
    return {"before": before, "after_10_s": after, "has_new_leader": has_new_leader}


def measure_cold_reads(cluster: SlowCluster) -> dict:
    """No page of the index is in the kernel's cache, because chunks have displaced them."""
    volumes, file_count = cluster.create_volumes(1), 20_000
    tree = cluster.directory / "tree"
    tree.mkdir()
    for index in range(file_count):
        (tree / str(index)).touch()
    cluster.user.run("put", "-r", tree, f"/{volumes[0]}/tree")
    cluster.set_delays(cluster.addresses, SLOW_SYNC_MS, SLOW_READ_MS)
    return measure_load(
        cluster, volumes, choose_name=lambda: f"tree/{uuid.uuid4().int % file_count}"
    )


SCENARIOS = {
    "power_cut": measure_power_cut,
    "busy_volumes": measure_busy_volumes,
    "slow_leader": measure_slow_leader,
    "cold_reads": measure_cold_reads,
}


def main() -> None:
    names = sys.argv[1:] or list(SCENARIOS)
    if not SCENARIOS.keys() >= set(names):
        sys.exit(f"each SCENARIO must be one of {', '.join(SCENARIOS)}")
    for name in names:
        with tempfile.TemporaryDirectory() as directory:
            cluster = SlowCluster(Path(directory))
            try:
                cluster.start_peers()
                print(json.dumps({"scenario": name} | SCENARIOS[name](cluster)), flush=True)
            finally:
                cluster.kill_peers()


if __name__ == "__main__":
    main()
