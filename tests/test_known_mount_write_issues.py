"""Expected failures for the known issues of writes, appends and syncs through a mount."""

import ctypes
import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import pause_processes, wait_until
from lock_helpers import LockProcess, run_local_call
from mount_helpers import (
    MIB,
    append_bytes,
    count_waiting_threads,
    find_watchdog,
    map_without_descriptor,
    wait_for_request,
)
from test_known_issues import check_equal, expect_failure
from test_mount_open_files import RWF_NOAPPEND
from test_mount_pinned_pages import CONTENT

KERNEL_VERSION = tuple(map(int, os.uname().release.split(".")[:2]))
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="`mount` and `losetup` need root")


@needs_root
@expect_failure(reason="the mount hears nothing of the pages that another file system has pinned")
def test_extension_keeps_the_destination_of_a_direct_read_from_a_disk(
    cluster, directory, second_directory, prefix, tmp_path
):
    directory.write_remote("image", CONTENT * 2048)
    directory.write_remote("output", bytes(len(CONTENT) - 1))
    with ExitStack() as stack:
        daemon = stack.enter_context(cluster.start_mount(tmp_path))
        argv = ["losetup", "--read-only", "--find", "--show", tmp_path / "data" / prefix / "image"]
        device = subprocess.check_output(argv, text=True).strip()
        stack.callback(subprocess.run, ["losetup", "--detach", device], check=True)
        inflight_path = Path("/sys/block") / Path(device).name / "inflight"
        disk = os.open(device, os.O_RDONLY | os.O_DIRECT)
        stack.callback(os.close, disk)
        output = stack.enter_context(open(directory / "output", "r+b")).fileno()
        mapping = stack.enter_context(map_without_descriptor(output, len(CONTENT)))
        pool = stack.enter_context(ThreadPoolExecutor(1))
        with pause_processes([daemon.pid]):
            read = pool.submit(os.preadv, disk, [mapping], 5 * MIB)
            wait_until(lambda: int(inflight_path.read_text().split()[0]), "the read")
            os.ftruncate(output, 2 * len(CONTENT))
        assert read.result() == len(CONTENT)
    check_equal(directory.read_remote("output")[:8], CONTENT[:8])


@expect_failure(reason="Linux sends a FUSE daemon no request for `syncfs`")
@pytest.mark.skipif(KERNEL_VERSION > (7, 3), reason="a later kernel can send one to root")
def test_syncfs_writes_the_checkpoint_of_an_open_file(cluster, prefix, tmp_path):
    with (
        cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path),
        open(tmp_path / "mount/data" / prefix, "wb", buffering=0) as file,
    ):
        file.write(b"new")
        assert ctypes.CDLL(None).syncfs(file.fileno()) == 0
        check_equal(len(list(tmp_path.glob("heronfs-spool-*/*.checkpoint"))), 1)


@needs_root
@expect_failure(reason="the watchdog reaches the file only through the mount point")
def test_append_on_a_covered_mount_is_not_split(cluster, directory, prefix, tmp_path):
    directory.write_remote("log", b"")
    directory.write_remote("source", CONTENT)
    with ExitStack() as stack:
        source_daemon = stack.enter_context(cluster.start_mount(tmp_path / "source"))
        stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        source = stack.enter_context(open(tmp_path / "source/data" / prefix / "source", "rb"))
        mapping = stack.enter_context(mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ))
        log = stack.enter_context(open(tmp_path / "mount/data" / prefix / "log", "ab")).fileno()
        subprocess.run(["mount", "-t", "tmpfs", "cover", tmp_path / "mount"], check=True)
        stack.callback(subprocess.run, ["umount", tmp_path / "mount"], check=True)
        pool = stack.enter_context(ThreadPoolExecutor(2))
        with pause_processes([source_daemon.pid]):
            write = pool.submit(os.writev, log, [*[b"a"] * 256, mapping])
            wait_until(lambda: count_waiting_threads(os.getpid(), "folio_wait"), "the page fault")
            close = pool.submit(lambda: os.close(os.dup(log)))
            wait([close], 5)
            append_bytes(directory / "log", b"b")
        assert write.result() == 256 + len(CONTENT)
    check_equal(directory.read_remote("log").index(b"b"), 0)


def test_rename_onto_a_file_in_fsync_does_not_fail_the_appends(
    cluster, directory, prefix, tmp_path
):
    """Only the `fsync` can fail, after one timeout."""
    with (
        cluster.start_mount(tmp_path, "--timeout", "3s") as daemon,
        LockProcess() as writer,
        LockProcess() as syncer,
        LockProcess() as renamer,
    ):
        # The kernel locks the two inodes in the order of their addresses.
        for index in range(24):
            log_path, target_path = (tmp_path / "data" / prefix / f"{it}{index}" for it in "ab")
            paths = [log_path, target_path][:: 1 if index % 2 else -1]
            for path in paths:
                directory.write_remote(path.name, b"a")
            flags = os.O_WRONLY | os.O_APPEND
            descriptors = {
                it: (writer if it == log_path else syncer).open_file(it, flags) for it in paths
            }
            with ExitStack() as stack:
                with open(log_path, "r+b") as file:
                    mapping = stack.enter_context(map_without_descriptor(file.fileno(), 1))
                mapping[0] = b"b"
                assert writer.run_call("write", descriptors[log_path], b"c") == 1
                with pause_processes([find_watchdog(daemon)]):
                    # The release of the mapping commits, and so asks for the lock of the inode.
                    stack.close()
                    syncer.start_call("fsync", descriptors[target_path])
                    wait_for_request(syncer)
                    renamer.start_call("rename", str(log_path), str(target_path))
                    assert not renamer.has_result(1)
            results = syncer.receive_result(), renamer.receive_result()
            assert results in ((None, None), ("EIO", None))
            assert writer.run_call("close", descriptors[log_path]) is None
            if results[0] == "EIO":
                break


@expect_failure(reason="the offset equals a length that the kernel can have")
def test_write_that_must_not_append_is_not_appended_at_a_former_end(directory, second_directory):
    directory.write_remote("file", b"0123")
    with open(directory / "file", "ab", buffering=0) as file:
        append_bytes(second_directory / "file", b"45")
        assert (directory / "file").stat().st_size == 6
        run_local_call("pwritev", file.fileno(), [b"AB"], 4, RWF_NOAPPEND)
    check_equal(len(directory.read_remote("file")), 6)


@expect_failure(reason="the kernel sends the same request after a failed direct write")
def test_ftruncate_removes_the_append_of_another_host(directory, second_directory):
    directory.write_remote("file", b"kept")
    with open(directory / "file", "r+b") as file:
        append_bytes(second_directory / "file", b" and removed")
        result = run_local_call("ftruncate", file.fileno(), 4)
    assert result in (None, "ESTALE")
    check_equal(result, None)
