"""Overlapping faults of the processes, disks, networks and caches of a `HostCluster`.

At most two peers fail at a time, except in the power cut of every host, so no request may fail.
"""

import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from audit.archive import PLAINTEXT_MARKER
from audit.clients import open_descriptor
from audit.cluster import FIRST_GROUP_ID, PEER_PORT, Record, get_peer_ip
from audit.faults import run_fault, select_targets, wait_for_recovery
from audit.hosts import CLIENT_HOST_COUNT, HostCluster, run_tool

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
SLOW_DISK_IOPS = 20
SLOW_LINK_MBIT = 5
MAX_START_DELAY_S = 4
# The longer ones exceed a lease, and the longest exceeds a client's timeout.
DURATIONS_S = [2, 5, 12, 12, 35]


def shut_down_disk(mount_point: Path) -> None:
    """Discard what is not on the disk yet, and make all further I/O fail."""
    with open_descriptor(mount_point, os.O_RDONLY) as descriptor:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))


def select_disk(cluster: HostCluster, index: int) -> int:
    return random.randrange(len(cluster.list_disk_sizes(index)))


@contextmanager
def fail_disks(cluster: HostCluster, index: int, disk_indexes: Sequence[int]) -> Iterator[None]:
    for disk_index in disk_indexes:
        shut_down_disk(cluster.get_disk_directory(index, disk_index))
    yield
    cluster.stop_peer(index)
    for disk_index in disk_indexes:
        cluster.unmount_disk(index, disk_index)
        cluster.mount_disk(index, disk_index)
    cluster.start_peer(index)


def fail_disk(cluster: HostCluster, index: int) -> AbstractContextManager[None]:
    return fail_disks(cluster, index, [select_disk(cluster, index)])


def cut_power(cluster: HostCluster, index: int) -> AbstractContextManager[None]:
    cluster.peers[index].send_signal(signal.SIGSTOP)
    return fail_disks(cluster, index, range(len(cluster.list_disk_sizes(index))))


@contextmanager
def freeze_disk(cluster: HostCluster, index: int) -> Iterator[None]:
    mount_point = cluster.get_disk_directory(index, select_disk(cluster, index))
    run_tool("fsfreeze", "--freeze", mount_point)
    try:
        yield
    finally:
        run_tool("fsfreeze", "--unfreeze", mount_point)


@contextmanager
def fill_disk(cluster: HostCluster, index: int) -> Iterator[None]:
    path = cluster.get_disk_directory(index, select_disk(cluster, index)) / "filler"
    with path.open("wb") as file, suppress(OSError):
        os.posix_fallocate(file.fileno(), 0, 1 << 40)
    yield
    path.unlink()


@contextmanager
def throttle_disk(cluster: HostCluster, index: int) -> Iterator[None]:
    device = cluster.get_disk_directory(index).stat().st_dev

    def set_limit(iops: int) -> None:
        for direction in ("read", "write"):
            path = cluster.cgroup / f"blkio.throttle.{direction}_iops_device"
            path.write_text(f"{os.major(device)}:{os.minor(device)} {iops}")

    for path in cluster.get_data_directory(index).glob("*/*"):
        with suppress(FileNotFoundError), open_descriptor(path, os.O_RDONLY) as descriptor:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    set_limit(SLOW_DISK_IOPS)
    yield
    set_limit(0)


