"""A commit that no program has asked for uses no retention. Any other does."""

import fcntl
import json
import mmap
import os
import subprocess

import pytest

from mount_helpers import MIB, MountedDirectory

PART_BYTES = 16 << 10
PART_COUNT = 16


@pytest.fixture
def volume(cluster, mount, prefix) -> MountedDirectory:
    cluster.run("volume", "create", prefix)
    return MountedDirectory(cluster, mount / prefix, f"/{prefix}")


def get_stored_bytes(volume: MountedDirectory) -> int:
    records = map(json.loads, volume.cluster.run("--json", "volume", "list").stdout.splitlines())
    return next(it["stored_bytes"] for it in records if it["volume"] == volume.path.name)


def write_under_lock(lock, file, content: bytes) -> None:
    fcntl.flock(lock, fcntl.LOCK_EX)
    file.write(content)
    fcntl.flock(lock, fcntl.LOCK_UN)


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_file_that_is_written_under_many_locks_is_stored_once(volume, mode):
    with open(volume / "lock", "wb") as lock, open(volume / "out", mode, 0) as out:
        for _ in range(PART_COUNT):
            write_under_lock(lock, out, os.urandom(PART_BYTES))
    assert volume.list_version_sizes("out") == [PART_COUNT * PART_BYTES]
    assert get_stored_bytes(volume) < 2 * PART_COUNT * PART_BYTES


def test_child_processes_do_not_fill_the_quota_with_a_mapping(volume):
    volume.cluster.run("volume", "quota", volume.path.name, 4 * MIB)
    with open(volume / "file", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), MIB) as mapping:
            for _ in range(8):
                mapping[:] = content = os.urandom(MIB)
                subprocess.run(["true"], check=True)
    assert volume.read_remote("file") == content
    assert volume.list_version_sizes("file") == [MIB]


def close_duplicate(file) -> None:
    os.close(os.dup(file.fileno()))


@pytest.mark.parametrize("request_version", [os.fsync, close_duplicate])
def test_implicit_version_is_retained_once_a_program_asks_for_it(volume, request_version):
    with open(volume / "lock", "wb") as lock, open(volume / "out", "wb", 0) as out:
        for _ in range(2):
            write_under_lock(lock, out, b"a")
        request_version(out)
        for _ in range(2):
            write_under_lock(lock, out, b"b")
    with open(volume / "out", "ab") as out:
        out.write(b"c")
    assert volume.list_version_sizes("out") == [5, 4, 2]
