"""Locks on a file that another client changes between its `open` and the lock."""

import fcntl
import os
import random
import sqlite3
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from local_cluster import wait_until
from lock_helpers import LockProcess, run_local_call


def connect_database(directory) -> closing:
    return closing(sqlite3.connect(directory / "db", timeout=0, isolation_level=None))


@pytest.mark.parametrize("has_reader", [False, True])
def test_sqlite_connections_of_one_process_exclude_each_other(
    directory, second_directory, has_reader
):
    with connect_database(directory) as first, LockProcess() as other:
        first.execute("create table sample (value)")
        if has_reader:
            # The second connection then gets another inode.
            other.open_file(directory / "db", os.O_RDONLY)
        statement = "insert into sample values (0)"
        assert other.run_call("run_sql", str(second_directory / "db"), statement) == []
        with connect_database(directory) as second:
            first.execute("begin immediate")
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                second.execute("begin immediate")
            assert second.execute("select count(*) from sample").fetchall() == [(1,)]
        other.run_call("run_sql", str(directory / "db"), "pragma busy_timeout = 0")
        assert other.run_call("run_sql", str(directory / "db"), statement) == "database is locked"
        first.execute(statement)
        first.execute("commit")
        assert first.execute("select count(*) from sample").fetchall() == [(2,)]


TWO_INODES = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a reader keeps the old inode"
)


@pytest.mark.parametrize("has_reader", [False, pytest.param(True, marks=TWO_INODES)])
def test_sqlite_connections_in_wal_mode_exclude_each_other(directory, second_directory, has_reader):
    with connect_database(directory) as creator:
        creator.executescript("pragma journal_mode = wal; create table sample (value)")
    with connect_database(directory) as first, LockProcess() as reader:
        if has_reader:
            reader.open_file(directory / "db", os.O_RDONLY)
        with connect_database(second_directory) as remote:
            remote.executescript("pragma busy_timeout = 9000; insert into sample values (0)")
        with connect_database(directory) as second:
            second.execute("pragma busy_timeout = 500")
            first.executescript("pragma busy_timeout = 9000; begin immediate")
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                second.execute("begin immediate")


def test_range_locks_through_two_inodes_lose_no_update(directory):
    directory.write_remote("file", b"aa")
    with LockProcess() as first, LockProcess() as second:
        descriptors = {first: first.open_file(directory / "file")}
        directory.write_remote("file", b"bb")
        descriptors[second] = second.open_file(directory / "file")
        assert first.run_call("set_lock", descriptors[first], "posix", "EX", 0, 1) is None
        second.start_call("wait_for_lock", descriptors[second], "posix", "EX", 1, 1)
        second.has_result(0.5)
        assert first.run_call("pwrite", descriptors[first], b"1", 0) == 1
        assert first.run_call("close", descriptors[first]) is None
        assert second.receive_result() is None
        assert second.run_call("pwrite", descriptors[second], b"2", 1) == 1
        assert second.run_call("close", descriptors[second]) is None
    assert directory.read_remote("file") == b"12"


@pytest.mark.parametrize("kind", ["flock", "posix"])
def test_nonblocking_lock_is_refused_if_the_holder_commits_during_the_call(
    directory, second_directory, kind
):
    def run_round(name: str) -> object:
        directory.write_remote(name, b"old")
        held, descriptor = (
            holder.open_file(second_directory / name),
            caller.open_file(directory / name),
        )
        assert holder.run_call("wait_for_lock", held, kind, "EX") is None
        assert holder.run_call("write", held, b"longer") == 6
        caller.start_call("set_lock", descriptor, kind, "EX")
        caller.has_result(0.1)
        assert holder.run_call("close", held) is None
        return caller.receive_result()

    # On a busy machine, the call of a round can start after the commit.
    with LockProcess() as holder, LockProcess() as caller:
        assert "EAGAIN" in map(run_round, "abcde")


def test_nonblocking_lock_is_refused_if_an_empty_file_is_filled_just_after_its_open(
    directory, second_directory
):
    def is_refused() -> bool:
        name = uuid.uuid4().hex
        (second_directory / name).touch()
        # That write takes no lock, so nothing else can refuse the call.
        writing = pool.submit((second_directory / name).write_bytes, b"data")
        time.sleep(random.uniform(0, 0.005))
        descriptor = os.open(directory / name, os.O_RDWR)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
            writing.result()
        return False

    with ThreadPoolExecutor(1) as pool:
        wait_until(lambda: any(is_refused() for _ in range(20)), "a commit during the call")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a draft is local to its mount"
)
def test_length_from_before_a_delayed_lock_includes_earlier_writes(directory, second_directory):
    directory.write_remote("file", b"")
    with open(second_directory / "file", "r+b", 0) as held, open(directory / "file", "r+b") as file:
        fcntl.flock(held, fcntl.LOCK_EX)
        held.write(b"data")
        length = (directory / "file").stat().st_size
        fcntl.flock(held, fcntl.LOCK_UN)
        if run_local_call("set_lock", file.fileno(), "flock", "EX") is None and length == 0:
            pytest.fail("HDF5 would initialize the file again")