@contextmanager
def drop_packets(hook: str, match: str, cluster: HostCluster, index: int) -> Iterator[None]:
    """`match` can name the peer's `{group_id}`, and the `{addresses}` of half of the hosts."""
    indexes = random.sample(range(cluster.peer_count), cluster.peer_count // 2)
    addresses = "{" + ",".join(map(get_peer_ip, indexes)) + "}"
    rule = match.format(group_id=FIRST_GROUP_ID + index, addresses=addresses)
    chain = f"chain rules {{ type filter hook {hook} priority 0; {rule} drop; }}"
    run_tool(*cluster.build_host_prefix(index), "nft", f"table ip faults {{ {chain}; }}")
    yield
    run_tool(*cluster.build_host_prefix(index), "nft", "delete table ip faults")


@contextmanager
def upgrade_peer(cluster: HostCluster, index: int) -> Iterator[None]:
    """Install the next release, or roll it back."""
    cluster.stop_peer(index, signal.SIGTERM)
    cluster.upgraded_indexes ^= {index}
    cluster.start_peer(index)
    yield


@contextmanager
def corrupt_cache(cluster: HostCluster, index: int) -> Iterator[None]:
    paths = list((cluster.get_data_directory(index) / "cache").iterdir())
    for path in paths:
        # The peer can evict a file at any time.
        with suppress(FileNotFoundError), path.open("r+b") as file:
            file.seek(random.randrange(path.stat().st_size + 1))
            match random.choice(["overwrite", "truncate", "substitute", "remove"]):
                case "overwrite":
                    file.write(random.randbytes(8))
                case "truncate":
                    file.truncate()
                case "substitute":
                    # The marker would remain in the file of a live blob, and count as plaintext.
                    content = random.choice(paths).read_bytes()
                    path.write_bytes(content.replace(PLAINTEXT_MARKER, PLAINTEXT_MARKER.upper()))
                case "remove":
                    path.unlink()
    yield


@contextmanager
def throttle_link(cluster: HostCluster, index: int) -> Iterator[None]:
    cluster.limit_link(index, SLOW_LINK_MBIT)
    yield
    cluster.limit_link(index, cluster.get_link_mbit(index))


def select_further_disk(cluster: HostCluster, index: int) -> int:
    return random.randrange(1, len(cluster.list_disk_sizes(index)))


@contextmanager
def protect_disk(cluster: HostCluster, index: int) -> Iterator[None]:
    """Refuse the creation and removal of files, as a read-only file system does."""
    directory = cluster.list_storage_directories(index)[select_disk(cluster, index)]
    run_tool("chattr", "+i", directory, directory / "chunks")
    yield
    run_tool("chattr", "-i", directory, directory / "chunks")


@contextmanager
def detach_disk(is_replaced: bool, cluster: HostCluster, index: int) -> Iterator[None]:
    """Start the peer without a disk, and then with that disk or an empty one."""
    disk_index = select_further_disk(cluster, index)
    cluster.stop_peer(index)
    cluster.unmount_disk(index, disk_index)
    cluster.start_peer(index)
    yield
    cluster.stop_peer(index)
    if is_replaced:
        cluster.format_disk(index, disk_index)
    cluster.mount_disk(index, disk_index)
    cluster.list_storage_directories(index)[disk_index].mkdir(exist_ok=True)
    cluster.start_peer(index)


@contextmanager
def restore_disk(cluster: HostCluster, index: int) -> Iterator[None]:
    """Return one disk to an earlier state, while the peer's others keep their later ones."""
    directory = cluster.list_storage_directories(index)[select_further_disk(cluster, index)]
    backup = directory.with_name("backup")
    cluster.peers[index].send_signal(signal.SIGSTOP)
    # A system call of the peer can still remove a file.
    subprocess.run(["cp", "-a", directory, backup])
    cluster.peers[index].send_signal(signal.SIGCONT)
    yield
    cluster.stop_peer(index)
    shutil.rmtree(directory)
    backup.rename(directory)
    run_tool("sync", "--file-system", directory)
    cluster.start_peer(index)


HOST_FAULTS: dict[str, Callable[[HostCluster, int], AbstractContextManager[None]]] = {
    "failed_disk": fail_disk,
    "power_cut": cut_power,
    "frozen_disk": freeze_disk,
    "full_disk": fill_disk,
    "no_inbound": partial(drop_packets, "input", f"tcp dport {PEER_PORT}"),
    "no_outbound": partial(drop_packets, "output", f"skgid {{group_id}} tcp dport {PEER_PORT}"),
    "one_way": partial(drop_packets, "output", "skgid {group_id} ip daddr {addresses}"),
    "upgrade": upgrade_peer,
    "slow_disk": throttle_disk,
    "corrupt_cache": corrupt_cache,
    "slow_link": throttle_link,
    "read_only_disk": protect_disk,
    "missing_disk": partial(detach_disk, False),
    "replaced_disk": partial(detach_disk, True),
    "restored_disk": restore_disk,
}
# These are no failure of a peer, so each round has them in addition to its two failures.
DEGRADATION_KINDS = ["slow_disk", "corrupt_cache"]
FAILURE_KINDS = [
    *("kill", "pause", "wipe", "rollback", "corrupt"),
    *("failed_disk", "power_cut", "frozen_disk", "full_disk"),
    *("no_inbound", "no_outbound", "one_way", "upgrade"),
]


def run_host_fault(
    cluster: HostCluster, kind: str, targets: list[int], delay_s: float, duration_s: float
) -> Record:
    time.sleep(delay_s)
    start = time.monotonic()
    if kind in HOST_FAULTS:
        with ExitStack() as faults:
            # No peer may outlive another's power cut, or complete its writes after its own.
            for index in targets if kind == "power_cut" else ():
                cluster.peers[index].send_signal(signal.SIGSTOP)
            for index in targets:
                faults.enter_context(HOST_FAULTS[kind](cluster, index))
            time.sleep(duration_s)
    else:
        run_fault(cluster, kind, targets, duration_s)
    record = {"type": "fault", "kind": kind, "targets": targets}
    return record | {"start": start, "end": time.monotonic()}


def run_concurrent_faults(
    cluster: HostCluster, generator: random.Random, kinds: list[str], targets: list[int]
) -> list[Record]:
    with ThreadPoolExecutor() as pool:
        faults = [
            pool.submit(
                *(run_host_fault, cluster, kind, [index]),
                *(generator.uniform(0, MAX_START_DELAY_S), generator.choice(DURATIONS_S)),
            )
            for kind, index in zip(kinds, targets, strict=True)
        ]
    return [fault.result() for fault in faults]


def run_round(cluster: HostCluster, generator: random.Random, kinds: list[str]) -> list[Record]:
    """Each fault has its own host. The second failure and the corrupt cache have clients too."""
    client_hosts = generator.sample(range(CLIENT_HOST_COUNT), 2)
    others = [it for it in select_targets(cluster, generator, 4) if it not in client_hosts]
    targets = [others[0], client_hosts[0], others[1], client_hosts[1]]
    return run_concurrent_faults(cluster, generator, [*kinds, *DEGRADATION_KINDS], targets)


def generate_host_faults(cluster: HostCluster, generator: random.Random) -> Iterator[list[Record]]:
    """Run all kinds of failure in pairs, a rolling upgrade and a power cut of every host."""
    all_indexes = list(range(cluster.peer_count))
    while True:
        kinds = generator.sample(FAILURE_KINDS, len(FAILURE_KINDS))
        kinds += kinds[: len(kinds) % 2]
        rounds: list[Callable[[], list[Record]]] = [
            lambda: [run_host_fault(cluster, "upgrade", [it], 0, 1) for it in all_indexes],
            lambda: [run_host_fault(cluster, "power_cut", all_indexes, 0, 1)],
        ]
        for pair in zip(kinds[::2], kinds[1::2], strict=True):
            rounds.append(partial(run_round, cluster, generator, list(pair)))
        for run_faults in generator.sample(rounds, len(rounds)):
            faults = run_faults()
            recovery = wait_for_recovery(cluster)
            yield [fault | recovery for fault in faults]
