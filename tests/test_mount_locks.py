"""File locks within one mount and between two."""

import errno
import fcntl
import mmap
import os
import random
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import h5py
import pytest

from local_cluster import TIMEOUT_S, wait_until
from lock_helpers import LOCK_KINDS, LockProcess, run_local_call, set_lock, wait_for_lock
from mount_helpers import READ_METHODS, ByteReader, expect_errno, is_stale, run_shell
from test_mount_replaced_files import send_bytes


@pytest.fixture
def paths(directory, second_directory):
    """One name on both mounts."""
    return directory / "file", second_directory / "file"


@pytest.fixture
def processes():
    with LockProcess() as first, LockProcess() as second:
        yield first, second


def replace_under_lock(path, content: bytes) -> None:
    with open(path, "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(content)


@pytest.mark.parametrize(
    "command", ["flock counter.lock sh -c '{}'", "(flock 9; echo $$ >&9; {}) 9>counter.lock"]
)
def test_shell_counter_loses_no_increment(directory, second_directory, command):
    (directory / "counter").write_text("0\n")
    increment = command.format("n=$(cat counter); echo $((n+1)) > counter")
    script = f"set -e; for _ in $(seq 8); do {increment}; done"
    with ThreadPoolExecutor(4) as pool:
        results = list(pool.map(run_shell, [script] * 4, [directory.path, second_directory] * 2))
    assert [(result.returncode, result.stderr) for result in results] == [(0, b"")] * 4
    assert directory.read_remote("counter") == b"32\n"


@pytest.mark.parametrize("kind", LOCK_KINDS)
@pytest.mark.parametrize("reopens", [False, True])
def test_counter_in_the_locked_file_loses_no_increment(directory, paths, kind, reopens):
    def increment_counter(path):
        with LockProcess() as process:
            for index in range(8):
                if reopens or index == 0:
                    descriptor = process.open_file(path)
                assert process.run_call("wait_for_lock", descriptor, kind, "EX") is None
                value = int(process.run_call("pread", descriptor, 9, 0) or 0)
                assert process.run_call("pwrite", descriptor, b"%d" % (value + 1), 0) in (1, 2)
                release = ("close", descriptor) if reopens else ("set_lock", descriptor, kind, "UN")
                assert process.run_call(*release) is None

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, paths * 2))
    assert directory.read_remote("file") == b"32"


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_modes_and_conversions_between_mounts(paths, kind):
    with open(paths[0], "w+b") as first, open(paths[1], "w+b") as second:
        steps = [
            (first, "EX", True),
            (second, "SH", False),
            (first, "SH", True),
            (second, "EX", False),
            (second, "SH", True),
            (first, "EX", False),
            # Only an flock is lost in a failed conversion.
            (second, "EX", kind == "flock"),
            (first, "UN", True),
            (second, "EX", True),
        ]
        for file, mode, is_granted in steps:
            with ExitStack() if is_granted else expect_errno(errno.EAGAIN):
                set_lock(file.fileno(), kind, mode)


def test_one_mount_gives_the_results_of_a_local_directory(directory, processes, tmp_path):
    generator, paths = random.Random(1), (tmp_path / "file", directory / "file")
    slots = [(process, [process.open_file(path) for path in paths]) for process in processes * 2]
    for step in range(600):
        process, descriptors = generator.choice(slots)
        kind, mode = generator.choice(LOCK_KINDS), generator.choice(["SH", "EX"])
        byte_range = generator.randrange(8), generator.randrange(4)
        calls = [
            ("set_lock", kind, mode, *byte_range),
            ("set_lock", kind, "UN", *byte_range),
            ("find_conflict", mode, *byte_range),
            ("close",),
        ]
        [(name, *arguments)] = generator.choices(calls, [5, 2, 2, 1])
        results = [process.run_call(name, descriptor, *arguments) for descriptor in descriptors]
        # F_GETLK may report any one of several conflicts.
        expected, actual = map(type, results) if name == "find_conflict" else results
        assert actual == expected, (step, name, arguments)
        if name == "close":
            descriptors[:] = [process.open_file(path) for path in paths]


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_close_of_a_read_only_descriptor_releases_its_lock_at_once(paths, processes, kind):
    writer = processes[0].open_file(paths[0])
    for _ in range(20):
        with open(paths[0], "rb") as reader:
            set_lock(reader.fileno(), kind, "SH")
            assert processes[0].run_call("set_lock", writer, kind, "EX") == "EAGAIN"
        assert processes[0].run_call("set_lock", writer, kind, "EX") is None
        assert processes[0].run_call("set_lock", writer, kind, "UN") is None


