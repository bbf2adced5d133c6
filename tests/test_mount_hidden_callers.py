"""Callers that the daemon cannot see in `/proc`, because it has a PID namespace of its own."""

import os
import subprocess

import pytest

import test_mount_conflicts
import test_mount_lock_sqlite
import test_mount_locks
from local_cluster import pause_processes, wait_until
from lock_helpers import LockProcess
from mount_helpers import LEASE_BOUND_S, create_directory, wait_for_request
from test_mount_open_files import RWF_NOAPPEND

paths, processes = test_mount_locks.paths, test_mount_locks.processes
# These also hold if `/proc` gives no answer about any caller.
test_append_follows_a_rewrite = test_mount_conflicts.test_append_follows_a_rewrite_but_not_a_removal
test_reader_of_moved_bytes_is_stale = (
    test_mount_conflicts.test_reader_becomes_stale_only_if_relocated_bytes_were_read
)
test_mappings_are_consistent = test_mount_locks.test_mappings_are_consistent_under_a_lock
test_outdated_reader_gets_no_page = (
    test_mount_locks.test_reader_of_only_cached_pages_does_not_get_those_of_a_holder
)
test_truncation_waits_for_its_lock = (
    test_mount_locks.test_truncation_before_a_lock_is_committed_only_at_its_release
)
test_sqlite_transactions_are_serial = (
    test_mount_locks.test_sqlite_transactions_of_two_mounts_are_serial
)
test_sqlite_continues_beside_an_unused_connection = (
    test_mount_lock_sqlite.test_sqlite_continues_beside_an_unused_connection
)


@pytest.fixture
def directory(cluster, isolated_mount, prefix):
    return create_directory(cluster, isolated_mount, prefix)


def test_lock_on_a_shortened_file_gives_appends_the_current_end(directory, second_directory):
    directory.write_remote("file", b"a" * 10)
    with LockProcess() as holder:
        descriptor = holder.open_file(directory / "file", os.O_WRONLY)
        os.truncate(second_directory / "file", 3)
        assert holder.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        assert holder.run_call("pwritev", descriptor, [b"c"], 0, os.RWF_APPEND) == 1
        assert holder.run_call("close", descriptor) is None
    assert directory.read_remote("file") == b"aaac"


def test_write_that_must_not_append_is_not_appended(directory):
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        assert writer.run_call("ftruncate", descriptor, 4) is None
        assert writer.run_call("pwritev", descriptor, [b"AB"], 0, RWF_NOAPPEND) == "ENOTSUP"
        assert writer.run_call("close", descriptor) is None
    assert len(directory.read_remote("file")) == 4


def test_parent_of_a_path_descriptor_follows_the_move_of_another_client(
    directory, second_directory
):
    for name in "old/moved", "new":
        (second_directory / name).mkdir(parents=True)
    new_parent = (directory / "new").stat().st_ino
    descriptor = os.open(directory / "old/moved", os.O_PATH)
    try:
        (second_directory / "old/moved").rename(second_directory / "new/moved")
        wait_until(
            lambda: os.stat("..", dir_fd=descriptor).st_ino == new_parent, "..", LEASE_BOUND_S
        )
    finally:
        os.close(descriptor)


@pytest.mark.xfail(strict=True, reason="an interrupt does not tell whether its signal is fatal")
def test_fatal_signal_ends_the_wait_for_the_cluster(cluster, directory):
    # The kernel itself ends a request that the daemon has not read, so one attempt is not enough.
    for _ in range(10):
        with LockProcess() as caller, pause_processes(cluster.list_peer_process_ids()):
            caller.start_call("stat", str(directory / "file"))
            wait_for_request(caller)
            caller.kill()
            try:
                caller.wait(2)
            except subprocess.TimeoutExpired:
                pytest.fail("the killed caller still waits")
