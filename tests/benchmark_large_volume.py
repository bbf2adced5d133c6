"""One volume of millions of files through a shutdown, with readers and a writer.

Prints one JSON line for each step, and fails if a read fails or returns other bytes.

Most files are empty, so that the chunks fit on one machine. Their long names make the index about
as large as if each had a chunk. Peers are paused, which like a power cut closes no connection.
"""

import argparse
import json
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmark_small_files import FILES_PER_DIRECTORY, run_client
from local_cluster import Cluster, pause_processes, start_cluster, wait_until

READER_COUNT = 4
UPLOAD_CONCURRENCY = 4
CONTENT_INTERVAL = 150
NAME_LENGTH = 100
DEPARTURE_INTERVAL_S = 8
PHASE_S = 30
# The 9 voters, 2 replacements and the other paused peer.
MIN_PEERS_WITH_SPARES = 12
VOTER_TIMEOUT_S = 1800
MIB = 1 << 20


def print_record(step: str, **figures: object) -> None:
    print(json.dumps({"step": step, **figures}), flush=True)


def measure_command(cluster: Cluster, file_count: int, *arguments: object) -> None:
    start = time.monotonic()
    client_mib = run_client(cluster, *arguments)
    rate = round(file_count / (time.monotonic() - start))
    print_record(str(arguments[0]), files_s=rate, client_mib=client_mib)


def list_voter_ids(cluster: Cluster) -> list[int]:
    """Return the process IDs of the voters of /data, the leader first."""
    lines = cluster.run("volume", "voters", "--json", "data").stdout.splitlines()
    members = sorted(map(json.loads, lines), key=lambda member: member["state"] != "leader")
    process_ids = {}
    for process_id in cluster.list_peer_process_ids():
        argv = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
        process_ids[argv[argv.index("--listen") + 1]] = process_id
    voters = (member for member in members if member["state"] in ("leader", "follower"))
    return [process_ids[voter["address"]] for voter in voters]


def report_index_size(cluster: Cluster, file_count: int) -> None:
    paths = cluster.directory.glob("peers/*/data/index.redb")
    texts = [Path(f"/proc/{each}/status").read_text() for each in list_voter_ids(cluster)]
    print_record(
        "index",
        file_count=file_count,
        voter_count=len(texts),
        file_mib=max(path.stat().st_blocks * 512 for path in paths) // MIB,
        voter_mib=max(int(text.partition("VmRSS:")[2].split()[0]) for text in texts) >> 10,
    )


@contextmanager
def repeat_operation(
    name: str, thread_count: int, operation: Callable[[], None], interval_s: float = 0
) -> Iterator[None]:
    """Repeat `operation` until the exit, which reports its durations or raises its failure."""
    is_stopped, durations = threading.Event(), []

    def run_loop() -> None:
        while not is_stopped.wait(interval_s):
            start = time.monotonic()
            operation()
            durations.append(time.monotonic() - start)

    with ThreadPoolExecutor(thread_count) as pool:
        loops = [pool.submit(run_loop) for _ in range(thread_count)]
        try:
            yield
        finally:
            is_stopped.set()
        for loop in loops:
            loop.result()
    durations.sort()
    median_s, p99_s = (round(durations[int(len(durations) * each)], 3) for each in (0.5, 0.99))
    max_s = round(durations[-1], 3)
    print_record(name, count=len(durations), median_s=median_s, p99_s=p99_s, max_s=max_s)


def wait_for_replacements(cluster: Cluster, voter_count: int, victim_ids: list[int]) -> None:
    def count_live_voters() -> int:
        time.sleep(1)
        return len(set(list_voter_ids(cluster)) - set(victim_ids))

    wait_until(lambda: count_live_voters() == voter_count, "new voters", VOTER_TIMEOUT_S)


def run_shutdown(cluster: Cluster, file_count: int, has_spare_voters: bool) -> None:
    """Pause a fifth of the peers, among them the leader and a follower, and then resume them."""
    voter_ids, process_ids = list_voter_ids(cluster), cluster.list_peer_process_ids()
    other_ids = [each for each in process_ids if each not in voter_ids]
    victim_ids = voter_ids[:2] + random.sample(other_ids, max(1, len(process_ids) // 5 - 2))
    with ExitStack() as pauses:
        for process_id in victim_ids:
            time.sleep(DEPARTURE_INTERVAL_S)
            pauses.enter_context(pause_processes([process_id]))
        if has_spare_voters:
            start = time.monotonic()
            wait_for_replacements(cluster, len(voter_ids), victim_ids)
            print_record("replacement", all_voters_s=round(time.monotonic() - start, 1))
        time.sleep(PHASE_S)
        measure_command(cluster, file_count, "fsck", "/data")
        print_record("night", paused_count=len(victim_ids), voters=len(list_voter_ids(cluster)))
    start = time.monotonic()
    wait_until(
        lambda: len(list_voter_ids(cluster)) == len(voter_ids), "all voters", VOTER_TIMEOUT_S
    )
    print_record("return", all_voters_s=round(time.monotonic() - start, 1))
    time.sleep(PHASE_S)


def write_tree(root: Path, file_count: int) -> list[Path]:
    """Return the paths of the files that are not empty."""
    paths = [
        root / str(index // FILES_PER_DIRECTORY) / str(index).zfill(NAME_LENGTH)
        for index in range(file_count)
    ]
    for index, path in enumerate(paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"" if index % CONTENT_INTERVAL else random.randbytes(100))
    return paths[::CONTENT_INTERVAL]


def upload_trees(cluster: Cluster, source: Path, tree_count: int) -> None:
    def upload_tree(tree: int) -> None:
        run_client(cluster, "put", "-r", source, f"/data/{tree}")

    with ThreadPoolExecutor(UPLOAD_CONCURRENCY) as pool:
        list(pool.map(upload_tree, range(tree_count)))


def run_night(
    cluster: Cluster, source: Path, paths: list[Path], arguments: argparse.Namespace
) -> None:
    tree_count = arguments.trees

    def read_file() -> None:
        path = random.choice(paths)
        remote = f"/data/{random.randrange(tree_count)}/{path.relative_to(source)}"
        assert cluster.run("cat", remote).stdout == path.read_bytes(), remote

    def write_file() -> None:
        remote, content = f"/data/new-{random.getrandbits(64)}", random.randbytes(100)
        cluster.run("put", "-", remote, input=content)
        assert cluster.run("cat", remote).stdout == content, remote

    with (
        repeat_operation("reads", READER_COUNT, read_file),
        repeat_operation("writes", 1, write_file),
    ):
        has_spare_voters = not arguments.enroll and arguments.peers >= MIN_PEERS_WITH_SPARES
        run_shutdown(cluster, tree_count * arguments.tree_files, has_spare_voters)


def run_steps(cluster: Cluster, source: Path, arguments: argparse.Namespace) -> None:
    paths = write_tree(source, arguments.tree_files)
    file_count = arguments.trees * arguments.tree_files
    upload_trees(cluster, source, arguments.trees)
    report_index_size(cluster, file_count)
    run_night(cluster, source, paths, arguments)
    report_index_size(cluster, file_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=14)
    parser.add_argument("--tree-files", type=int, default=30_000)
    parser.add_argument("--trees", type=int, default=100)
    parser.add_argument("--enroll", action="store_true", help="half of the peers vote, at most 9")
    arguments = parser.parse_args()
    options = ["--enroll"] * arguments.enroll
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name, "cluster"), arguments.peers, *options) as cluster,
    ):
        run_steps(cluster, Path(name, "source"), arguments)


if __name__ == "__main__":
    main()
