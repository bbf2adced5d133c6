"""Locks on a file that another client changes between its `open` and the lock."""

import fcntl
import os
import random
import sqlite3
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from local_cluster import wait_until
from lock_helpers import LOCK_KINDS, LockProcess, run_local_call
from mount_helpers import append_bytes, run_shell


def connect_database(directory) -> closing:
    return closing(sqlite3.connect(directory / "db", timeout=0, isolation_level=None))


def open_locking_reader(process, path) -> None:
    descriptor = process.open_file(path, os.O_RDONLY)
    for mode in "SH", "UN":
        assert process.run_call("wait_for_lock", descriptor, "flock", mode) is None


def open_two_inodes(directory, name, first, second) -> dict:
    """Return each process's descriptor. `first` opens `name` before another client stores `bb`."""
    directory.write_remote(name, b"aa")
    descriptors = {first: first.open_file(directory / name)}
    directory.write_remote(name, b"bb")
    return descriptors | {second: second.open_file(directory / name)}


@pytest.mark.parametrize("has_reader", [False, True])
def test_sqlite_connections_of_one_process_exclude_each_other(
    directory, second_directory, has_reader
):
    with connect_database(directory) as first, LockProcess() as other:
        first.execute("create table sample (value)")
        if has_reader:
            # The second connection then gets another inode.
            open_locking_reader(other, directory / "db")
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


TWO_INODES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file has two inodes")


@pytest.mark.parametrize("has_reader", [False, True])
def test_sqlite_connections_in_wal_mode_exclude_each_other(directory, second_directory, has_reader):
    with connect_database(directory) as creator:
        creator.executescript("pragma journal_mode = wal; create table sample (value)")
    with connect_database(directory) as first, LockProcess() as reader:
        if has_reader:
            open_locking_reader(reader, directory / "db")
        with connect_database(second_directory) as remote:
            remote.executescript("pragma busy_timeout = 9000; insert into sample values (0)")
        with connect_database(directory) as second:
            second.execute("pragma busy_timeout = 500")
            first.executescript("pragma busy_timeout = 9000; begin immediate")
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                second.execute("begin immediate")


@pytest.mark.parametrize("is_shortened", [False, True])
def test_idle_sqlite_connections_in_wal_mode_continue_beside_a_new_one(
    directory, second_directory, is_shortened
):
    path, statement = directory / "db", "insert into sample values (0)"
    with connect_database(directory) as creator:
        creator.executescript(
            "pragma journal_mode = wal; create table sample (value);"
            "create table padding as select zeroblob(50000)"
        )
    reader = closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True))
    with LockProcess() as first, reader, LockProcess() as second:
        assert first.run_call("run_sql", str(path), "pragma busy_timeout = 500") == [(500,)]
        with connect_database(second_directory) as remote:
            cleanup = "drop table padding; vacuum" if is_shortened else ""
            remote.executescript(f"pragma busy_timeout = 9000; {statement}; {cleanup}")
        assert second.run_call("run_sql", str(path), statement) == []
        assert first.run_call("run_sql", str(path), statement) == []


def test_sqlite_connection_in_wal_mode_waits_for_those_of_another_inode(
    directory, second_directory
):
    path, statement = str(directory / "db"), "insert into sample values (0)"
    with connect_database(directory) as creator:
        creator.executescript(
            "pragma journal_mode = wal; create table sample (value);"
            "create table padding as select zeroblob(50000)"
        )
    with LockProcess() as other, connect_database(directory) as first:
        # A descriptor that takes no locks keeps the inode of the first connection on its version.
        other.open_file(directory / "db", os.O_WRONLY)
        with connect_database(second_directory) as remote:
            remote.executescript("pragma busy_timeout = 9000; drop table padding; vacuum")
        with LockProcess() as second:
            assert second.run_call("run_sql", path, statement) == []
            with pytest.raises(sqlite3.OperationalError, match="locked"):
                first.execute(statement)
            assert second.run_call("run_sql", path, "pragma wal_checkpoint")[0][0] == 0
        first.executescript(f"pragma busy_timeout = 9000; {statement}")
        assert first.execute("select count(*) from sample").fetchall() == [(2,)]


