"""What a file lock protects: every inode of its file, and the other files of its holder."""

import fcntl
import mmap
import os
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest

from local_cluster import TIMEOUT_S, pause_processes, wait_until
from lock_helpers import LOCK_KINDS, LockProcess, run_local_call, set_lock, wait_for_lock
from mount_helpers import ByteReader, wait_for_request

SQLITE_RESERVED_BYTE = 0x40000001
SQLITE_SHARED_RANGE = (0x40000002, 510)


@pytest.mark.parametrize("kind", LOCK_KINDS)
@pytest.mark.parametrize("exists", [False, True])
def test_release_commits_the_holders_other_open_files(directory, second_directory, kind, exists):
    if exists:
        directory.write_remote("data", b"old")
    with open(directory / "lock", "wb") as lock, open(directory / "data", "wb", 0) as data:
        wait_for_lock(lock.fileno(), kind, "EX")
        data.write(b"new")
        set_lock(lock.fileno(), kind, "UN")
        assert (second_directory / "data").read_bytes() == b"new"


@pytest.mark.parametrize("action", ["unlink", "rename", "replace"])
def test_removal_of_a_lock_file_commits_the_holders_other_files(directory, action):
    for name in "data", "other":
        directory.write_remote(name, b"old")
    with open(directory / "lock", "wb") as lock, open(directory / "data", "wb", 0) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        data.write(b"new")
        names = {"unlink": ["lock"], "rename": ["lock", "other"], "replace": ["other", "lock"]}
        getattr(os, action)(*(directory / name for name in names[action]))
        assert directory.read_remote("data") == b"new"


def test_rename_of_a_lock_files_directory_commits_the_holders_other_files(directory):
    directory.write_remote("data", b"old")
    (directory / "job/run").mkdir(parents=True)
    (directory / "other").mkdir()
    with open(directory / "job/run/lock", "wb") as lock, open(directory / "data", "wb", 0) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        data.write(b"new")
        os.rename(directory / "other", directory / "unrelated")
        assert directory.read_remote("data") == b"old"
        os.rename(directory / "job", directory / "done")
        assert directory.read_remote("data") == b"new"


def test_refused_rmdir_commits_no_file_of_a_lock_holder(directory):
    directory.write_remote("data", b"old")
    (directory / "locks").mkdir()
    with open(directory / "locks/job", "wb") as lock, open(directory / "data", "wb", 0) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        data.write(b"half")
        assert run_local_call("rmdir", directory / "locks") == "ENOTEMPTY"
        assert directory.read_remote("data") == b"old"


@pytest.mark.parametrize("names", [("staging", "locks"), ("locks", "staging")])
def test_refused_rename_commits_no_file_of_a_lock_holder(directory, names):
    for name in "data", "staging/entry":
        directory.write_remote(name, b"old")
    (directory / "locks").mkdir()
    with open(directory / "locks/job", "wb") as lock, open(directory / "data", "wb", 0) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        data.write(b"half")
        assert run_local_call("rename", *(directory / name for name in names)) == "ENOTEMPTY"
        assert directory.read_remote("data") == b"old"
        (directory / "staging/entry").unlink()
        os.rename(directory / "locks", directory / "staging")
        assert directory.read_remote("data") == b"half"


def test_release_commits_the_holders_mapping_of_another_file(directory, second_directory):
    directory.write_remote("data", b"a")
    with open(directory / "lock", "wb") as lock, open(directory / "data", "r+b") as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with mmap.mmap(data.fileno(), 0) as mapping:
            mapping[:] = b"b"
            fcntl.flock(lock, fcntl.LOCK_UN)
            assert (second_directory / "data").read_bytes() == b"b"


@pytest.mark.parametrize("is_parent", [False, True])
def test_release_leaves_the_file_of_another_process_open(directory, second_directory, is_parent):
    directory.write_remote("data", b"old")
    with LockProcess() as holder, LockProcess() as sibling:
        call = run_local_call if is_parent else sibling.run_call
        lock = holder.open_file(directory / "lock")
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        data = call("open", str(directory / "data"), os.O_WRONLY | os.O_TRUNC)
        assert call("write", data, b"early") == 5
        assert holder.run_call("set_lock", lock, "flock", "UN") is None
        assert (second_directory / "data").read_bytes() == b"old"
        (second_directory / "data").write_bytes(b"later")
        # A parent may have relied on the lock, so it must not replace the next holder's update.
        assert call("close", data) == ("ESTALE" if is_parent else None)
    assert directory.read_remote("data") == (b"later" if is_parent else b"early")


