"""The watchdog reaches the files of a mount whose root is locked, or whose path has changed."""

import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, wait_until
from lock_helpers import LockProcess
from mount_helpers import find_watchdog

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a remount needs root")


def evict_names(mount_point):
    subprocess.run(["mount", "--internal-only", "-o", "remount", mount_point], check=True)


@pytest.mark.parametrize("is_evicted", [False, pytest.param(True, marks=needs_root)])
def test_mapped_file_in_the_root_of_a_subdirectory_mount_can_be_renamed(
    cluster, directory, tmp_path, is_evicted
):
    directory.write_remote("old", b"a")
    with (
        cluster.start_mount(tmp_path, "--subdir", directory.remote_path) as daemon,
        LockProcess() as process,
    ):
        descriptor = process.open_file(tmp_path / "old")
        assert process.run_call("store_mapped_byte", descriptor, b"b") is None
        watchdog_id = find_watchdog(daemon)
        # The rename then has the root's lock before the watchdog looks its directory up again.
        os.kill(watchdog_id, signal.SIGSTOP)
        if is_evicted:
            evict_names(tmp_path)
        process.start_call("rename", str(tmp_path / "old"), str(tmp_path / "new"))
        process.has_result(0.2)
        os.kill(watchdog_id, signal.SIGCONT)
        assert process.has_result(TIMEOUT_S) and process.receive_result() is None
        assert directory.read_remote("new") == b"b"


@needs_root
def test_sync_of_the_mount_point_succeeds_after_an_eviction(cluster, directory, prefix, tmp_path):
    directory.write_remote("file", b"a")
    with cluster.start_mount(tmp_path), LockProcess() as process:
        descriptor = process.open_file(tmp_path / "data" / prefix / "file")
        root = process.open_file(tmp_path, os.O_RDONLY)
        evict_names(tmp_path)
        assert process.run_call("store_mapped_byte", descriptor, b"b") is None
        assert process.run_call("fsync", root) is None


@pytest.mark.parametrize("leaves_link", [False, True])
def test_mount_follows_the_rename_of_its_parent(cluster, directory, prefix, tmp_path, leaves_link):
    directory.write_remote("file", b"long")
    directory.write_remote("old/run/file", b"")
    directory.run("mkdir", "new")
    old_parent, new_parent = tmp_path / "project", tmp_path / "project \\ 2"
    old_parent.mkdir()
    with cluster.start_mount(old_parent / "mount") as daemon:
        path = new_parent / "mount/data" / prefix
        assert (old_parent / "mount/data").is_dir()
        old_parent.rename(new_parent)
        if leaves_link:
            old_parent.symlink_to(new_parent)
        with open(path / "file", "r+b") as file, LockProcess() as process:
            directory.write_remote("file", b"a")
            fcntl.flock(file, fcntl.LOCK_EX)
            assert file.read() == b"a"
            process.run_call("chdir", str(path / "old/run"))
            directory.run("mv", "old/run", f"{directory.remote_path}/new/run")
            wait_until(lambda: process.run_call("getcwd") == str(path / "new/run"), "the move")
    assert daemon.returncode == 0 and str(tmp_path) not in Path("/proc/mounts").read_text()


def test_stopped_watchdog_is_replaced_after_the_timeout(cluster, directory, prefix, tmp_path):
    directory.write_remote("file", b"a")
    with cluster.start_mount(tmp_path, "--timeout", "5s") as daemon, LockProcess() as process:
        path = tmp_path / "data" / prefix
        descriptor = process.open_file(path / "file")
        assert process.run_call("store_mapped_byte", descriptor, b"b") is None
        watchdog_id = find_watchdog(daemon)
        os.kill(watchdog_id, signal.SIGSTOP)
        process.start_call("rename", str(path / "file"), str(path / "new"))
        if not process.has_result(TIMEOUT_S):
            os.kill(watchdog_id, signal.SIGCONT)
            pytest.fail("the rename waits for the stopped watchdog")
        assert process.receive_result() is None
        assert directory.read_remote("new") == b"b"