def test_posix_lock_is_reported_until_any_descriptor_is_closed(paths, processes):
    descriptors = [processes[0].open_file(path) for path in paths]
    for descriptor in descriptors:
        assert processes[0].run_call("fsync", descriptor) is None

    def list_conflicts() -> list:
        return [processes[0].run_call("find_conflict", item, "SH") for item in descriptors]

    with open(paths[0], "r+b") as file:
        set_lock(file.fileno(), "posix", "EX", 5, 10)
        assert list_conflicts() == [(fcntl.F_WRLCK, 5, 10, os.getpid()), (fcntl.F_WRLCK, 0, 0, 0)]
        paths[0].read_bytes()
        assert list_conflicts() == [None, None]


@pytest.mark.parametrize("mount_indexes", [(0, 0), (0, 1)])
def test_one_of_two_upgrades_gets_edeadlk(paths, processes, mount_indexes):
    descriptors = {}
    for process, mount_index in zip(processes, mount_indexes, strict=True):
        descriptors[process] = process.open_file(paths[mount_index])
        assert process.run_call("set_lock", descriptors[process], "posix", "SH") is None
    for process in processes:
        process.start_call("wait_for_lock", descriptors[process], "posix", "EX")
    wait_until(lambda: any(map(LockProcess.has_result, processes)), "a result")
    waiting, refused = sorted(processes, key=LockProcess.has_result)
    assert refused.receive_result() == "EDEADLK"
    refused.kill()
    assert waiting.receive_result() is None


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_interrupted_wait_takes_no_lock(paths, processes, kind):
    with open(paths[0], "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        set_lock(file.fileno(), kind, "EX")
        for process, path in zip(processes, paths, strict=True):
            process.start_call("wait_for_lock", process.open_file(path), kind, "EX")
            argv = ["flock", "--wait", "0.2", "--conflict-exit-code", "9", path, "true"]
            assert subprocess.run(argv, timeout=TIMEOUT_S).returncode == 9
            assert not process.has_result()
            process.terminate()
            process.wait(TIMEOUT_S)
    subprocess.run(["flock", paths[1], "true"], timeout=TIMEOUT_S, check=True)


def test_mappings_are_consistent_under_a_lock(paths):
    paths[0].write_bytes(bytes(1))
    with ExitStack() as stack:
        files = [stack.enter_context(open(path, "r+b")) for path in paths]
        mappings = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        for value in range(6):
            fcntl.flock(files[value % 2], fcntl.LOCK_EX)
            assert mappings[value % 2][0] == value
            mappings[value % 2][0] += 1
            fcntl.flock(files[value % 2], fcntl.LOCK_UN)


def test_grant_drops_cached_pages_and_attributes(paths):
    paths[0].write_bytes(b"old")
    assert paths[0].read_bytes() == b"old"
    with open(paths[0], "rb") as file:
        assert os.pread(file.fileno(), 9, 0) == b"old"
        replace_under_lock(paths[1], b"newer")
        fcntl.flock(file, fcntl.LOCK_SH)
        assert os.fstat(file.fileno()).st_size == 5
        assert os.pread(file.fileno(), 9, 0) == b"newer"


def test_grant_drops_a_cached_length_after_an_open_has_followed_an_append(paths):
    paths[0].write_bytes(b"a")
    with open(paths[0], "rb") as file:
        # The kernel caches a length for 50 ms, which a slow iteration exceeds.
        for expected_size in range(2, 22):
            with open(paths[1], "ab") as appender:
                appender.write(b"a")
            os.fstat(file.fileno())
            # This open has no lookup, whose reply would give the kernel the new length.
            os.close(os.open(f"/proc/self/fd/{file.fileno()}", os.O_RDONLY))
            fcntl.flock(file, fcntl.LOCK_SH)
            assert os.fstat(file.fileno()).st_size == expected_size
            fcntl.flock(file, fcntl.LOCK_UN)


def test_read_lock_does_not_change_the_inode_number_under_a_write_lock(paths, processes):
    reader = processes[0]
    paths[0].write_bytes(b"old")
    descriptor = reader.open_file(paths[0])
    replace_under_lock(paths[1], b"new")
    with open(paths[0], "r+b") as file:
        wait_for_lock(file.fileno(), "posix", "EX", 0, 1)
        assert reader.run_call("set_lock", descriptor, "posix", "SH", 1, 1) is None
        assert paths[0].stat().st_ino == os.fstat(file.fileno()).st_ino


@pytest.mark.parametrize("method", READ_METHODS)
def test_reader_without_a_lock_does_not_follow_a_grant(paths, method):
    paths[0].write_bytes(b"aa")
    with ByteReader(paths[0], method) as reader, open(paths[0], "r+b") as file:
        assert reader.read_byte() == "a"
        replace_under_lock(paths[1], b"bb")
        fcntl.flock(file, fcntl.LOCK_SH)
        # The reader could map the holder's pages without a request.
        assert run_local_call("pread", file.fileno(), 9, 0) == "ESTALE"
        with ByteReader(paths[0], method) as new_reader:
            assert new_reader.read_byte() == "b"
        assert reader.read_byte(1) == reader.stale_result
        reader.stdin.close()
        reader.wait(TIMEOUT_S)
        assert file.read() == b"bb"


@pytest.mark.parametrize("method", ["sendfile", "splice", "mmap"])
def test_reader_of_only_cached_pages_does_not_get_those_of_a_holder(paths, method):
    paths[0].write_bytes(b"aa")
    with open(paths[0], "r+b") as file:
        assert os.pread(file.fileno(), 9, 0) == b"aa"
        with ByteReader(paths[0], method) as reader:
            assert reader.read_byte() == "a"
            replace_under_lock(paths[1], b"bb")
            fcntl.flock(file, fcntl.LOCK_SH)
            assert run_local_call("pread", file.fileno(), 9, 0) in (b"bb", "ESTALE")
            assert reader.read_byte(1) == reader.stale_result
            assert paths[0].read_bytes() == b"bb"


@pytest.mark.parametrize(
    "mapping_time", ["before the grant", "under the lock", "after the release"]
)
def test_mapping_of_a_reader_without_a_lock_does_not_follow_a_grant(paths, processes, mapping_time):
    reader = processes[0]
    paths[0].write_bytes(b"a")
    descriptor = reader.open_file(paths[0], os.O_RDONLY)
    assert reader.run_call("pread", descriptor, 1, 0) == b"a"
    if mapping_time == "before the grant":
        assert reader.run_call("read_mapped_byte", descriptor) == b"a"
    with open(paths[0], "rb") as file:
        replace_under_lock(paths[1], b"b")
        fcntl.flock(file, fcntl.LOCK_SH)
        assert run_local_call("pread", file.fileno(), 1, 0) in (b"b", "ESTALE")
        if mapping_time == "after the release":
            fcntl.flock(file, fcntl.LOCK_UN)
            assert paths[0].read_bytes() == b"b"
        reader.start_call("read_mapped_byte", descriptor)
        reader.stdin.close()
        assert reader.wait(TIMEOUT_S) == -signal.SIGBUS


def test_writer_without_a_lock_fails_until_it_takes_one(paths):
    paths[0].write_bytes(b"aa")
    with open(paths[0], "r+b", buffering=0) as writer, open(paths[0], "rb") as file:
        assert writer.read(1) == b"a"
        replace_under_lock(paths[1], b"bb")
        fcntl.flock(file, fcntl.LOCK_SH)
        with expect_errno(errno.ESTALE):
            writer.write(b"c")
        fcntl.flock(writer, fcntl.LOCK_SH)
        assert writer.read() == b"b"


@pytest.mark.parametrize("kind", LOCK_KINDS)
def test_conversion_does_not_hide_a_replacement_by_a_client_without_a_lock(directory, kind):
    directory.write_remote("file", b"aa")
    with open(directory / "file", "r+b", buffering=0) as file:
        wait_for_lock(file.fileno(), kind, "SH")
        assert file.read(1) == b"a"
        directory.write_remote("file", b"bb")
        wait_for_lock(file.fileno(), kind, "EX")
        with expect_errno(errno.ESTALE):
            file.write(b"a")
        set_lock(file.fileno(), kind, "UN")
        wait_for_lock(file.fileno(), kind, "SH")
        assert file.read() == b"b"


def test_mapping_under_a_lock_gets_no_page_of_a_replacement(directory, processes):
    directory.write_remote("file", b"a")
    holder = processes[0]
    descriptor = holder.open_file(directory / "file", os.O_RDONLY)
    assert holder.run_call("wait_for_lock", descriptor, "flock", "SH") is None
    assert holder.run_call("read_mapped_byte", descriptor) == b"a"
    directory.write_remote("file", b"b")
    assert holder.run_call("wait_for_lock", descriptor, "flock", "EX") is None
    with ByteReader(directory / "file", "mmap") as reader:
        assert reader.read_byte() == "b"
        holder.start_call("read_mapped_byte", descriptor)
        holder.stdin.close()
        assert holder.wait(TIMEOUT_S) == -signal.SIGBUS


def test_edit_from_before_the_lock_is_not_applied_to_a_newer_version(directory, paths, processes):
    paths[0].write_bytes(b"aa")
    descriptor = processes[0].open_file(paths[0])
    assert processes[0].run_call("write", descriptor, b"c") == 1
    replace_under_lock(paths[1], b"bb")
    assert processes[0].run_call("wait_for_lock", descriptor, "flock", "EX") == "ESTALE"
    replace_under_lock(paths[1], b"d")
    assert directory.read_remote("file") == b"db"


@pytest.mark.parametrize("release", [("close",), ("set_lock", "flock", "UN")])
def test_shared_lock_does_not_commit_for_a_writer_without_a_lock(
    directory, paths, processes, release
):
    paths[0].write_bytes(b"old")
    with open(paths[0], "wb", buffering=0) as writer:
        writer.write(b"n")
        descriptor = processes[0].open_file(paths[0], os.O_RDONLY)
        assert processes[0].run_call("wait_for_lock", descriptor, "flock", "SH") is None
        assert processes[0].run_call(release[0], descriptor, *release[1:]) is None
        descriptor = processes[1].open_file(paths[1], os.O_RDONLY)
        assert processes[1].run_call("wait_for_lock", descriptor, "flock", "EX") is None
        writer.write(b"ewer")
    assert directory.list_version_sizes("file") == [5, 3]


def test_truncation_before_a_lock_is_committed_only_at_its_release(directory, paths, processes):
    paths[0].write_bytes(b"old")
    descriptor = processes[0].open_file(paths[0], os.O_WRONLY | os.O_TRUNC)
    assert processes[0].run_call("wait_for_lock", descriptor, "flock", "EX") is None
    assert directory.list_version_sizes("file") == [3]
    assert processes[0].run_call("set_lock", descriptor, "flock", "UN") is None
    assert directory.list_version_sizes("file") == [0, 3]


@pytest.mark.parametrize("looks_up", [False, True])
def test_mounts_that_both_create_the_file_lock_one_node(directory, paths, processes, looks_up):
    descriptor = processes[0].open_file(paths[0])
    paths[1].touch()
    assert not looks_up or paths[0].exists()
    for content in b"a", b"b":
        replace_under_lock(paths[1], content)
    with open(paths[1], "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert processes[0].run_call("set_lock", descriptor, "flock", "EX") == "EAGAIN"
    assert processes[0].run_call("wait_for_lock", descriptor, "flock", "EX") is None
    assert processes[0].run_call("read", descriptor, 9) == b"b"
    assert processes[0].run_call("close", descriptor) is None
    assert directory.list_version_sizes("file") == [1, 1, 0]


def test_grant_shows_that_the_previous_holder_removed_the_file(paths):
    paths[0].write_bytes(b"a")
    with open(paths[0], "rb") as file:
        paths[1].unlink()
        fcntl.flock(file, fcntl.LOCK_EX)
        assert os.fstat(file.fileno()).st_nlink == 0
        assert is_stale(file.fileno())


SQLITE_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], timeout=100, isolation_level=None)
for _ in range(6):
    connection.execute("begin immediate")
    connection.execute("insert into sample select count(*) from sample")
    connection.execute("commit")
