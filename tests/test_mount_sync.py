"""`fsync` and `rename` act on a file, whichever of its inodes the kernel passes."""

import errno
import os
import subprocess

import pytest

from local_cluster import pause_processes, start_cluster
from lock_helpers import LockProcess
from mount_helpers import expect_errno


def sync_path(path) -> None:
    with open(path, "rb") as file:
        os.fsync(file)


@pytest.mark.parametrize("is_new_node", [False, True])
def test_sync_reports_a_conflict_once(directory, is_new_node):
    directory.write_remote("file", b"old")
    with LockProcess() as writer:
        assert writer.run_call("pwrite", writer.open_file(directory / "file"), b"n", 0) == 1
        if is_new_node:
            directory.run("rm", "file")
        directory.write_remote("file", b"remote")
    with expect_errno(errno.ESTALE):
        sync_path(directory / "file")
    sync_path(directory / "file")


@pytest.mark.parametrize("is_closed", [False, True])
def test_sync_of_saved_writes_does_not_report_an_earlier_conflict(directory, is_closed):
    directory.write_remote("file", b"old")
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "file")
        assert writer.run_call("pwrite", descriptor, b"n", 0) == 1
        directory.write_remote("file", b"remote")
        if is_closed:
            assert writer.run_call("close", descriptor) == "ESTALE"
        with open(directory / "file", "r+b", buffering=0) as file:
            file.write(b"R")
            os.fsync(file)
    assert directory.read_remote("file") == b"Remote"
    with expect_errno(errno.ESTALE):
        sync_path(directory / "file")


@pytest.fixture
def failed_write(cluster, mount, prefix) -> None:
    """A write to `file` in the volume `prefix` has exceeded the quota."""
    cluster.run("volume", "create", prefix)
    cluster.run("put", "-", f"/{prefix}/file", input=b"old")
    cluster.run("volume", "quota", prefix, 1000)
    with expect_errno(errno.EDQUOT):
        (mount / prefix / "file").write_bytes(bytes(2000))


@pytest.mark.usefixtures("failed_write")
def test_sync_saves_its_writes_and_reports_another_earlier_failure_as_eio(cluster, mount, prefix):
    with open(mount / prefix / "file", "r+b", buffering=0) as file:
        file.write(b"O")
        with expect_errno(errno.EIO):
            os.fsync(file)
        assert cluster.run("cat", f"/{prefix}/file").stdout == b"Old"


@pytest.mark.skipif(os.geteuid() != 0, reason="a remount needs root")
@pytest.mark.usefixtures("failed_write")
def test_sync_reports_a_failure_after_the_eviction_of_its_inode(mount, prefix):
    subprocess.run(["mount", "--internal-only", "-o", "remount", mount], check=True)
    with expect_errno(errno.EDQUOT):
        sync_path(mount / prefix / "file")


@pytest.mark.parametrize("action", ["sync", "rename", "unlink"])
def test_open_file_is_not_hidden_by_a_remote_replacement(directory, second_directory, action):
    directory.write_remote("file", b"old")
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "file", os.O_WRONLY | os.O_TRUNC)
        assert writer.run_call("write", descriptor, b"new") == 3
        (second_directory / "file").write_bytes(b"remote")
        if action == "sync":
            sync_path(directory / "file")
            assert directory.read_remote("file") == b"new"
        elif action == "rename":
            (directory / "file").rename(directory / "moved")
            assert directory.read_remote("moved") == b"new"
        else:
            (directory / "file").unlink()
        assert writer.run_call("close", descriptor) is None


@pytest.mark.parametrize("action", ["sync", "rename", "unlink"])
def test_open_file_is_not_hidden_by_a_remote_append(directory, second_directory, action):
    directory.write_remote("file", b"old")
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "file", os.O_WRONLY | os.O_TRUNC)
        assert writer.run_call("write", descriptor, b"new") == 3
        with open(second_directory / "file", "ab") as appender:
            appender.write(b" remote")
        if action == "sync":
            with expect_errno(errno.ESTALE):
                sync_path(directory / "file")
            assert directory.read_remote("file") == b"old remote"
        elif action == "rename":
            (directory / "file").rename(directory / "moved")
            assert directory.read_remote("moved") == b"old remote"
        else:
            (directory / "file").unlink()
        assert writer.run_call("close", descriptor) == "ESTALE"


def test_sync_reports_a_truncation_that_an_edit_has_overtaken(directory, second_directory):
    directory.write_remote("file", b"old")
    with open(directory / "file", "wb") as file:
        with open(second_directory / "file", "r+b") as editor:
            editor.write(b"b")
        with expect_errno(errno.ESTALE):
            os.fsync(file)
    assert directory.read_remote("file") == b"bld"


def test_reader_sees_the_appends_of_its_mount_after_a_remote_truncation(directory):
    directory.write_remote("log", b"old")
    with open(directory / "log", "ab", 0) as log:
        directory.write_remote("log", b"")
        for count in range(1, 4):
            log.write(b"a")
            assert (directory / "log").read_bytes() == b"a" * count
    assert directory.read_remote("log") == b"aaa"


@pytest.mark.parametrize("is_synced", [False, True])
def test_removal_fails_a_replacement_that_no_reader_could_see(directory, is_synced):
    directory.write_remote("log", b"old")
    descriptor = os.open(directory / "log", os.O_WRONLY | os.O_TRUNC)
    if is_synced:
        os.write(descriptor, b"first")
        os.fsync(descriptor)
    directory.write_remote("log", b"remote")
    with open(directory / "log", "rb") as reader:
        os.write(descriptor, b"line")
        assert reader.read() == b"remote"
    (directory / "log").unlink()
    with expect_errno(errno.ESTALE):
        os.close(descriptor)


def test_reader_sees_the_replacement_of_its_mount_after_a_remote_change(directory):
    directory.write_remote("log", b"old")
    with open(directory / "log", "wb", 0) as log:
        directory.write_remote("log", b"remote")
        assert (directory / "log").read_bytes() == b"remote"
        log.write(b"line")
        assert (directory / "log").read_bytes() == b"line"
        assert directory.read_remote("log") == b"remote"
    assert (directory / "log").read_bytes() == directory.read_remote("log") == b"line"


def test_edit_fails_before_a_reader_of_its_mount_misses_it(directory):
    directory.write_remote("file", b"old")
    descriptor = os.open(directory / "file", os.O_WRONLY)
    os.write(descriptor, b"e")
    directory.write_remote("file", b"remote")
    assert (directory / "file").read_bytes() == b"remote"
    for call in lambda: os.write(descriptor, b"e"), lambda: os.close(descriptor):
        with expect_errno(errno.ESTALE):
            call()


def test_lookup_in_an_outage_does_not_fail_an_appender(tmp_path):
    path = tmp_path / "mount/data/log"
    (tmp_path / "cluster").mkdir()
    with start_cluster(tmp_path / "cluster", 3) as cluster, cluster.start_mount(tmp_path / "mount"):
        path.write_bytes(b"old")
        with open(path, "ab", 0) as log:
            cluster.run("put", "-", "/data/log")
            log.write(b"a")
            with pause_processes(cluster.list_peer_process_ids()[:1]):
                path.stat()
            log.write(b"b")
        assert path.read_bytes() == b"ab"
