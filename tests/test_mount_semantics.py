"""What the system calls on a mount do, and when their effects reach other clients."""

import errno
import fcntl
import mmap
import os
import random
import sqlite3
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from mount_helpers import MIB, create_directory, expect_errno


def test_writes_are_invisible_elsewhere_until_fsync_or_close(directory):
    directory.write_remote("file", b"old")
    content = os.urandom(9 * MIB)
    with open(directory / "file", "wb", buffering=0) as file:
        file.write(content)
        # The child that runs `cat` closes its inherited duplicate of the descriptor.
        assert directory.read_remote("file") == b"old"
        assert directory.read_remote("file") == b"old"
        os.fsync(file.fileno())
        file.write(b"tail")
        assert directory.read_remote("file") == content
    assert directory.read_remote("file") == content + b"tail"
    assert directory.list_version_sizes("file") == [9 * MIB + 4, 9 * MIB, 3]


@pytest.mark.parametrize(
    ("script", "versions"),
    [
        (": > file", [b""]),
        ("touch file", [b""]),
        ("echo a > file", [b"a\n"]),
        ("{ /bin/echo a; /bin/true; echo b; /bin/true; echo c; } > file", [b"a\nb\nc\n", b"a\n"]),
        ("exec 3> file; echo a >&3; echo b >&3; exec 3>&-", [b"a\nb\n", b"a\n"]),
    ],
)
def test_shell_redirection_commits_at_each_close_by_a_writer(directory, script, versions):
    subprocess.run(["bash", "-c", script], cwd=directory.path, check=True)
    assert directory.read_remote("file") == versions[0]
    assert directory.list_version_sizes("file") == list(map(len, versions))


def test_process_that_reuses_the_lock_owner_of_a_writer_does_not_commit(directory):
    # On one CPU, a child usually gets the descriptor table that an earlier child has freed.
    script = "for index in {1..10}; do /bin/echo a; echo b; /bin/true; echo c; done > file"
    argv = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0))), "bash", "-c", script]
    subprocess.run(argv, cwd=directory.path, check=True)
    assert directory.list_version_sizes("file") == [60, *range(56, 0, -6)]


def test_close_commits_the_writes_of_a_thread_that_has_exited(directory):
    directory.write_remote("file", b"old")
    descriptor = os.open(directory / "file", os.O_WRONLY)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(os.write, descriptor, b"new").result()
    os.close(os.dup(descriptor))
    assert directory.read_remote("file") == b"new"
    os.close(descriptor)


def test_open_file_is_visible_on_its_own_mount(directory):
    (directory / "sub").mkdir()
    with open(directory / "sub/new", "wb", buffering=0) as file:
        file.write(b"abc")
        assert os.listdir(directory / "sub") == ["new"]
        assert (directory / "sub/new").read_bytes() == b"abc"
        assert not directory.has_remote("sub/new")
        with expect_errno(errno.ENOTEMPTY):
            (directory / "sub").rmdir()
        (directory / "sub").rename(directory / "moved")
    assert directory.read_remote("moved/new") == b"abc"


def test_append_truncate_and_allocate(directory):
    path = directory / "file"
    directory.write_remote("file", b"abcdef")
    with open(path, "ab", buffering=0) as first, open(path, "ab", buffering=0) as second:
        first.write(b"1")
        second.write(b"2")
        first.write(b"3")
    assert directory.read_remote("file") == b"abcdef123"
    os.truncate(path, 2)
    assert directory.read_remote("file") == b"ab"
    with open(path, "r+b") as file:
        os.posix_fallocate(file.fileno(), 0, 4)
    assert directory.read_remote("file") == b"ab\0\0"


def test_rename_of_an_open_file_publishes_its_content(directory):
    directory.write_remote("target", b"old")
    with open(directory / "temporary", "wb", buffering=0) as file:
        file.write(b"new")
        os.replace(directory / "temporary", directory / "target")
        assert directory.read_remote("target") == b"new"
        file.write(b"er")
    assert directory.read_remote("target") == b"newer"
    assert os.listdir(directory.path) == ["target"]


def test_unlinked_file_is_usable_and_never_committed(directory):
    with tempfile.TemporaryFile(dir=directory.path) as file:
        file.write(b"abc" * MIB)
        file.seek(0)
        assert file.read() == b"abc" * MIB
    assert os.listdir(directory.path) == []


def test_concurrent_replacements_share_one_content(directory):
    path = directory / "file"
    with open(path, "wb", buffering=0) as first:
        with open(path, "wb", buffering=0) as second:
            first.write(b"aaaa")
            second.write(b"bb")
        assert directory.read_remote("file") == b"bbaa"
    assert directory.read_remote("file") == path.read_bytes() == b"bbaa"


def test_edit_of_a_replaced_version_fails_at_close(directory):
    directory.write_remote("file", b"first")
    descriptor = os.open(directory / "file", os.O_WRONLY)
    os.write(descriptor, b"edit!")
    directory.write_remote("file", b"second")
    with expect_errno(errno.ESTALE):
        os.close(descriptor)
    assert (directory / "file").read_bytes() == b"second"


