"""A directory as two clients see it: through a mount, and through the command line."""

import errno
import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import Cluster

LEASE_BOUND_S = 10
MIB = 1 << 20


@dataclass
class MountedDirectory:
    """`directory / name` is on the mount. The methods use a second client."""

    cluster: Cluster
    path: Path
    remote_path: str

    def __truediv__(self, name: str) -> Path:
        return self.path / name

    def run(self, command: str, name: str, *arguments: object, **options):
        return self.cluster.run(command, f"{self.remote_path}/{name}", *arguments, **options)

    def read_remote(self, name: str) -> bytes:
        return self.run("cat", name).stdout

    def write_remote(self, name: str, content: bytes) -> None:
        self.cluster.run("put", "-", f"{self.remote_path}/{name}", input=content)

    def has_remote(self, name: str) -> bool:
        exit_code = self.run("stat", name, check=False).returncode
        assert exit_code in (0, 3)
        return exit_code == 0

    def list_version_sizes(self, name: str) -> list[int]:
        """Return the sizes, newest first."""
        lines = self.run("versions", name, "--json").stdout.splitlines()
        return [json.loads(line)["size"] for line in lines]


def create_directory(cluster: Cluster, mount_point: Path, name: str) -> MountedDirectory:
    cluster.run("mkdir", f"/data/{name}")
    return MountedDirectory(cluster, mount_point / "data" / name, f"/data/{name}")


@contextmanager
def expect_errno(expected: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert errno.errorcode[raised.value.errno] == errno.errorcode[expected]


def is_stale(descriptor: int) -> bool:
    try:
        os.pread(descriptor, 1, 0)
    except OSError as error:
        assert error.errno == errno.ESTALE
        return True
    return False