@pytest.mark.xfail(strict=True, reason="nothing tells that a process relies on another's lock")
def test_release_commits_the_open_file_of_a_sibling(directory):
    directory.write_remote("data", b"old")
    with LockProcess() as holder, LockProcess() as sibling:
        lock = holder.open_file(directory / "lock")
        holder.run_call("wait_for_lock", lock, "flock", "EX")
        sibling.run_call("write", sibling.open_file(directory / "data"), b"new")
        holder.run_call("set_lock", lock, "flock", "UN")
        assert directory.read_remote("data") == b"new"


def test_release_leaves_the_file_of_an_unrelated_opener_that_has_ended(directory):
    directory.write_remote("result", b"old")
    with LockProcess() as holder:
        lock = holder.open_file(directory / "lock")
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        # The holder's own use of the file has ended.
        descriptor = holder.open_file(directory / "result")
        assert holder.run_call("write", descriptor, b"old") == 3
        assert holder.run_call("close", descriptor) is None
        assert (directory / "result").read_bytes() == b"old"
        argv = ["sh", "-c", 'exec 8<&0 > "$0"; cat <&8 &', directory / "result"]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as launcher:
            assert launcher.wait(TIMEOUT_S) == 0
            assert holder.run_call("set_lock", lock, "flock", "UN") is None
            assert directory.read_remote("result") == b"old"
            launcher.communicate(b"new", TIMEOUT_S)
    assert directory.read_remote("result") == b"new"


ORPHAN_SOURCE = """
import fcntl, os, sys
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
if os.fork():
    os._exit(0)
sys.stdin.readline()
os.write(os.open("data", os.O_WRONLY), b"new")
fcntl.flock(lock, fcntl.LOCK_UN)
print(flush=True)
sys.stdin.readline()
"""


def test_release_commits_the_file_of_a_holder_whose_parent_has_ended(directory):
    directory.write_remote("data", b"old")
    argv, pipe = [sys.executable, "-c", ORPHAN_SOURCE], subprocess.PIPE
    with subprocess.Popen(argv, cwd=directory.path, stdin=pipe, stdout=pipe, text=True) as parent:
        assert parent.wait(TIMEOUT_S) == 0
        print(file=parent.stdin, flush=True)
        assert parent.stdout.readline()
        assert directory.read_remote("data") == b"new"


def test_release_commits_a_mapping_of_the_holders_parent(directory, second_directory):
    directory.write_remote("data", b"a")
    with LockProcess() as holder, open(directory / "data", "r+b") as data:
        lock = holder.open_file(directory / "lock")
        with mmap.mmap(data.fileno(), 0) as mapping:
            assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
            # The mount cannot tell this from a store by a child that has inherited the mapping.
            mapping[:] = b"b"
            assert holder.run_call("set_lock", lock, "flock", "UN") is None
            assert (second_directory / "data").read_bytes() == b"b"


def test_conflict_of_another_file_does_not_fail_the_release(directory):
    directory.write_remote("log", b"old")
    with LockProcess() as holder:
        locked, log = (holder.open_file(directory / name) for name in ("db", "log"))
        assert holder.run_call("set_lock", locked, "posix", "EX") is None
        assert [holder.run_call("write", it, b"a") for it in (log, locked)] == [1, 1]
        directory.write_remote("log", b"remote")
        assert holder.run_call("set_lock", locked, "posix", "UN") is None
        assert holder.run_call("close", log) == "ESTALE"
    assert directory.read_remote("db") == b"a"


