"""The processes on one mount share each file as they would on a local file system."""

import ctypes
import fcntl
import os
import random
import sqlite3
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_helpers import MIB, READ_METHODS, ByteReader, create_directory, run_shell


def test_second_truncating_open_shares_the_content(directory):
    script = "sh -c 'echo warning > /dev/stderr; seq 3' >> log 2>&1"
    assert run_shell(script, directory.path).returncode == 0
    assert directory.read_remote("log") == b"warning\n1\n2\n3\n"


def test_idle_descriptor_keeps_the_writes_of_another(directory):
    with open(directory / "file", "wb"):
        assert run_shell("echo a | dd of=file conv=fsync", directory.path).returncode == 0
    with tempfile.NamedTemporaryFile(dir=directory.path, delete=False) as file:
        Path(file.name).write_bytes(b"b")
    assert directory.list_version_sizes("file") == [2]
    assert directory.read_remote(Path(file.name).name) == b"b"


def test_lock_excludes_processes_that_truncate_its_file(directory):
    script = "for _ in $(seq 25); do (flock -n 9 && echo acquired) 9>lock; echo >lock; done"
    with open(directory / "lock", "wb") as file, ThreadPoolExecutor(4) as pool:
        fcntl.flock(file, fcntl.LOCK_EX)
        results = pool.map(run_shell, [script] * 4, [directory.path] * 4)
        assert [result.stdout + result.stderr for result in results] == [b""] * 4
        assert os.fstat(file.fileno()).st_ino == (directory / "lock").stat().st_ino


@pytest.mark.parametrize("method", READ_METHODS)
@pytest.mark.parametrize("was_read", [False, True])
def test_reader_sees_each_local_change_at_once(directory, method, was_read):
    path = directory / "file"
    directory.write_remote("file", b"aaa")
    assert not was_read or path.read_bytes() == b"aaa"
    with ByteReader(path, method) as reader:
        assert reader.read_byte() == "a"
        for mode, content, expected in ("r+b", b"b", "b"), ("ab", b"c", "b"), ("wb", b"d", "d"):
            with open(path, mode, buffering=0) as file:
                file.write(content)
                assert reader.read_byte() == expected
            assert reader.read_byte() == expected


def test_read_only_sqlite_connection_sees_a_writer(directory):
    path = directory / "database"
    with closing(sqlite3.connect(path, isolation_level=None)) as writer:
        writer.execute("create table sample (value)")
        with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as reader:
            for row_count in range(3):
                assert reader.execute("select count(*) from sample").fetchall() == [(row_count,)]
                writer.execute("insert into sample values (1)")


def test_unlinked_file_keeps_its_content_and_attributes(directory):
    with open(directory / "file", "w+b", buffering=0) as file:
        file.write(b"saved")
        os.fsync(file.fileno())
        (directory / "file").unlink()
        os.fchmod(file.fileno(), 0o600)
        file.write(b" and more")
        os.fsync(file.fileno())
        assert Path(f"/proc/self/fd/{file.fileno()}").read_bytes() == b"saved and more"
        status = os.fstat(file.fileno())
        assert (status.st_nlink, status.st_mode & 0o777) == (0, 0o600)
    assert os.listdir(directory.path) == []


