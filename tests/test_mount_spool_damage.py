"""After a fault of the cache disk, unsaved writes are neither deleted nor taken for intact."""

import os
import subprocess
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest

from audit.draft_history import limit_loop_device
from mount_helpers import MIB, list_spool_paths
from test_mount_commit_queue import (  # noqa: F401
    Host,
    close_in_outage,
    cluster,
    host,
    kill_daemon,
    needs_root,
)
from test_mount_failed_drafts import sync_path

# ruff: noqa: F811

BLOCK_BYTES = 16 << 10


def flip_bit(path: Path, offset: int) -> None:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def sync_mount_point(host: Host) -> str | None:
    return sync_path(host.root / "mount")


@pytest.fixture
def limit_disk(host) -> Iterator[Callable[[int], None]]:
    """Give `host` a disk. The result makes its writes beyond an offset fail, or none for 0."""
    image = host.root / "image"
    argv = ["mkfs.ext4", "-q", "-b", "4096", "-E", "packed_meta_blocks=1", image, "64m"]
    subprocess.run(argv, check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image, host.cache], check=True)
    yield partial(limit_loop_device, host.cache)
    subprocess.run(["umount", "--lazy", host.cache], check=True)


@needs_root
def test_sync_never_succeeds_with_bytes_that_a_failed_writeback_has_lost(host, limit_disk):
    content = os.urandom(24 * MIB)
    with host.mount(timeout_s=30) as daemon:
        descriptor = host.write_file("result", os.O_CREAT, content)
        [spool_path] = list_spool_paths(daemon, host.cache)
        with open(spool_path, "rb") as spool:
            limit_disk(16 * MIB)
            with pytest.raises(OSError):
                os.fsync(spool.fileno())
            limit_disk(0)
            os.posix_fadvise(spool.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        results = [sync_mount_point(host) for _ in range(3)]
        kill_daemon(daemon, descriptor)
    assert results[0] == "EIO"
    with host.mount(timeout_s=30):
        unsaved = host.wait_for_queue()
    assert [it["complete"] for it in unsaved] == [False] or (
        unsaved == [] and host.directory.read_remote("result") == content
    )


@pytest.mark.parametrize("change", ["flipped bit", "overwrite", "append"])
def test_recovery_file_of_a_checkpoint_lists_only_its_intact_blocks(host, change):
    with host.mount(timeout_s=30) as daemon:
        descriptor = host.write_file("file", os.O_CREAT, bytes(3 * BLOCK_BYTES - 1))
        assert sync_mount_point(host) is None
        if change == "flipped bit":
            flip_bit(next(host.cache.rglob("*.data")), BLOCK_BYTES)
        else:
            os.pwrite(
                descriptor, b"x", BLOCK_BYTES if change == "overwrite" else 3 * BLOCK_BYTES - 1
            )
        kill_daemon(daemon, descriptor)
    [failed] = host.list_unsaved()
    assert failed["complete"] == (change != "flipped bit")
    if change == "flipped bit":
        expected = f"0 {BLOCK_BYTES}\n{2 * BLOCK_BYTES} {BLOCK_BYTES - 1}\n"
        assert Path(failed["local_path"] + ".ranges").read_text() == expected


@pytest.mark.parametrize("offset", [12, 280], ids=["status", "description"])
def test_damaged_record_of_a_queued_commit_gives_a_recovery_file(host, offset):
    host.directory.write_remote("log", b"")
    with host.mount(timeout_s=1) as daemon:
        descriptor = host.write_file("log", os.O_APPEND)
        with host.pause_peers():
            close_in_outage(descriptor)
            kill_daemon(daemon)
    flip_bit(next(host.cache.rglob("*.commit")), offset)
    with host.mount(timeout_s=30):
        [failed] = host.wait_for_queue()
    assert host.run_recovery("store", failed["name"], check=False).returncode == 2
    assert Path(failed["local_path"]).read_bytes() == b"new"


def test_crash_before_the_first_checkpoint_keeps_the_bytes_of_each_linked_file(host):
    with host.mount(timeout_s=30) as daemon:
        descriptors = [host.write_file(name, os.O_CREAT) for name in ("file", "temporary")]
        (host.directory / "temporary").unlink()
        kill_daemon(daemon, *descriptors)
    [failed] = host.list_unsaved()
    assert failed["path"] == f"{host.directory.remote_path}/file"
    assert Path(failed["local_path"]).read_bytes() == b"new"


def test_sync_of_the_mount_point_keeps_more_files_than_one_batch_of_syncs(host):
    with host.mount(timeout_s=30) as daemon:
        descriptors = [host.write_file(str(index), os.O_CREAT) for index in range(200)]
        assert sync_mount_point(host) is None
        kill_daemon(daemon, *descriptors)
    assert [it["complete"] for it in host.list_unsaved()] == [True] * 200


def test_cleanup_of_old_temporary_files_removes_no_unsaved_file(host):
    with host.mount(timeout_s=1) as daemon:
        descriptors = [host.write_file(name, os.O_CREAT) for name in ("open", "queued")]
        assert sync_mount_point(host) is None
        with host.pause_peers():
            close_in_outage(descriptors.pop())
            kill_daemon(daemon, *descriptors)
    unsaved = host.list_unsaved()
    assert sorted(it["state"] for it in unsaved) == ["failed", "queued"]
    (host.cache / "other").touch()
    rule = f"e {host.cache} - - - 0".encode()
    subprocess.run(["systemd-tmpfiles", "--clean", "-"], input=rule, check=True)
    assert not (host.cache / "other").exists() and host.list_unsaved() == unsaved


def test_ranges_of_a_discarded_version_are_written_over_the_current_one_by_force(host, prefix):
    host.cluster.run("volume", "create", prefix)
    host.cluster.run("volume", "retention", prefix, "0s")
    host.cluster.run("put", "-", f"/{prefix}/table", input=b"a" * MIB)
    with host.mount(timeout_s=30) as daemon:
        descriptor = os.open(host.root / "mount" / prefix / "table", os.O_WRONLY)
        os.pwrite(descriptor, b"edit", 1)
        assert sync_mount_point(host) is None
        kill_daemon(daemon, descriptor)
    host.cluster.run("put", "-", f"/{prefix}/table", input=b"b" * MIB)
    [failed] = host.list_unsaved()
    refusal = host.run_recovery("store", failed["name"], f"/{prefix}/copy", check=False)
    assert refusal.returncode == 2 and b"--force" in refusal.stderr
    host.run_recovery("store", failed["name"], "--force")
    assert host.cluster.run("cat", f"/{prefix}/table").stdout == b"bedit".ljust(MIB, b"b")
