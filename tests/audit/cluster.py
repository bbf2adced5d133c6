"""Peer processes on the loopback interface that can be restarted, and their front ends."""

import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Record = dict[str, Any]
Process = subprocess.Popen[bytes]

PEER_PORT = 7400
PROTOCOL_VERSION = 5
S3_ADDRESS = "127.0.0.1:9000"
S3_KEYS = {"HERONFS_S3_ACCESS_KEY": "audit", "HERONFS_S3_SECRET_KEY": "audit-secret"}
# The nftables rules identify the process that dialed by its group ID.
FIRST_GROUP_ID = 47_000
COMMAND_TIMEOUT_S = 150
# Peers know only these first ones, so that the seeds do not hide a split ring. Clients know all.
PEER_SEED_COUNT = 3


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def get_peer_ip(index: int) -> str:
    """Peers at a loopback address would disable storm control and the detection of contention."""
    return f"10.74.0.{index + 1}"


def get_peer_address(index: int) -> str:
    return f"{get_peer_ip(index)}:{PEER_PORT}"


@dataclass
class Cluster:
    """Its addresses are fixed, so it needs a private network namespace."""

    program: Path
    directory: Path
    peer_count: int
    chunk_bytes: int
    peers: dict[int, Process] = field(default_factory=dict)
    daemons: dict[str, Process] = field(default_factory=dict)
    # The options of each peer that is started from now on.
    peer_options: list[str] = field(default_factory=list)

    def list_peer_seeds(self) -> list[int]:
        return list(range(PEER_SEED_COUNT))

    def build_environment(self, credential: str = "admin") -> dict[str, str]:
        seeds = self.list_peer_seeds() if credential == "peer" else range(self.peer_count)
        return S3_KEYS | {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "HERONFS_CACHE_DIR": str(self.directory),
            "HERONFS_CREDENTIAL": str(self.directory / f"{credential}.pem"),
            "HERONFS_SEEDS": ",".join(map(get_peer_address, seeds)),
        }

    def build_peer_environment(self, index: int) -> dict[str, str]:
        return self.build_environment("peer")

    def build_command(self, peer_index: int | None) -> list[str]:
        """Return the start of the command line of a peer, or with `None` that of a client."""
        return [str(self.program)]

    def run_command(
        self, *arguments: object, input: bytes = b"", credential: str = "admin"
    ) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [*self.build_command(None), *map(str, arguments)],
            env=self.build_environment(credential),
            input=input,
            capture_output=True,
            timeout=COMMAND_TIMEOUT_S,
        )

    def run_checked(self, *arguments: object, input: bytes = b"") -> bytes:
        result = self.run_command(*arguments, input=input)
        assert result.returncode == 0, f"{arguments}: {result.stderr.decode()}"
        return result.stdout

    def query_records(self, *arguments: object) -> list[Record]:
        lines = self.run_command(*arguments, "--json").stdout.splitlines()
        return [json.loads(line) for line in lines]

    def list_statuses(self, indexes: Iterable[int]) -> list[Record]:
        """Omit the peers that do not answer."""
        addresses = map(get_peer_address, indexes)
        return [s for address in addresses for s in self.query_records("status", "--peer", address)]

    def start_process(
        self,
        name: str,
        *arguments: object,
        credential: str = "admin",
        group_id: int | None = None,
        has_pipe: bool = False,
        peer_index: int | None = None,
    ) -> Process:
        with (self.directory / f"{name}.log").open("ab") as log:
            return subprocess.Popen(
                [*self.build_command(peer_index), *map(str, arguments)],
                env=self.build_environment(credential)
                if peer_index is None
                else self.build_peer_environment(peer_index),
                stdout=subprocess.PIPE if has_pipe else log,
                stderr=log,
                group=group_id,
            )

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"peers/{index}/data"

    def list_storage_directories(self, index: int) -> list[Path]:
        """Return the directories of a peer that have a `chunks` directory, one on each disk."""
        return [self.get_data_directory(index)]

    def list_always_on_indexes(self) -> set[int]:
        """Return the peers on which a new upload must have most of its copies."""
        return set()

    def list_peer_options(self, index: int) -> list[str]:
        return self.peer_options

    def start_peer(self, index: int) -> None:
        self.peers[index] = self.start_process(
            f"peer-{index}",
            *("peer", "--data-dir", self.get_data_directory(index)),
            *("--listen", get_peer_address(index), *self.list_peer_options(index)),
            group_id=FIRST_GROUP_ID + index,
            peer_index=index,
        )

    def stop_peer(self, index: int, signal_number: int = signal.SIGKILL) -> None:
        self.peers[index].send_signal(signal_number)
        self.peers[index].wait()

    def start_mount(
        self,
        name: str,
        credential: str = "admin",
        group_id: int | None = None,
        options: Iterable[object] = (),
    ) -> Path:
        mount_point = self.directory / name
        mount_point.mkdir()
        self.daemons[name] = self.start_process(
            name,
            *("mount", "--allow-other", *options, mount_point),
            credential=credential,
            group_id=group_id,
        )
        assert wait_until(mount_point.is_mount, 60), f"{mount_point} is not mounted"
        return mount_point

    def start_s3(self, credential: str = "admin") -> None:
        arguments = ("s3", "--listen", S3_ADDRESS)
        self.daemons["s3"] = self.start_process("s3", *arguments, credential=credential)

    def list_stored_chunks(self, indexes: Iterable[int]) -> list[str]:
        """Return `<blob id>/<chunk index>` once for each peer that has an intact copy."""
        chunks: list[str] = []
        for paths in map(self.list_storage_directories, indexes):
            outputs = (self.run_command("inspect", path, "--verify").stdout for path in paths)
            chunks += {line for output in outputs for line in output.decode().split()}
        return chunks


@contextmanager
def run_cluster(cluster: Cluster) -> Iterator[None]:
    """Start peers with the volume /data, or reopen their data directories."""
    is_new = not cluster.get_data_directory(0).exists()
    cluster.directory.mkdir(parents=True, exist_ok=True)
    call_socket = socket.socket(socket.AF_UNIX)
    try:
        cluster.run_checked("init", cluster.directory, "--chunk-size", cluster.chunk_bytes)
        # The peers of this namespace stand for separate hosts. None may get the host's socket for
        # calls, through which a client would bypass its seeds and the nftables rules.
        [credential] = cluster.query_records("credential", "show")
        call_socket.bind(f"\0heronfs/{credential['cluster_id']}/calls/{PROTOCOL_VERSION}")
        for index in range(cluster.peer_count):
            cluster.start_peer(index)
        if is_new:
            cluster.run_checked("bootstrap", "--min-peers", cluster.peer_count, "--timeout", "120s")
            cluster.run_checked("volume", "create", "data")
        yield
    finally:
        for process in [*cluster.daemons.values(), *cluster.peers.values()]:
            process.kill()
            process.wait()
        call_socket.close()


@contextmanager
def start_cluster(
    program: Path, directory: Path, peer_count: int, chunk_bytes: int, *peer_options: str
) -> Iterator[Cluster]:
    cluster = Cluster(program, directory, peer_count, chunk_bytes, peer_options=list(peer_options))
    commands = (f"address replace {get_peer_ip(i)}/24 dev lo\n" for i in range(peer_count))
    subprocess.run(["ip", "-batch", "-"], input="".join(commands), text=True, check=True)
    with run_cluster(cluster):
        yield cluster