def test_wal_index_is_refused_while_two_inodes_of_its_database_are_locked(directory):
    with LockProcess() as first, LockProcess() as second:
        descriptors = open_two_inodes(directory, "db", first, second)
        for process, descriptor in descriptors.items():
            assert process.run_call("set_lock", descriptor, "posix", "SH", 0x40000002, 510) is None
        index = first.open_file(directory / "db-shm")
        assert first.run_call("set_lock", index, "posix", "SH", 128, 1) == "EAGAIN"
        assert second.run_call("close", descriptors[second]) is None
        assert first.run_call("set_lock", index, "posix", "SH", 128, 1) is None


@pytest.mark.parametrize("had_lock", [False, True])
@pytest.mark.parametrize("header", [b"", b"SQLite format 3\0"])
def test_lookup_does_not_move_an_untouched_mapping_to_a_replacement(directory, had_lock, header):
    directory.write_remote("file", header + b"old")
    with open(directory / "file", "r+b", 0) as file, LockProcess() as reader:
        if had_lock:
            fcntl.flock(file, fcntl.LOCK_SH)
        assert file.read(100) == header + b"old"
        if had_lock:
            fcntl.flock(file, fcntl.LOCK_UN)
        directory.write_remote("file", b"new")
        descriptor = reader.open_file(directory / "file", os.O_RDONLY)
        assert reader.run_call("read_mapped_byte", descriptor) == b"n"
        # Mappings share pages exactly if they share the inode.
        assert os.fstat(file.fileno()).st_ino != (directory / "file").stat().st_ino


@TWO_INODES
@pytest.mark.parametrize("mode", ["SH", "EX"])
def test_disjoint_ranges_of_one_mount_are_independent_after_a_remote_change(directory, mode):
    directory.write_remote("file", b"aa")
    with LockProcess() as first, LockProcess() as second:
        held = first.open_file(directory / "file")
        directory.write_remote("file", b"bb")
        descriptor = second.open_file(directory / "file")
        assert first.run_call("wait_for_lock", held, "posix", mode, 0, 1) is None
        assert first.run_call("pread", held, 1, 0) == b"b"
        for _ in range(2):
            assert second.run_call("set_lock", descriptor, "posix", "EX", 1, 1) is None
            assert second.run_call("pwrite", descriptor, b"2", 1) == 1
            assert second.run_call("set_lock", descriptor, "posix", "UN", 1, 1) is None
        assert first.run_call("pread", held, 1, 0) == b"b"


def test_range_locks_through_two_inodes_lose_no_update(directory):
    with LockProcess() as first, LockProcess() as second:
        descriptors = open_two_inodes(directory, "file", first, second)
        assert first.run_call("wait_for_lock", descriptors[first], "posix", "EX", 0, 1) is None
        second.start_call("wait_for_lock", descriptors[second], "posix", "EX", 1, 1)
        second.has_result(0.5)
        assert first.run_call("pwrite", descriptors[first], b"1", 0) == 1
        assert first.run_call("close", descriptors[first]) is None
        assert second.receive_result() is None
        assert second.run_call("pwrite", descriptors[second], b"2", 1) == 1
        assert second.run_call("close", descriptors[second]) is None
    assert directory.read_remote("file") == b"12"


