"""When a lock is released, and what ends a wait."""

import fcntl
import os
import select
import subprocess
import sys
from contextlib import suppress

import pytest

from local_cluster import TIMEOUT_S, pause_processes
from lock_helpers import LockProcess
from mount_helpers import MIB, wait_for_request

# The waiter of another mount gets the lock after about 3 s, and so within this many turns of 1 s.
MAX_TURN_COUNT = 20


def test_mount_that_locks_again_at_once_does_not_starve_another(directory, second_directory):
    with open(directory / "file", "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        waiter = subprocess.Popen(["flock", second_directory / "file", "true"])
        for _ in range(MAX_TURN_COUNT):
            with suppress(subprocess.TimeoutExpired):
                waiter.wait(1)
            fcntl.flock(file, fcntl.LOCK_UN)
            fcntl.flock(file, fcntl.LOCK_EX)
        exit_code = waiter.poll()
    waiter.wait(TIMEOUT_S)
    assert exit_code == 0


def test_read_ahead_does_not_make_a_closed_descriptor_refuse_a_lock(cluster, directory):
    directory.write_remote("file", os.urandom(16 * MIB))
    with LockProcess() as reader, LockProcess() as writer:
        source = reader.open_file(directory / "file", os.O_RDONLY)
        destination = writer.open_file(directory / "file")
        assert reader.run_call("set_lock", source, "flock", "SH") is None
        with pause_processes(cluster.list_peer_process_ids()):
            advice = ("posix_fadvise", source, 12 * MIB, 4096, os.POSIX_FADV_WILLNEED)
            assert reader.run_call(*advice) is None
            assert reader.run_call("close", source) is None
            writer.start_call("set_lock", destination, "flock", "EX")
            assert not writer.has_result(0.5)
        assert writer.receive_result() is None


@pytest.mark.xfail(strict=True, reason="a read-only descriptor of an unlocked file gets no flush")
def test_close_of_an_earlier_read_only_descriptor_ends_posix_locks(directory):
    directory.write_remote("file", b"a")
    with LockProcess() as holder, LockProcess() as other:
        earlier = holder.open_file(directory / "file", os.O_RDONLY)
        locked, descriptor = (process.open_file(directory / "file") for process in (holder, other))
        assert holder.run_call("set_lock", locked, "posix", "EX") is None
        assert holder.run_call("close", earlier) is None
        assert other.run_call("set_lock", descriptor, "posix", "EX") is None


@pytest.mark.xfail(strict=True, reason="the index knows no ranges")
def test_two_mounts_lock_different_ranges(directory, second_directory):
    with LockProcess() as first, LockProcess() as second:
        results = [
            process.run_call("set_lock", process.open_file(path / "file"), "posix", "EX", start, 1)
            for process, path, start in ((first, directory, 0), (second, second_directory, 1))
        ]
        assert results == [None, None]


@pytest.mark.xfail(strict=True, reason="the index knows no waits")
def test_cycle_between_mounts_gets_edeadlk(directory, second_directory):
    with LockProcess() as first, LockProcess() as second:
        waits = []
        for process, path, names in (first, directory, "ab"), (second, second_directory, "ba"):
            held, requested = (process.open_file(path / name) for name in names)
            assert process.run_call("set_lock", held, "posix", "EX") is None
            waits.append((process, requested))
        for process, requested in waits:
            process.start_call("wait_for_lock", requested, "posix", "EX")
        assert first.has_result(1) or second.has_result()


@pytest.mark.xfail(strict=True, reason="FUSE does not tell an OFD lock from a POSIX lock")
def test_cycle_of_ofd_locks_gets_no_edeadlk(directory):
    with LockProcess() as first, LockProcess() as second:
        descriptors = [process.open_file(directory / "file") for process in (first, second)]
        for start, process in enumerate((first, second)):
            assert process.run_call("set_lock", descriptors[start], "ofd", "EX", start, 1) is None
        for start, process in enumerate((first, second)):
            process.start_call("wait_for_lock", descriptors[start], "ofd", "EX", 1 - start, 1)
        assert not select.select([first.stdout, second.stdout], [], [], 30)[0]


HANDLER_SOURCE = """
import os, signal, sys
signal.signal(signal.SIGTERM, lambda *_: None)
print(flush=True)
sys.stdin.readline()
os.stat(sys.argv[1])
"""


def test_handled_signal_does_not_interrupt_a_lookup(cluster, directory):
    directory.write_remote("file", b"a")
    argv = [sys.executable, "-c", HANDLER_SOURCE, directory / "file"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        with pause_processes(cluster.list_peer_process_ids()):
            process.stdin.close()
            wait_for_request(process)
            process.terminate()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
    assert process.returncode == 0