"""


def test_sqlite_transactions_of_two_mounts_are_serial(paths):
    with closing(sqlite3.connect(paths[0], timeout=TIMEOUT_S, isolation_level=None)) as connection:
        connection.execute("create table sample (value)")
        jobs = [subprocess.Popen([sys.executable, "-c", SQLITE_SOURCE, path]) for path in paths * 2]
        assert [job.wait(TIMEOUT_S) for job in jobs] == [0] * 4
        assert [row[0] for row in connection.execute("select * from sample")] == list(range(24))
        assert connection.execute("pragma integrity_check").fetchall() == [("ok",)]


def test_posix_lock_covers_the_other_descriptors_of_its_process(paths):
    paths[0].write_bytes(b"a")
    with ExitStack() as stack:
        files = []
        for old, new in (b"a", b"b"), (b"b", b"c"):
            files.append(stack.enter_context(open(paths[0], "r+b")))
            assert files[-1].read() == old
            replace_under_lock(paths[1], new)
        wait_for_lock(files[0].fileno(), "posix", "SH")
        assert [os.pread(file.fileno(), 1, 0) for file in files] == [b"c", b"c"]
        assert os.fstat(files[0].fileno()).st_ino == paths[0].stat().st_ino


def test_hdf5_writer_excludes_a_reader_on_another_mount(paths):
    with h5py.File(paths[0], "w") as file:
        file["value"] = 7
        file.flush()
        with expect_errno(errno.EAGAIN):
            h5py.File(paths[1])
    subprocess.run(["flock", "--shared", paths[1], "true"], timeout=TIMEOUT_S, check=True)
    with h5py.File(paths[0]) as first, h5py.File(paths[1]) as second:
        assert first["value"][()] == second["value"][()] == 7


def test_former_holder_loses_the_pages_of_a_later_one_at_its_release(paths):
    paths[0].write_bytes(b"a")
    with open(paths[0], "rb", 0) as former, open(paths[0], "rb", 0) as holder:
        fcntl.flock(former, fcntl.LOCK_SH)
        assert former.read() == b"a"
        fcntl.flock(former, fcntl.LOCK_UN)
        replace_under_lock(paths[1], b"b")
        fcntl.flock(holder, fcntl.LOCK_SH)
        assert holder.read() == b"b"
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert send_bytes(former.fileno(), 0) == "ESTALE"
        fcntl.flock(former, fcntl.LOCK_SH)
        assert send_bytes(former.fileno(), 0) == b"b"


@pytest.mark.xfail(strict=True, reason="a descriptor that has had a lock is expected to take one")
def test_mapping_of_a_former_holder_does_not_follow_a_grant(paths, processes):
    paths[0].write_bytes(b"a")
    reader, descriptor = processes[0], processes[0].open_file(paths[0], os.O_RDONLY)
    assert reader.run_call("wait_for_lock", descriptor, "flock", "SH") is None
    assert reader.run_call("pread", descriptor, 1, 0) == b"a"
    assert reader.run_call("set_lock", descriptor, "flock", "UN") is None
    with open(paths[0], "rb") as file:
        replace_under_lock(paths[1], b"b")
        fcntl.flock(file, fcntl.LOCK_SH)
        assert run_local_call("pread", file.fileno(), 1, 0) in (b"b", "ESTALE")
        reader.start_call("read_mapped_byte", descriptor)
        reader.stdin.close()
        assert reader.wait(TIMEOUT_S) == -signal.SIGBUS