@pytest.mark.parametrize("kind, flags", [("flock", 0), ("flock", os.O_TRUNC), ("posix", 0)])
def test_nonblocking_lock_is_refused_if_the_holder_commits_during_the_call(
    directory, second_directory, kind, flags
):
    def run_round(name: str) -> object:
        directory.write_remote(name, b"old")
        held, descriptor = (
            holder.open_file(second_directory / name),
            caller.open_file(directory / name, os.O_RDWR | os.O_CREAT | flags),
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


def test_length_from_before_a_delayed_lock_includes_earlier_writes(directory, second_directory):
    directory.write_remote("file", b"")
    with open(second_directory / "file", "r+b", 0) as held, open(directory / "file", "r+b") as file:
        fcntl.flock(held, fcntl.LOCK_EX)
        held.write(b"data")
        length = (directory / "file").stat().st_size
        fcntl.flock(held, fcntl.LOCK_UN)
        if run_local_call("set_lock", file.fileno(), "flock", "EX") is None and length == 0:
            pytest.fail("HDF5 would initialize the file again")


@pytest.mark.parametrize("kind", LOCK_KINDS)
@pytest.mark.parametrize("change", ["edit", "append"])
@pytest.mark.parametrize("is_reopened", [False, True])
def test_nonblocking_lock_is_refused_once_after_an_unlocked_read_of_an_older_version(
    directory, second_directory, kind, change, is_reopened
):
    directory.write_remote("file", b"old")
    with LockProcess() as process:
        descriptor = process.open_file(
            directory / "file", os.O_RDONLY if is_reopened else os.O_RDWR
        )
        assert process.run_call("pread", descriptor, 9, 0) == b"old"
        if is_reopened:
            assert process.run_call("close", descriptor) is None
        with open(second_directory / "file", "r+b" if change == "edit" else "ab") as file:
            file.write(b"new")
        if is_reopened:
            descriptor = process.open_file(directory / "file")
        results = [process.run_call("set_lock", descriptor, kind, "EX") for _ in range(2)]
        assert results == ["EAGAIN", None]
        assert process.run_call("pread", descriptor, 9, 0).endswith(b"new")


@pytest.mark.parametrize("case", ["local write", "chmod", "other process", "shared lock", "log"])
def test_nonblocking_lock_is_granted_unless_its_process_can_lose_an_update(
    directory, second_directory, case
):
    path, remote_path = directory / "file", second_directory / "file"
    directory.write_remote("file", b"old")
    with LockProcess() as process, open(path, "rb"):
        if case == "other process":
            remote_path.write_bytes(b"new")
        descriptor = process.open_file(
            path, os.O_WRONLY | os.O_APPEND if case == "log" else os.O_RDWR
        )
        if case == "chmod":
            remote_path.chmod(0o600)
        elif case != "other process":
            append_bytes(path if case == "local write" else remote_path, b"new")
        mode = "SH" if case == "shared lock" else "EX"
        assert process.run_call("set_lock", descriptor, "flock", mode) is None


def test_nonblocking_lock_is_refused_after_an_append_that_a_local_one_has_followed(
    directory, second_directory
):
    directory.write_remote("file", b"old")
    with open(directory / "file", "r+b") as file:
        with open(directory / "file", "ab", buffering=0) as log:
            log.write(b"local")
            append_bytes(second_directory / "file", b"remote")
        results = [run_local_call("set_lock", file.fileno(), "flock", "EX") for _ in range(2)]
        assert results == ["EAGAIN", None]


@pytest.mark.skipif(os.geteuid() != 0, reason="a remount needs root")
@pytest.mark.parametrize("has_remote_write", [False, True])
def test_evicted_inode_does_not_make_a_local_write_refuse_a_lock(
    directory, mount, second_directory, has_remote_write
):
    path = directory / "file"
    directory.write_remote("file", b"old")
    assert path.read_bytes() == b"old"
    if has_remote_write:
        append_bytes(second_directory / "file", b"remote")
    run_shell("echo local >> file", directory.path).check_returncode()
    # A remount evicts the inode once its asynchronous release has ended.
    for _ in range(3):
        time.sleep(0.1)
        subprocess.run(["mount", "--internal-only", "--options", "remount", mount], check=True)
    with open(path, "r+b") as file:
        result = run_local_call("set_lock", file.fileno(), "flock", "EX")
    assert result == ("EAGAIN" if has_remote_write else None)
