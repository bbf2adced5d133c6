"""A cluster in which each peer has its own network namespace and ext4 disk.

Commands and mounts run on the first hosts, and so read through the caches of those peers.
"""

import os
import random
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from audit.cluster import Cluster, get_peer_ip, run_cluster, wait_until

CLIENT_HOST_COUNT = 4
# The rates of a cluster that limits its links.
CLIENT_LINK_MBIT = 1000
HOLDER_LINK_MBIT = 100
BRIDGE_IP = "10.74.0.254"
DISK_BYTES = 4 << 30
INODE_COUNT = 1 << 18
# Small enough for evictions.
CACHE_SIZE = "128MiB"
BLKIO_ROOT = Path("/sys/fs/cgroup/blkio")


def run_tool(*arguments: object, input: str = "") -> None:
    subprocess.run(list(map(str, arguments)), input=input, text=True, check=True)


@dataclass
class HostCluster(Cluster):
    # The host of each client that is started from now on. With `None`, each gets a random one.
    client_host: int | None = None
    # The peers in `upgraded_indexes` run it instead of `program`.
    next_program: Path | None = None
    upgraded_indexes: set[int] = field(default_factory=set)
    # It contains every peer, and has a limit for each slow disk.
    cgroup: Path = field(default_factory=lambda: BLKIO_ROOT / f"heronfs-audit-{os.getpid()}")

    def list_disk_sizes(self, index: int) -> list[int]:
        return [DISK_BYTES]

    def get_disk_directory(self, index: int, disk_index: int = 0) -> Path:
        """Return the mount point of a disk. The first one has the data directory."""
        if disk_index:
            return self.directory / f"disks/{index}-{disk_index}"
        return self.get_data_directory(index).parent

    def get_disk_image(self, index: int, disk_index: int) -> Path:
        return self.directory / f"disk-{index}-{disk_index}"

    def list_storage_directories(self, index: int) -> list[Path]:
        disk_indexes = range(len(self.list_disk_sizes(index)))
        return [self.get_disk_directory(index, it) / "data" for it in disk_indexes]

    def build_host_prefix(self, index: int) -> list[str]:
        return ["nsenter", f"--net={self.directory}/network-{index}"]

    def get_link_mbit(self, index: int) -> int:
        return CLIENT_LINK_MBIT if index < CLIENT_HOST_COUNT else HOLDER_LINK_MBIT

    def limit_link(self, index: int, rate_mbit: int) -> None:
        queue = ("root", "tbf", "rate", f"{rate_mbit}mbit", "burst", "128kb", "latency", "20ms")
        run_tool("tc", "qdisc", "replace", "dev", f"host{index}", *queue)
        run_tool(*self.build_host_prefix(index), "tc", "qdisc", "replace", "dev", "eth0", *queue)

    def build_command(self, peer_index: int | None) -> list[str]:
        host = self.client_host if peer_index is None else peer_index
        host = random.randrange(CLIENT_HOST_COUNT) if host is None else host
        program = self.next_program if peer_index in self.upgraded_indexes else None
        return [*self.build_host_prefix(host), str(program or self.program)]

    def start_s3(self, credential: str = "admin") -> None:
        """It runs outside the hosts, where `curl` reaches its loopback address."""
        outside = Cluster(self.program, self.directory, self.peer_count, self.chunk_bytes)
        outside.start_s3(credential)
        self.daemons |= outside.daemons

    def start_peer(self, index: int) -> None:
        super().start_peer(index)
        (self.cgroup / "cgroup.procs").write_text(str(self.peers[index].pid))

    def format_disk(self, index: int, disk_index: int) -> None:
        image = self.get_disk_image(index, disk_index)
        image.unlink(missing_ok=True)
        run_tool("truncate", "--size", self.list_disk_sizes(index)[disk_index], image)
        run_tool("mkfs.ext4", "-q", "-J", "size=16", "-N", INODE_COUNT, image)

    def mount_disk(self, index: int, disk_index: int) -> None:
        image = self.get_disk_image(index, disk_index)
        run_tool("mount", "-o", "loop,discard", image, self.get_disk_directory(index, disk_index))

    def unmount_disk(self, index: int, disk_index: int) -> None:
        """A client that counts copies can be listing it. A lazy unmount would keep it failed."""
        command = ["umount", str(self.get_disk_directory(index, disk_index))]
        is_unmounted = wait_until(
            lambda: subprocess.run(command, capture_output=True).returncode == 0, 30
        )
        assert is_unmounted, f"{command} keeps failing"

    def create_host(self, index: int, cleanup: ExitStack) -> None:
        for disk_index in range(len(self.list_disk_sizes(index))):
            mount_point = self.get_disk_directory(index, disk_index)
            mount_point.mkdir(parents=True)
            self.format_disk(index, disk_index)
            cleanup.callback(self.get_disk_image(index, disk_index).unlink)
            self.mount_disk(index, disk_index)
            cleanup.callback(run_tool, "umount", "--lazy", mount_point)
        network = self.directory / f"network-{index}"
        network.touch()
        link = ("link", "add", "eth0", "type", "veth", "peer", f"host{index}", "netns", os.getpid())
        run_tool("unshare", f"--net={network}", "ip", *link)
        cleanup.callback(run_tool, "ip", "link", "delete", f"host{index}")
        run_tool("ip", "link", "set", f"host{index}", "master", "campus", "up")
        commands = f"link set lo up\nlink set eth0 up\naddress add {get_peer_ip(index)}/24 dev eth0"
        run_tool(*self.build_host_prefix(index), "ip", "-batch", "-", input=commands)


@contextmanager
def run_hosts(cluster: HostCluster) -> Iterator[None]:
    cluster.peer_options = ["--cache-size", CACHE_SIZE]
    with ExitStack() as cleanup:
        cluster.cgroup.mkdir()
        cleanup.callback(cluster.cgroup.rmdir)
        cleanup.callback(wait_until, lambda: not (cluster.cgroup / "tasks").read_text(), 10)
        run_tool("ip", "link", "add", "campus", "up", "type", "bridge")
        cleanup.callback(run_tool, "ip", "link", "delete", "campus")
        run_tool("ip", "address", "add", f"{BRIDGE_IP}/24", "dev", "campus")
        for index in range(cluster.peer_count):
            cluster.create_host(index, cleanup)
        with run_cluster(cluster):
            yield


@contextmanager
def start_hosts(
    program: Path, directory: Path, peer_count: int, chunk_bytes: int
) -> Iterator[HostCluster]:
    cluster = HostCluster(program, directory, peer_count, chunk_bytes)
    with run_hosts(cluster):
        yield cluster
