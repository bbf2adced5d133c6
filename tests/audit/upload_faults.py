"""Faults that are aimed at the holders of an upload, and at the followers of the index."""

import itertools
import os
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import itemgetter

from audit.check import check_history, load_history
from audit.clients import get_outcome, read_range, send_command, send_s3_request
from audit.cluster import Cluster, get_peer_address, wait_until
from audit.faults import REPAIR_TIMEOUT_S, is_repaired, partition_peers
from audit.record import count_copies, record_final_state, wait_for_reclaim
from audit.uploads import (
    TREE_FILE_COUNT,
    compare_files,
    count_fewest_copies,
    find_holders,
    upload_stream,
    write_files,
)

INTERFACES = ("cli", "s3", "mount")
PIECE_BYTES = 4 << 20
# Over the longest first interval, and one further interval, between a holder's blob checks.
ISOLATION_DURATION_S = 45
# Long enough for the ring to drop a stopped peer, or to admit a returning one.
ABSENCE_DURATION_S = 45


def start_front_ends(cluster: Cluster) -> None:
    cluster.start_s3()
    cluster.start_mount("mount")


def pause_holders_during_upload(cluster: Cluster, interface: str, survivor_count: int) -> str:
    """Pause all but `survivor_count` holders of the first chunk before the last byte is sent."""
    path, content = f"/data/{interface}-{survivor_count}", random.randbytes(3 * PIECE_BYTES)
    old_chunks, paused = set(find_holders(cluster, cluster.peers)), list[int]()

    def list_first_holders() -> list[int]:
        holders = find_holders(cluster, cluster.peers)
        names = [name for name in holders.keys() - old_chunks if name.endswith(".0")]
        return list(holders[names[0]]) if names else []

    def generate_pieces() -> Iterator[bytes]:
        yield content[:-PIECE_BYTES]
        assert wait_until(lambda: len(list_first_holders()) >= 3, 30), "no chunk is uploaded"
        time.sleep(1)
        voters = {voter["address"] for voter in cluster.query_records("volume", "voters", "data")}
        holders = sorted(list_first_holders(), key=lambda i: get_peer_address(i) not in voters)
        paused.extend(holders[survivor_count:])
        for index in paused:
            cluster.peers[index].send_signal(signal.SIGSTOP)
        yield content[-PIECE_BYTES:]

    request = partial(upload_stream, cluster, interface, path, len(content), generate_pieces())
    outcome = get_outcome(cluster, request)
    live_holders = find_holders(cluster, set(cluster.peers) - set(paused))
    for index in paused:
        cluster.peers[index].send_signal(signal.SIGCONT)
    assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    result = cluster.run_command("cat", path)
    if outcome == "ok":
        copy_count = count_fewest_copies(cluster, live_holders, cluster.query_records("stat", path))
        assert copy_count >= 3, f"{path} was acknowledged with {copy_count} live copies"
        assert result.stdout == content, f"{path} differs from its acknowledged content"
        return f"ok with {copy_count} copies"
    # A mount reports a refusal as an unknown outcome.
    assert outcome == ("unknown" if interface == "mount" else "unavailable"), outcome
    assert result.returncode == 3, f"{path} was refused, but cat exits with {result.returncode}"
    return outcome


def check_loss_of_holders_before_commit(cluster: Cluster) -> None:
    """Holders that stored a chunk and then stopped must not count for its acknowledgement."""
    start_front_ends(cluster)
    for survivor_count, interface in itertools.product((2, 1, 0), INTERFACES):
        outcome = pause_holders_during_upload(cluster, interface, survivor_count)
        print(f"  {interface}, {survivor_count} holders left: {outcome}", flush=True)


