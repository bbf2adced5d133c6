"""When a lock is released, and what ends a wait."""

import fcntl
import os
import select
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest

from local_cluster import TIMEOUT_S, pause_processes, wait_until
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


def test_close_of_an_earlier_read_only_descriptor_leaves_later_and_ofd_locks(directory):
    directory.write_remote("file", b"a")
    with LockProcess() as holder, LockProcess() as other:
        earlier = holder.open_file(directory / "file", os.O_RDONLY)
        locked, descriptor = (process.open_file(directory / "file") for process in (holder, other))
        for start, kind in enumerate(("ofd", "posix")):
            assert holder.run_call("set_lock", locked, kind, "EX", start, 1) is None
        assert holder.run_call("close", earlier) is None
        assert holder.run_call("set_lock", locked, "posix", "EX", 2, 1) is None
        results = [other.run_call("set_lock", descriptor, "posix", "EX", it, 1) for it in (0, 2)]
        assert results == ["EAGAIN", "EAGAIN"]


@pytest.mark.xfail(strict=True, reason="the index knows no ranges")
def test_two_mounts_lock_different_ranges(directory, second_directory):
    with LockProcess() as first, LockProcess() as second:
        results = [
            process.run_call("set_lock", process.open_file(path / "file"), "posix", "EX", start, 1)
            for process, path, start in ((first, directory, 0), (second, second_directory, 1))
        ]
        assert results == [None, None]


def test_close_of_a_path_descriptor_or_on_another_mount_leaves_posix_locks(
    directory, second_directory
):
    directory.write_remote("file", b"a")
    with LockProcess() as holder, LockProcess() as other:
        reader = other.open_file(directory / "file", os.O_RDONLY)
        descriptors = [
            holder.open_file(directory / "file", os.O_PATH),
            holder.open_file(second_directory / "file", os.O_RDONLY),
        ]
        locked = holder.open_file(directory / "file")
        assert holder.run_call("set_lock", locked, "posix", "EX") is None
        for descriptor in descriptors:
            assert holder.run_call("close", descriptor) is None
            assert other.run_call("set_lock", reader, "posix", "SH") == "EAGAIN"


def start_waits(stack: ExitStack, files: list[tuple]) -> list[LockProcess]:
    """Start a process for each pair of paths. It locks the first, and waits for the second."""
    processes = [stack.enter_context(LockProcess()) for _ in files]
    for process, (held, _) in zip(processes, files, strict=True):
        assert process.run_call("set_lock", process.open_file(held), "posix", "EX") is None
    for process, (_, requested) in zip(processes, files, strict=True):
        process.start_call("wait_for_lock", process.open_file(requested), "posix", "EX")
    return processes


def test_cycle_between_mounts_gets_edeadlk(cluster, directory, second_directory, prefix):
    cluster.run("volume", "create", prefix)
    first, second = directory.path, second_directory
    # The cycle has a wait within the first mount, and a file in another volume.
    other = f"../../{prefix}/c"
    cycle = [
        (first / "a", first / "b"),
        (first / "b", first / other),
        (second / other, second / "a"),
    ]
    # These wait behind the cycle.
    chain = [(second / "d", second / "b"), (first / "e", first / "d")]
    with ExitStack() as stack:
        processes = start_waits(stack, cycle + chain)
        wait_until(lambda: any(map(LockProcess.has_result, processes)), "a result")
        assert not any(map(LockProcess.has_result, processes[len(cycle) :]))
        results = []
        while processes:
            wait_until(lambda: any(map(LockProcess.has_result, processes)), "a result")
            process = processes.pop([it.has_result() for it in processes].index(True))
            results.append(process.receive_result())
            process.kill()
        assert results == ["EDEADLK", None, None, None, None]


@pytest.mark.xfail(strict=True, reason="FUSE does not tell an OFD lock from a POSIX lock")
def test_cycle_of_ofd_locks_gets_no_edeadlk(directory):
    with LockProcess() as first, LockProcess() as second:
        descriptors = [process.open_file(directory / "file") for process in (first, second)]
        for start, process in enumerate((first, second)):
            assert process.run_call("set_lock", descriptors[start], "ofd", "EX", start, 1) is None
        for start, process in enumerate((first, second)):
            process.start_call("wait_for_lock", descriptors[start], "ofd", "EX", 1 - start, 1)
        assert not select.select([first.stdout, second.stdout], [], [], 30)[0]
        first.kill()
        assert second.receive_result() is None


def test_sqlite_reports_an_outage_as_an_io_error(cluster, directory, prefix, tmp_path):
    path = str(tmp_path / "data" / prefix / "database")
    with cluster.start_mount(tmp_path, "--timeout", "8s"), LockProcess() as reader:
        with LockProcess() as writer:
            statement = "create table t as select randomblob(9000000)"
            assert writer.run_call("run_sql", str(directory / "database"), statement) == []
        assert reader.run_call("run_sql", path, "begin") == []
        assert reader.run_call("run_sql", path, "select count(*) from sqlite_master") == [(1,)]
        with pause_processes(cluster.list_peer_process_ids()):
            assert reader.run_call("run_sql", path, "select * from t") == "disk I/O error"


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
