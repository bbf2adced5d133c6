"""Silent departures while repairs run, and a ring that splits in two."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from audit.check import check_history, load_history
from audit.clients import send_command
from audit.cluster import PEER_SEED_COUNT, Cluster, get_peer_address, wait_until
from audit.faults import (
    REPAIR_TIMEOUT_S,
    cut_connections,
    is_repaired,
    is_ring_whole,
    list_cuts,
    restart_peers,
)
from audit.record import count_copies, record_final_state
from audit.uploads import find_holders

# 64 segments of 4 MiB.
LARGE_FILE_BYTES = 256 << 20
# A segment's repair then takes at least 2 s.
REPAIR_BANDWIDTH_LIMIT = "2MiB"
# Longer than the minute in which lost neighbors are probed every second.
SPLIT_DURATION_S = 70


def check_final_state(cluster: Cluster, files: dict[str, bytes]) -> None:
    record_final_state(cluster)
    history = load_history(cluster.directory)
    print(*(f"  {record}" for record in history), sep="\n")
    assert not list(check_history(history))
    for path, content in files.items():
        assert cluster.run_checked("cat", path) == content, f"{path} differs"


def check_departures_during_repair(cluster: Cluster) -> None:
    """All 6 holders of a segment lose power, the last two during its repair, under a reader."""
    path, content = "/data/large", os.urandom(LARGE_FILE_BYTES)
    cluster.run_checked("put", "-", path, input=content)
    assert wait_until(lambda: set(count_copies(cluster)["copy_counts"]) == {6}, REPAIR_TIMEOUT_S)
    cluster.peer_options = ["--bandwidth-limit", REPAIR_BANDWIDTH_LIMIT]
    restart_peers(cluster, "terminate", list(cluster.peers), 0)
    assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    holders, live = find_holders(cluster, cluster.peers), set(cluster.peers)
    departures = list(random.choice(list(holders.values())))

    def count_live_copies() -> list[int]:
        live_holders = find_holders(cluster, live)
        return [len(live_holders[name]) for name in holders]

    def power_off(index: int) -> None:
        cluster.peers[index].send_signal(signal.SIGSTOP)
        live.remove(index)

    def run_departures() -> None:
        for index in departures[:4]:
            time.sleep(1)
            power_off(index)
        assert wait_until(lambda: any(s["active_pull_count"] for s in list_statuses()), 30)
        for index in departures[4:]:
            assert wait_until(lambda: min(count_live_copies()) >= 2, REPAIR_TIMEOUT_S)
            power_off(index)
            print(f"  {count_live_copies().count(1)} chunks have one live copy")
        start = time.monotonic()
        assert wait_until(lambda: min(count_live_copies()) >= 3, REPAIR_TIMEOUT_S)
        print(f"  3 copies {time.monotonic() - start:.1f} s after the last departure")

    def list_statuses() -> list[dict[str, int]]:
        return cluster.list_statuses(live)

    with ThreadPoolExecutor(1) as pool:
        shutdown, read_count = pool.submit(run_departures), 0
        while not shutdown.done():
            offset, read_count = random.randrange(LARGE_FILE_BYTES), read_count + 1
            data = send_command(cluster, "cat", path, "--offset", offset, "--length", 1 << 20)
            assert data == content[offset : offset + (1 << 20)], f"wrong bytes at {offset=}"
        shutdown.result()
    missing_count = sum(max(0, 3 - len(indexes & live)) for indexes in holders.values())
    pull_count = sum(status["pulled_chunk_count"] for status in list_statuses())
    print(f"  {read_count} reads, {pull_count} pulls for {missing_count} missing copies")
    restart_peers(cluster, "kill", departures, 0)
    check_final_state(cluster, {path: content})


def check_split_ring(cluster: Cluster) -> None:
    """A side without a seed or a voter forms its own ring, and restarts in it. It must refuse
    every request, keep its chunks, and merge again."""
    files = {f"/data/{name}": random.randbytes(100_000) for name in range(40)}
    for path, content in files.items():
        cluster.run_checked("put", "-", path, input=content)
    assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    groups = (cluster.query_records("volume", "voters", volume) for volume in ("/", "data"))
    voters = {voter["address"] for group in groups for voter in group}
    others = range(PEER_SEED_COUNT, cluster.peer_count)
    minority = [index for index in others if get_peer_address(index) not in voters]
    majority = [index for index in cluster.peers if index not in minority]
    minority_options = ["--timeout=3s", *(f"--seed={get_peer_address(i)}" for i in minority)]
    with cut_connections(list_cuts(minority, majority)):
        time.sleep(SPLIT_DURATION_S / 2)
        restart_peers(cluster, "kill", list(cluster.peers), 0)
        time.sleep(SPLIT_DURATION_S / 2)
        assert not is_ring_whole(cluster), "the partition has no effect"
        majority_option = f"--seed={get_peer_address(0)}"
        files["/data/0"] = random.randbytes(100_000)
        send_command(cluster, "put", "-", "/data/0", majority_option, input=files["/data/0"])
        send_command(cluster, "rm", "/data/1", majority_option)
        del files["/data/1"]
        for arguments in (("cat", "/data/0"), ("ls", "/data"), ("put", "-", "/data/refused")):
            # Without the cache, the client does not use its host's peer, which is in the majority.
            options = [*minority_options, "--cache-size=0"]
            result = cluster.run_command(*arguments, *options, input=b"content")
            assert result.returncode == 4, f"{arguments} on the minority: {result}"
        both_options = [majority_option, f"--seed={get_peer_address(minority[0])}"]
        for options in (both_options, [*both_options, "--cache-size=0"]):
            for path, content in files.items():
                result = cluster.run_command("cat", path, *options)
                assert result.stdout == content, f"{path} with {options}: {result.stderr}"
    start = time.monotonic()
    assert wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    print(f"  {len(minority)} peers merged after {time.monotonic() - start:.1f} s")
    listing = cluster.query_records("ls", "/data", *minority_options)
    assert {entry["path"] for entry in listing} == set(files), listing
    check_final_state(cluster, files)