def replace_and_read(cluster: Cluster, path: str) -> None:
    """The versions have one size, so only their bytes show a stale answer."""
    for content in (random.randbytes(3000), random.randbytes(3000), None):
        if content is None:
            send_command(cluster, "rm", path)
        else:
            send_command(cluster, "put", "-", path, input=content)
        for interface in random.sample(INTERFACES, len(INTERFACES)):
            read_file = partial(read_range, cluster, interface, path, 0, 4096)
            if content is None:
                assert get_outcome(cluster, read_file) == "absent", f"{interface} finds {path}"
            else:
                assert read_file() == content, f"{interface} returns stale bytes of {path}"
    name = path.rpartition("/")[2]
    listings = (send_command(cluster, "ls", "/data"), send_s3_request("/data?list-type=2"))
    assert not any(name.encode() in listing for listing in listings), f"{path} is listed"
    assert name not in os.listdir(cluster.directory / "mount/data"), f"the mount lists {path}"


def check_isolated_followers(cluster: Cluster) -> None:
    """Holders and clients reach 4 followers that miss every commit."""
    start_front_ends(cluster)
    assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    indexes = {get_peer_address(index): index for index in cluster.peers}
    voters = sorted(cluster.query_records("volume", "voters", "data"), key=itemgetter("state"))
    voter_indexes = [indexes[voter["address"]] for voter in voters]
    sides = (voter_indexes[:4], voter_indexes[4:])
    files = {f"/data/saved/{name}": random.randbytes(PIECE_BYTES) for name in INTERFACES}
    cluster.run_checked("put", "-", "/data/saved/first", input=b"first")
    cluster.run_checked("put", "-", "/data/replaced", input=random.randbytes(3000))

    def generate_pieces(content: bytes) -> Iterator[bytes]:
        time.sleep(1)
        yield content[:-1]
        time.sleep(ISOLATION_DURATION_S - 10)
        yield content[-1:]

    with ThreadPoolExecutor(4) as pool:
        isolation = pool.submit(partition_peers, *sides, ISOLATION_DURATION_S)
        uploads = [
            pool.submit(upload_stream, cluster, name, path, PIECE_BYTES, generate_pieces(content))
            for name, (path, content) in zip(INTERFACES, files.items(), strict=True)
        ]
        while not isolation.done():
            replace_and_read(cluster, "/data/replaced")
            path, content = f"/data/saved/{len(files)}", random.randbytes(100_000)
            send_command(cluster, "put", "-", path, input=content)
            files[path] = content
        for future in [isolation, *uploads]:
            future.result()
    wait_for_reclaim(cluster)
    copies = count_copies(cluster)
    print(f"  {len(files)} files, {copies}")
    assert not copies["missing_blobs"] and min(copies["copy_counts"]) >= 3
    for path, content in files.items():
        assert cluster.run_checked("cat", path) == content, f"{path} differs"


def check_return_of_absent_peers(cluster: Cluster) -> None:
    """Write while half of the peers are off. Their return pushes holders out of their swarms."""
    voters = {
        voter["address"]
        for volume in ("/", "data")
        for voter in cluster.query_records("volume", "voters", volume)
    }
    others = [index for index in cluster.peers if get_peer_address(index) not in voters]
    absent = others[: cluster.peer_count // 2]
    for index in absent:
        cluster.stop_peer(index)
    time.sleep(ABSENCE_DURATION_S)
    files = {str(name): random.randbytes(100_000) for name in range(TREE_FILE_COUNT)}
    assert write_files(cluster, "cli", "/data/tree", files, 0)["copy_count"] >= 3
    for index in absent:
        cluster.start_peer(index)
    deadline = time.monotonic() + ABSENCE_DURATION_S
    while time.monotonic() < deadline:
        targets = random.sample(list(cluster.peers), 2)
        for index in targets:
            cluster.stop_peer(index)
        compare_files(cluster, "/data/tree", files)
        for index in targets:
            cluster.start_peer(index)
        assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    record_final_state(cluster)
    compare_files(cluster, "/data/tree", files)
    history = load_history(cluster.directory)
    print(*(f"  {record}" for record in history), sep="\n")
    assert not list(check_history(history))