def test_exclusive_creation_that_loses_a_race_fails_at_close(directory):
    descriptor = os.open(directory / "lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    directory.write_remote("lock", b"winner")
    with expect_errno(errno.EEXIST):
        os.close(descriptor)
    assert (directory / "lock").read_bytes() == b"winner"


def test_mapping_written_after_close_is_committed_at_munmap(directory):
    directory.write_remote("file", b"a" * 10_000)
    with open(directory / "file", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[5000:5003] = b"xyz"
    mapping.close()
    expected = b"a" * 5000 + b"xyz" + b"a" * 4997
    wait_until(lambda: directory.read_remote("file") == expected, "the commit")


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_locks_exclude_other_processes_across_commits(directory, function):
    path = directory / "lock"
    script = (
        f"import fcntl; fcntl.{function}(open({str(path)!r}, 'a'), {fcntl.LOCK_EX | fcntl.LOCK_NB})"
    )

    def can_lock() -> bool:
        return subprocess.run([sys.executable, "-c", script], capture_output=True).returncode == 0

    with open(path, "wb", buffering=0) as file:
        getattr(fcntl, function)(file, fcntl.LOCK_EX)
        assert not can_lock()
        file.write(b"a")
        os.fsync(file.fileno())
        assert not can_lock()
    assert can_lock()


def test_sqlite_database_survives_transactions(directory, tmp_path):
    connection = sqlite3.connect(directory / "database")
    connection.execute("create table sample (value)")
    for value in range(5):
        with connection:
            connection.execute("insert into sample values (?)", (value,))
    connection.close()
    directory.run("get", "database", tmp_path / "copy")
    assert sqlite3.connect(tmp_path / "copy").execute(
        "select sum(value) from sample"
    ).fetchone() == (10,)


def test_listing_spans_pages_and_shows_remote_changes_at_once(directory, tmp_path):
    names = {f"{index:04}" + "x" * (index % 200) for index in range(2500)}
    for name in names:
        (tmp_path / name).touch()
    directory.cluster.run("put", "-r", tmp_path, f"{directory.remote_path}/many")
    assert sorted(os.listdir(directory / "many")) == sorted(names)
    directory.run("rm", "many/0000")
    assert sorted(os.listdir(directory / "many")) == sorted(names - {"0000"})
    assert not (directory / "many/0000").exists()


@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("is_listed", [False, True])
def test_open_after_a_stat_sees_a_remote_replacement(
    directory, second_mount, prefix, mode, is_listed
):
    (directory / "file").write_bytes(b"old")
    with os.scandir(directory.path) as listing:
        if is_listed:
            next(listing)
        assert (directory / "file").stat().st_size == 3
        (second_mount / "data" / prefix / "file").write_bytes(b"newer")
        with open(directory / "file", mode) as file:
            assert file.read() == b"newer"


def test_truncation_to_a_listed_size_applies_to_the_current_version(
    directory, second_mount, prefix
):
    (directory / "file").touch()
    with os.scandir(directory.path) as listing:
        next(listing)
        (second_mount / "data" / prefix / "file").write_bytes(b"content")
        os.truncate(directory / "file", 0)
    assert directory.read_remote("file") == b""


def test_listing_in_progress_does_not_hide_a_local_change(directory):
    for name in "chmod", "renamed", "unlinked", "written":
        (directory / name).write_bytes(b"old")
    with os.scandir(directory.path) as listing:
        next(listing)
        (directory / "unlinked").unlink()
        assert not (directory / "unlinked").exists()
        (directory / "written").write_bytes(b"newer")
        assert (directory / "written").stat().st_size == 5
        (directory / "chmod").chmod(0o600)
        assert (directory / "chmod").stat().st_mode & 0o777 == 0o600
        (directory / "renamed").rename(directory / "new-name")
        assert not (directory / "renamed").exists()


@pytest.mark.parametrize("stride", [100_000, 1_000_001, -700_000])
def test_strided_reads_return_their_bytes(directory, stride):
    content = os.urandom(20 * MIB)
    directory.write_remote("file", content)
    with open(directory / "file", "rb") as file:
        for offset in range(len(content))[::stride]:
            for start in offset, offset + 50_000:
                is_equal = os.pread(file.fileno(), 50_000, start) == content[start : start + 50_000]
                assert is_equal, f"the bytes at {start} differ"


def test_concurrent_writers_of_separate_files(directory):
    def write_and_read(index: int) -> bool:
        content = os.urandom(index * 3000)
        (directory / f"{index}.part").write_bytes(content)
        (directory / f"{index}.part").rename(directory / str(index))
        return (directory / str(index)).read_bytes() == content

    with ThreadPoolExecutor(16) as pool:
        assert all(pool.map(write_and_read, range(200)))
    assert len(os.listdir(directory.path)) == 200


def test_invalid_operations_have_their_error_numbers(cluster, directory, mount, prefix):
    (directory / "full").mkdir()
    (directory / "full/file").touch()
    cluster.run("volume", "create", prefix)
    cases = [
        (errno.ENOENT, lambda: (mount / "no-such-volume").stat()),
        (errno.EPERM, lambda: (mount / "new-volume").mkdir()),
        (errno.ENOTEMPTY, lambda: (directory / "full").rmdir()),
        (errno.EEXIST, lambda: (directory / "full").mkdir()),
        (errno.ENAMETOOLONG, lambda: (directory / ("a" * 256)).touch()),
        (errno.EILSEQ, lambda: (directory / os.fsdecode(b"\xff")).touch()),
        (errno.EXDEV, lambda: (directory / "full").rename(mount / prefix / "full")),
        (errno.EPERM, lambda: os.link(directory / "full/file", directory / "link")),
        (errno.EPERM, lambda: os.mkfifo(directory / "pipe")),
        (errno.EFBIG, lambda: os.truncate(directory / "full/file", 1 << 50)),
    ]
    for expected, operation in cases:
        with expect_errno(expected):
            operation()
    assert {"data", prefix} <= set(os.listdir(mount))


def test_quota_is_reported_and_fails_the_close(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, "1MiB")
    usage = os.statvfs(mount / prefix)
    assert usage.f_blocks * usage.f_frsize == MIB
    with expect_errno(errno.EDQUOT):
        (mount / prefix / "file").write_bytes(bytes(2 * MIB))
    assert os.listdir(mount / prefix) == []


def test_user_with_read_access_cannot_open_for_writing(cluster, prefix, tmp_path):
    credential = tmp_path / "user.pem"
    cluster.run("credential", "create", "--role", "user", "--name", prefix, "--output", credential)
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("file", b"content")
    with cluster.start_mount(tmp_path / "mount", "--credential", credential):
        for path in (directory / "file", tmp_path / "mount/absent/file"):
            with expect_errno(errno.ENOENT):
                path.read_bytes()
        cluster.run("volume", "grant", "data", prefix, "--access", "read")
        assert (directory / "file").read_bytes() == b"content"
        assert os.access(directory / "file", os.R_OK)
        assert not os.access(directory / "file", os.W_OK)
        with expect_errno(errno.EACCES):
            os.open(directory / "file", os.O_WRONLY)
        cluster.run("volume", "grant", "data", prefix, "--access", "none")
        for _ in range(2):
            with expect_errno(errno.EACCES):
                (directory / "file").read_bytes()


@pytest.mark.parametrize("spool_limit", ["64KiB", "2MiB", "1GiB"])
def test_streamed_file_is_patched_without_a_second_upload(cluster, prefix, tmp_path, spool_limit):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    with cluster.start_mount(
        tmp_path / "mount", "--spool-limit", spool_limit, "--cache-dir", tmp_path
    ):
        for path in tmp_path / "expected", directory / "file":
            generator = random.Random(1)
            with open(path, "w+b", buffering=0) as file:
                for offset in range(2048, 20 * MIB, MIB):
                    os.pwrite(file.fileno(), generator.randbytes(MIB - 100), offset)
                    os.pwrite(file.fileno(), b"patch", offset // 2)
                    assert os.pread(file.fileno(), 5, offset // 2) == b"patch"
                file.truncate(19 * MIB)
                os.pwrite(file.fileno(), b"end", 21 * MIB)
                file.write(b"header")
    is_equal = directory.read_remote("file") == (tmp_path / "expected").read_bytes()
    assert is_equal
    assert cluster.get_entry(f"{directory.remote_path}/file")["blake3"] is None, "one plain upload"


def test_copy_shares_the_blob_and_is_independent_of_its_source(directory):
    content = os.urandom(9 * MIB)
    directory.write_remote("source", content)
    for name in "copy", "edited":
        with open(directory / "source", "rb") as source, open(directory / name, "wb") as file:
            while os.copy_file_range(source.fileno(), file.fileno(), 2 * MIB + 1):
                if name == "edited":
                    os.pwrite(file.fileno(), b"header", 0)
    with open(directory / "source", "rb") as source, open(directory / "shifted", "wb") as file:
        assert os.copy_file_range(source.fileno(), file.fileno(), 100, offset_src=7) == 100
    source, copy, edited = (
        directory.cluster.get_entry(f"{directory.remote_path}/{name}")
        for name in ("source", "copy", "edited")
    )
    assert (copy["blobs"], copy["blake3"]) == (source["blobs"], source["blake3"])
    assert (edited["blobs"][0], edited["blake3"]) == (source["blobs"][0], None)
    (directory / "source").unlink()
    assert hash(directory.read_remote("copy")) == hash(content)
    assert hash(directory.read_remote("edited")) == hash(b"header" + content[6:])
    assert directory.read_remote("shifted") == content[7:107]
