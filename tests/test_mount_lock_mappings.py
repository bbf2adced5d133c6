"""Which stores into the mapping of another file the release of a lock commits.

No process starts while it is mapped: the `close` of the inherited descriptor would commit it.
"""

import fcntl
import mmap
import os
import socket
import time
from contextlib import ExitStack

import pytest

from lock_helpers import LockProcess, run_local_call
from mount_helpers import map_without_descriptor
from test_known_issues import check_equal, expect_failure

ROUND_COUNT = 20
MAX_RELEASE_DELAY_S = 0.1


@pytest.fixture
def child():
    with LockProcess() as process:
        yield process


@pytest.fixture
def mapping(directory, second_directory, child):
    for name in "data", "lock":
        directory.write_remote(name, b"a")
    with open(directory / "data", "r+b") as data, mmap.mmap(data.fileno(), 0) as mapping:
        yield mapping


def take_lock(directory) -> int:
    descriptor = os.open(directory / "lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def read_under_lock(directory) -> bytes:
    with open(directory / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        return (directory / "data").read_bytes()


@pytest.mark.parametrize("is_child", [False, True])
def test_unlock_commits_no_store_from_before_the_grant(
    directory, second_directory, child, mapping, is_child
):
    call = child.run_call if is_child else run_local_call
    lock = call("open", str(directory / "lock"), os.O_RDWR)
    for is_under_lock, expected in (False, b"a"), (True, b"c"):
        mapping[:] = b"b"
        assert call("wait_for_lock", lock, "flock", "EX") is None
        if is_under_lock:
            mapping[:] = b"c"
        assert call("set_lock", lock, "flock", "UN") is None
        assert read_under_lock(second_directory) == expected
    call("close", lock)


def test_close_commits_no_later_store(directory, second_directory, mapping):
    commit_count = 0
    for value in range(ROUND_COUNT):
        os.close(take_lock(directory))
        mapping[0] = value
        commit_count += read_under_lock(second_directory)[0] == value
    # A release that a busy machine delays does commit it.
    assert commit_count < ROUND_COUNT / 2


def count_missed_stores(directory, second_directory, mapping, delay_s: float) -> int:
    """Store under a lock whose only descriptor is in a socket, `delay_s` after its `close`."""
    missed_count = 0
    for value in range(3):
        sender, receiver = socket.socketpair()
        with sender, receiver:
            lock = take_lock(directory)
            socket.send_fds(sender, [b"x"], [lock])
            os.close(lock)
            time.sleep(delay_s)
            mapping[0] = value
        missed_count += read_under_lock(second_directory)[0] != value
    return missed_count


def test_late_release_commits_the_stores_since_the_close(directory, second_directory, mapping):
    assert count_missed_stores(directory, second_directory, mapping, MAX_RELEASE_DELAY_S) == 0


@expect_failure(reason="such a release looks like that of the `close`")
def test_early_release_commits_the_stores_since_the_close(directory, second_directory, mapping):
    for _ in range(ROUND_COUNT):
        check_equal(count_missed_stores(directory, second_directory, mapping, 0), 0)


@pytest.mark.parametrize("end", ["close", "unlock", "munmap"])
def test_store_after_the_close_of_a_duplicate_is_committed(
    directory, second_directory, mapping, end
):
    with ExitStack() as stack:
        lock = take_lock(directory)
        if end == "munmap":
            assert stack.enter_context(map_without_descriptor(lock, 1))[0] == b"a"
            os.close(lock)
        else:
            os.close(os.dup(lock))
        if end == "close":
            stack.callback(os.close, lock)
        mapping[:] = b"b"
        if end == "unlock":
            fcntl.flock(lock, fcntl.LOCK_UN)
    assert read_under_lock(second_directory) == b"b"
    if end == "unlock":
        os.close(lock)
