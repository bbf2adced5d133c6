"""Injects one fault at a time, undoes it, and waits for the repair."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from audit.cluster import (
    FIRST_GROUP_ID,
    PEER_PORT,
    Cluster,
    Record,
    get_peer_address,
    get_peer_ip,
    wait_until,
)

READER_MOUNT = "reader-mount"
READER_MOUNT_GROUP_ID = FIRST_GROUP_ID - 1
FAULT_KINDS = [
    *("kill", "pause", "wipe", "rollback", "corrupt", "partition", "terminate"),
    *("kill_many", "kill_all", "partition_many", "pause_mount", "cut_mount"),
    *("shutdown_many", "split_many", "congest_all"),
]
# Longer than a lease.
MOUNT_FAULT_DURATION_S = 12
# Shorter than the detection of a silent peer.
MAX_DEPARTURE_INTERVAL_S = 2
# Long enough for each side of a partition to form its own ring.
SPLIT_DURATION_S = 10
# The queue delays a probe for longer than the suspicion timeout of 0.5 s.
CONGESTED_QUEUE = ("tbf", "rate", "100mbit", "burst", "256kb", "latency", "400ms")
NEAR_NEIGHBORS_PER_SIDE = 20
REPAIR_TIMEOUT_S = 180
VOTER_COUNT = 9
TABLE = "ip heronfs_audit"


@contextmanager
def cut_connections(cuts: list[tuple[list[int], list[int]]]) -> Iterator[None]:
    """Drop the packets from each list of group IDs to its list of peer indexes."""
    rules = [
        f"add table {TABLE}",
        f"add chain {TABLE} input {{ type filter hook input priority 0; }}",
        f"add chain {TABLE} output {{ type filter hook output priority 0; }}",
        f"add rule {TABLE} input meta mark 1 drop",
    ]
    for group_ids, indexes in cuts:
        sources, destinations = ",".join(map(str, group_ids)), ",".join(map(get_peer_ip, indexes))
        # Every process dials from the address of peer 0, so without the port replies would match.
        match = f"meta skgid {{ {sources} }} ip daddr {{ {destinations} }} tcp dport {PEER_PORT}"
        rules.append(f"add rule {TABLE} output {match} meta mark set 1")
    subprocess.run(["nft", "; ".join(rules)], check=True)
    yield
    subprocess.run(["nft", f"delete table {TABLE}"], check=True)


def partition_peers(first: list[int], second: list[int], duration_s: float) -> None:
    with cut_connections(list_cuts(first, second)):
        time.sleep(duration_s)


def list_cuts(first: list[int], second: list[int]) -> list[tuple[list[int], list[int]]]:
    sides = [(first, second), (second, first)]
    return [([FIRST_GROUP_ID + index for index in side], rest) for side, rest in sides]


def is_ring_whole(cluster: Cluster) -> bool:
    """Return whether each peer knows its nearest peers among all."""
    statuses = sorted(cluster.list_statuses(cluster.peers), key=lambda status: status["peer_id"])
    offsets = range(-NEAR_NEIGHBORS_PER_SIDE, NEAR_NEIGHBORS_PER_SIDE + 1)
    return len(statuses) == cluster.peer_count and all(
        {statuses[(index + offset) % len(statuses)]["peer_id"] for offset in offsets}
        <= {peer["peer_id"] for peer in [status, *status["neighbors"]]}
        for index, status in enumerate(statuses)
    )


def is_repaired(cluster: Cluster) -> bool:
    summary = cluster.query_records("fsck", "/data")[-1:]
    if not summary or summary[0].get("at_risk_file_count") or summary[0]["unreadable_file_count"]:
        return False
    groups = [cluster.query_records("volume", "voters", volume) for volume in ("/", "data")]
    # A replaced voter stays listed as missing for up to 45 s, so count the active ones.
    active_counts = (sum(v["state"] in ("leader", "follower") for v in group) for group in groups)
    return min(active_counts) >= min(VOTER_COUNT, cluster.peer_count) and is_ring_whole(cluster)


def select_targets(cluster: Cluster, generator: random.Random, count: int) -> list[int]:
    """Half of the selections start with the index leader."""
    indexes = generator.sample(range(cluster.peer_count), cluster.peer_count)
    if generator.random() < 0.5:
        voters = cluster.query_records("volume", "voters", "data")
        leaders = [voter["address"] for voter in voters if voter["state"] == "leader"]
        indexes.sort(key=lambda index: get_peer_address(index) not in leaders)
    return indexes[:count]


def corrupt_chunks(cluster: Cluster, index: int) -> None:
    directories = cluster.list_storage_directories(index)
    for path in [path for it in directories for path in it.glob("chunks/*[0-9]")][::2]:
        # The peer can reclaim the chunk at any time.
        with suppress(FileNotFoundError, IndexError), path.open("r+b") as file:
            offset = random.randrange(max(1, int(path.suffix[1:])))
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1]))


def run_fault(cluster: Cluster, kind: str, targets: list[int], duration_s: float) -> None:
    all_indexes = list(range(cluster.peer_count))
    others = [index for index in all_indexes if index not in targets]
    if kind == "cut_mount":
        with cut_connections([([READER_MOUNT_GROUP_ID], all_indexes)]):
            time.sleep(MOUNT_FAULT_DURATION_S)
    elif kind.startswith("partition"):
        partition_peers(targets, others, duration_s)
    elif kind == "split_many":
        with cut_connections(list_cuts(targets, others)):
            # After a restart, only persisted neighbors and seeds can merge the ring.
            for side in (targets, others):
                time.sleep(SPLIT_DURATION_S)
                restart_peers(cluster, "kill", side, 0)
            time.sleep(duration_s)
    elif kind == "shutdown_many":
        # A paused peer is as silent as one without power.
        for index in targets:
            cluster.peers[index].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0, MAX_DEPARTURE_INTERVAL_S))
        time.sleep(duration_s)
        restart_peers(cluster, "kill", targets, 0)
    elif kind == "congest_all":
        subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", *CONGESTED_QUEUE], check=True)
        time.sleep(2 * duration_s)
        subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)
    elif kind.startswith("pause"):
        processes = [cluster.peers[index] for index in targets] or [cluster.daemons[READER_MOUNT]]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s if targets else MOUNT_FAULT_DURATION_S)
        for process in processes:
            process.send_signal(signal.SIGCONT)
    elif kind == "corrupt":
        for index in targets:
            corrupt_chunks(cluster, index)
        time.sleep(duration_s)
        for index in targets:
            cluster.run_command("scrub", "--peer", get_peer_address(index))
    else:
        restart_peers(cluster, kind, targets, duration_s)


def restart_peers(cluster: Cluster, kind: str, targets: list[int], duration_s: float) -> None:
    directories = {index: cluster.get_data_directory(index) for index in targets}
    if kind == "rollback":
        for index, directory in directories.items():
            cluster.peers[index].send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", directory, directory.with_name("backup")])
            cluster.peers[index].send_signal(signal.SIGCONT)
        time.sleep(duration_s)
    for index in targets:
        cluster.peers[index].send_signal(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
    for index, directory in directories.items():
        cluster.peers[index].wait()
        if kind == "wipe":
            directory.with_name("backup").mkdir()
            for path in [directory / "identity", *directory.glob("machine.pem")]:
                shutil.copy2(path, directory.with_name("backup"))
        if kind in ("wipe", "rollback"):
            shutil.rmtree(directory)
            directory.with_name("backup").rename(directory)
            # A later power cut must not empty the copied files.
            subprocess.run(["sync", "--file-system", directory], check=True)
    time.sleep(0 if kind == "rollback" else duration_s)
    for index in targets:
        cluster.start_peer(index)


def wait_for_recovery(cluster: Cluster) -> Record:
    start = time.monotonic()
    has_recovered = wait_until(lambda: is_repaired(cluster), REPAIR_TIMEOUT_S)
    processes = {**{str(index): peer for index, peer in cluster.peers.items()}, **cluster.daemons}
    return {
        "repair_s": time.monotonic() - start if has_recovered else None,
        "repaired_at": time.monotonic(),
        "exited": {
            name: code
            for name, process in processes.items()
            if (code := process.poll()) is not None
        },
    }


def generate_faults(cluster: Cluster, generator: random.Random) -> Iterator[list[Record]]:
    target_counts = {"mount": 0, "many": cluster.peer_count // 2, "all": cluster.peer_count}
    while True:
        for kind in reversed(generator.sample(FAULT_KINDS, len(FAULT_KINDS))):
            target_count = target_counts.get(kind.partition("_")[2], 2)
            targets = select_targets(cluster, generator, target_count)
            fault = {"type": "fault", "kind": kind, "targets": targets, "start": time.monotonic()}
            run_fault(cluster, kind, targets, generator.uniform(1, 8))
            yield [fault | {"end": time.monotonic()} | wait_for_recovery(cluster)]