def test_append_flag_is_that_of_each_write(directory):
    directory.write_remote("file", b"0123")
    with open(directory / "file", "ab", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        os.pwrite(file.fileno(), b"a", 0)
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        os.pwrite(file.fileno(), b"b", 0)
    assert directory.read_remote("file") == b"a123b"


def test_changes_advance_ctime_and_keep_the_inode_number(directory):
    path = directory / "file"
    path.write_bytes(b"a")
    changes = [
        lambda: path.chmod(0o600),
        lambda: os.utime(path, (1, 1)),
        lambda: path.write_bytes(b"bc"),
        lambda: os.truncate(path, 1),
        lambda: path.rename(directory / "moved").rename(path),
    ]
    for change in changes:
        before = path.stat()
        change()
        assert path.stat().st_ctime_ns > before.st_ctime_ns
        assert [entry.inode() for entry in os.scandir(directory.path)] == [before.st_ino]
        assert path.stat().st_ino == before.st_ino


def test_directory_offset_survives_the_removal_of_entries(directory):
    libc = ctypes.CDLL(None)

    def read_name() -> str:
        # The buffer has room for one `linux_dirent64`, whose name starts at byte 19.
        buffer = ctypes.create_string_buffer(24)
        assert libc.getdents64(descriptor, buffer, len(buffer)) >= 0
        return buffer.raw[19:].split(b"\0")[0].decode()

    for name in "abcde":
        (directory / name).mkdir()
    descriptor = os.open(directory.path, os.O_RDONLY)
    assert [read_name() for _ in range(4)] == [".", "..", "a", "b"]
    offset = os.lseek(descriptor, 0, os.SEEK_CUR)
    assert list(iter(read_name, "")) == ["c", "d", "e"]
    for name in "abd":
        (directory / name).rmdir()
    os.lseek(descriptor, offset, os.SEEK_SET)
    assert list(iter(read_name, "")) == ["c", "e"]
    os.close(descriptor)


@pytest.mark.parametrize(
    ("open_flags", "write_flags"),
    [(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_SYNC), (0, os.RWF_DSYNC)],
)
def test_synchronous_write_is_acknowledged(directory, open_flags, write_flags):
    descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT | open_flags)
    os.pwritev(descriptor, [b"record"], 0, write_flags)
    assert directory.read_remote("file") == b"record"
    os.close(descriptor)


def test_synchronous_copy_is_acknowledged(directory, second_directory):
    directory.write_remote("source", bytes(5 * MIB))
    descriptor = os.open(directory / "copy", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    with open(directory / "source", "rb") as source:
        os.copy_file_range(source.fileno(), descriptor, MIB)
    assert (second_directory / "copy").stat().st_size == MIB
    os.close(descriptor)


def test_listing_during_a_commit_keeps_the_inode_number(directory):
    path = directory / "file"
    path.write_bytes(b"first")
    with ThreadPoolExecutor(1) as pool:
        writes = [pool.submit(path.write_text, str(index)) for index in range(50)]
        while not writes[-1].done():
            assert [entry.inode() for entry in os.scandir(directory.path)] == [path.stat().st_ino]


def test_close_of_a_duplicate_acknowledges_the_writes_of_its_process(directory):
    with open(directory / "file", "wb", buffering=0) as file, ThreadPoolExecutor(1) as pool:
        pool.submit(file.write, b"by a thread").result()
        os.close(os.dup(file.fileno()))
        assert directory.read_remote("file") == b"by a thread"


def test_close_acknowledges_a_truncation_to_the_same_length(directory):
    with open(directory / "file", "wb") as file:
        file.truncate(0)
        os.close(os.dup(file.fileno()))
        assert directory.has_remote("file")


@pytest.mark.parametrize("script", ["cat", "exec 3<&0; cat <&3 &"])
@pytest.mark.parametrize("output", [b"", b"next"])
def test_redirection_keeps_the_old_version_until_the_job_ends(directory, script, output):
    directory.write_remote("result", b"old")
    with open(directory / "result", "wb") as file:
        job = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=file)
        if script.endswith("&"):
            job.wait()
    assert directory.read_remote("result") == b"old"
    job.communicate(output)
    wait_until(lambda: directory.read_remote("result") == output, "the commit")
    assert directory.list_version_sizes("result") == [len(output), 3]


@pytest.mark.parametrize(
    "block_indexes",
    [[0, *range(2, 12)], [1, 0, *range(2, 12)], random.Random(1).choices(range(12), k=12)],
)
def test_writes_in_any_order_may_exceed_the_spool_limit(cluster, prefix, tmp_path, block_indexes):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    with (
        cluster.start_mount(tmp_path / "mount", "--spool-limit", "5MiB", "--cache-dir", tmp_path),
        open(directory / "idle", "wb", buffering=0) as idle,
        open(directory / "file", "w+b", buffering=0) as file,
        open(tmp_path / "expected", "w+b", buffering=0) as expected,
    ):
        idle.write(bytes(4 * MIB + 1))
        for index in block_indexes:
            block = os.urandom(MIB)
            for destination in file, expected:
                os.pwrite(destination.fileno(), block, index * MIB)
        assert hash(file.read()) == hash(expected.read())
    assert hash(directory.read_remote("file")) == hash((tmp_path / "expected").read_bytes())
