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
BRIDGE_IP = "10.74.0.254"
DISK_BYTES = 4 << 30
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

    def get_disk_directory(self, index: int) -> Path:
        return self.get_data_directory(index).parent

    def build_host_prefix(self, index: int) -> list[str]:
        return ["nsenter", f"--net={self.directory}/network-{index}"]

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

    def mount_disk(self, index: int) -> None:
        image = self.directory / f"disk-{index}"
        run_tool("mount", "-o", "loop,discard", image, self.get_disk_directory(index))

    def create_host(self, index: int, cleanup: ExitStack) -> None:
        image, network = self.directory / f"disk-{index}", self.directory / f"network-{index}"
        self.get_disk_directory(index).mkdir(parents=True)
        run_tool("truncate", "--size", DISK_BYTES, image)
        cleanup.callback(image.unlink)
        run_tool("mkfs.ext4", "-q", "-J", "size=16", image)
        self.mount_disk(index)
        cleanup.callback(run_tool, "umount", "--lazy", self.get_disk_directory(index))
        network.touch()
        link = ("link", "add", "eth0", "type", "veth", "peer", f"host{index}", "netns", os.getpid())
        run_tool("unshare", f"--net={network}", "ip", *link)
        cleanup.callback(run_tool, "ip", "link", "delete", f"host{index}")
        run_tool("ip", "link", "set", f"host{index}", "master", "campus", "up")
        commands = f"link set lo up\nlink set eth0 up\naddress add {get_peer_ip(index)}/24 dev eth0"
        run_tool(*self.build_host_prefix(index), "ip", "-batch", "-", input=commands)


@contextmanager
def start_hosts(
    program: Path, directory: Path, peer_count: int, chunk_bytes: int
) -> Iterator[HostCluster]:
    cluster = HostCluster(program, directory, peer_count, chunk_bytes)
    cluster.peer_options = ["--cache-size", CACHE_SIZE]
    with ExitStack() as cleanup:
        cluster.cgroup.mkdir()
        cleanup.callback(cluster.cgroup.rmdir)
        cleanup.callback(wait_until, lambda: not (cluster.cgroup / "tasks").read_text(), 10)
        run_tool("ip", "link", "add", "campus", "up", "type", "bridge")
        cleanup.callback(run_tool, "ip", "link", "delete", "campus")
        run_tool("ip", "address", "add", f"{BRIDGE_IP}/24", "dev", "campus")
        for index in range(peer_count):
            cluster.create_host(index, cleanup)
        with run_cluster(cluster):
            yield cluster