@pytest.mark.parametrize("has_read", [False, True])
def test_grant_lowers_the_length_of_another_inode_unless_that_must_fail(directory, has_read):
    directory.write_remote("file", b"older")
    with open(directory / "file", "rb") as earlier, open(os.devnull, "wb") as output:
        assert not has_read or os.pread(earlier.fileno(), 3, 0) == b"old"
        directory.write_remote("file", b"new")
        with open(directory / "file", "rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_SH)
            offset = 3 if has_read else 0
            result = run_local_call("sendfile", output.fileno(), earlier.fileno(), offset, 9)
    assert result == ("ESTALE" if has_read else 3)


@pytest.mark.xfail(strict=True, reason="the kernel has one length for both descriptors")
def test_grant_lowers_the_length_of_another_inode_beside_an_idle_reader(directory):
    directory.write_remote("file", b"older")
    with open(directory / "file", "rb") as idle, open(directory / "file", "rb") as earlier:
        assert os.pread(idle.fileno(), 3, 0) == b"old"
        directory.write_remote("file", b"new")
        with open(directory / "file", "rb") as lock, open(os.devnull, "wb") as output:
            fcntl.flock(lock, fcntl.LOCK_SH)
            assert run_local_call("sendfile", output.fileno(), earlier.fileno(), 0, 9) == 3


def test_reader_without_a_lock_does_not_detach_a_writer_from_it(directory):
    directory.write_remote("file", b"aa")
    with (
        ByteReader(directory / "file", "mmap") as reader,
        LockProcess() as holder,
        LockProcess() as writer,
    ):
        assert reader.read_byte() == "a"
        lock = holder.open_file(directory / "file", os.O_RDONLY)
        directory.write_remote("file", b"bb")
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        data = writer.open_file(directory / "file", os.O_WRONLY | os.O_TRUNC)
        assert writer.run_call("write", data, b"cc") == 2
        assert holder.run_call("set_lock", lock, "flock", "UN") is None
        assert directory.read_remote("file") == b"cc"


@pytest.mark.parametrize("old_content", [None, b"", b"old "])
def test_truncation_before_a_lock_keeps_what_the_holder_writes_later(
    directory, second_directory, old_content
):
    if old_content is not None:
        directory.write_remote("file", old_content)
    with LockProcess() as waiter:
        descriptor = waiter.open_file(directory / "file", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        with open(second_directory / "file", "ab") as holder:
            fcntl.flock(holder, fcntl.LOCK_EX)
            holder.write(b"record")
        assert waiter.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        assert waiter.run_call("pread", descriptor, 99, 0).endswith(b"record")
        assert waiter.run_call("fsync", descriptor) == ("ESTALE" if old_content else None)
        assert waiter.run_call("set_lock", descriptor, "flock", "UN") is None
    assert directory.read_remote("file").endswith(b"record")


def test_remote_reader_does_not_appear_to_hold_the_reserved_byte_of_sqlite(
    directory, second_directory
):
    directory.write_remote("file", b"a")
    with open(directory / "file", "r+b") as file, LockProcess() as remote:
        descriptor = remote.open_file(second_directory / "file")
        query = ("find_conflict", descriptor, "EX", SQLITE_RESERVED_BYTE, 1)
        set_lock(file.fileno(), "posix", "SH", *SQLITE_SHARED_RANGE)
        assert remote.run_call(*query) is None
        assert remote.run_call("find_conflict", descriptor, "EX", *SQLITE_SHARED_RANGE)
        set_lock(file.fileno(), "posix", "EX", SQLITE_RESERVED_BYTE, 1)
        assert remote.run_call(*query)


SQLITE_WRITER_SOURCE = """
import os, sqlite3, sys
path, journal_mode, synchronous = sys.argv[1:]
connection = sqlite3.connect(path, isolation_level=None)
connection.executescript(f'''
    pragma journal_mode = {journal_mode}; pragma synchronous = {synchronous}; pragma cache_size = 5;
    create table sample (state, payload); begin;
    {"insert into sample values (0, zeroblob(3000));" * 50} commit;
    begin immediate; update sample set state = 1;
''')
# An exit closes the descriptors in this order, and other hosts can run between any two of them.
for name in sorted(os.listdir("/proc/self/fd"), key=int)[:-1]:
    if os.readlink(f"/proc/self/fd/{name}") in (path, f"{path}-shm"):
        os.close(int(name))
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


@pytest.mark.parametrize("synchronous", ["off", "full"])
@pytest.mark.parametrize("journal_mode", ["delete", "truncate", "persist", "wal"])
def test_sqlite_survives_a_writer_whose_exit_is_slow(
    directory, second_directory, journal_mode, synchronous
):
    argv = [sys.executable, "-c", SQLITE_WRITER_SOURCE, directory / "db", journal_mode, synchronous]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline()
        with closing(sqlite3.connect(second_directory / "db", timeout=TIMEOUT_S)) as connection:
            query = "select count(*), sum(state) from sample"
            assert connection.execute(query).fetchall() == [(50, 0)]
            connection.executescript("update sample set state = 2")
    with closing(sqlite3.connect(directory / "db", timeout=TIMEOUT_S)) as connection:
        assert connection.execute(query).fetchall() == [(50, 100)]


def test_locked_file_is_saved_before_its_journal_is_invalidated(directory, second_directory):
    def get_version(name: str) -> int:
        return directory.cluster.get_entry(f"{directory.remote_path}/{name}")["version"]

    names = ["db", "db-journal"]
    with LockProcess() as holder:
        for name in names:
            directory.write_remote(name, b"a")
        descriptors = {name: holder.open_file(directory / name) for name in names}
        for order in names, names[::-1]:
            assert holder.run_call("set_lock", descriptors["db"], "posix", "EX") is None
            for name in order:
                assert holder.run_call("pwrite", descriptors[name], b"b", 0) == 1
            assert holder.run_call("set_lock", descriptors["db"], "posix", "UN") is None
            assert sorted(names, key=get_version) == order
        assert holder.run_call("set_lock", descriptors["db"], "posix", "EX") is None
        assert holder.run_call("pwrite", descriptors["db"], b"c", 0) == 1
        assert holder.run_call("unlink", str(directory / "db-journal")) is None
        assert (second_directory / "db").read_bytes() == b"c"


def test_close_does_not_release_a_lock_that_is_taken_during_its_commit(cluster, directory):
    directory.write_remote("file", b"a")
    with (
        LockProcess() as keeper,
        LockProcess() as reader,
        open(directory / "file", "r+b", buffering=0) as file,
        ThreadPoolExecutor(1) as pool,
    ):
        # The mount then grants further ranges without the index.
        kept = keeper.open_file(directory / "file")
        assert keeper.run_call("set_lock", kept, "posix", "EX", 9, 1) is None
        descriptor = reader.open_file(directory / "file", os.O_RDONLY)

        def is_commit_running() -> bool:
            reader.start_call("pread", descriptor, 1, 0)
            return not (reader.has_result(0.5) and reader.receive_result())

        file.write(b"b")
        with pause_processes(cluster.list_peer_process_ids()):
            closing_result = pool.submit(os.close, os.dup(file.fileno()))
            wait_until(is_commit_running, "the commit")
            set_lock(file.fileno(), "posix", "EX", 0, 1)
        closing_result.result()
        assert keeper.run_call("set_lock", kept, "posix", "EX", 0, 1) == "EAGAIN"


def test_next_holder_waits_for_the_change_of_a_killed_one(cluster, directory):
    directory.write_remote("data", b"a")
    with LockProcess() as keeper, LockProcess() as holder:
        kept, lock = (process.open_file(directory / "lock") for process in (keeper, holder))
        assert keeper.run_call("set_lock", kept, "posix", "EX", 9, 1) is None
        assert holder.run_call("set_lock", lock, "posix", "EX", 0, 1) is None
        data = holder.open_file(directory / "data")
        with pause_processes(cluster.list_peer_process_ids()):
            holder.start_call("fchmod", data, 0o600)
            wait_for_request(holder)
            assert not holder.has_result(0.5)
            holder.kill()
            holder.wait()
            keeper.start_call("wait_for_lock", kept, "posix", "EX", 0, 1)
            assert not keeper.has_result(0.5)
        assert keeper.receive_result() is None
        assert (directory / "data").stat().st_mode & 0o777 == 0o600


CONTENTION_DURATION_S = 5
CONTENDER_SOURCE = """
import contextlib, fcntl, mmap, os, random, select, sys
role, descriptor = sys.argv[1], os.open("file", os.O_RDWR)
if role == "store":
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
    mapping = mmap.mmap(descriptor, 32768)
print(flush=True)
while not select.select([0], [], [], random.random() / 500)[0]:
    with contextlib.suppress(OSError):
        if role == "store":
            mapping[random.randrange(32768)] = 1
        elif role == "truncate":
            os.truncate("file", 65536)
        else:
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 1)
"""


def test_truncation_by_path_does_not_deadlock_with_a_grant(directory, second_directory):
    directory.write_remote("file", bytes(65536))
    options = {"cwd": directory.path, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    contenders = [
        subprocess.Popen([sys.executable, "-c", CONTENDER_SOURCE, role], **options)
        for role in ("store", "lock", "truncate")
    ]
    try:
        assert all(contender.stdout.readline() for contender in contenders)
        deadline = time.monotonic() + CONTENTION_DURATION_S
        while time.monotonic() < deadline:
            with suppress(OSError):
                os.utime(second_directory / "file")
        for contender in contenders:
            contender.communicate(timeout=TIMEOUT_S)
    finally:
        for contender in contenders:
            contender.kill()


@pytest.mark.xfail(strict=True, reason="FUSE sends no request for a lock on a directory")
def test_lock_on_a_directory_excludes_another_mount(directory, second_directory):
    with LockProcess() as holder, LockProcess() as remote:
        results = []
        for process, path in (holder, directory.path), (remote, second_directory):
            descriptor = process.open_file(path, os.O_RDONLY)
            results.append(process.run_call("set_lock", descriptor, "flock", "EX"))
        assert results == [None, "EAGAIN"]
