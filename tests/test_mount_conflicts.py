"""Open files and directories that another client changes, and commits that fail."""

import errno
import os
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from functools import partial
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_helpers import (
    MIB,
    append_bytes,
    create_directory,
    expect_errno,
    is_stale,
    list_recovery_files,
    run_shell,
)


@pytest.mark.parametrize("initial_size", [None, MIB])
def test_appends_of_two_mounts_land_exactly_once(directory, second_directory, initial_size):
    if initial_size:
        directory.write_remote("log", b"\n" * initial_size)
    scripts = [f"set -e; for i in $(seq 40); do /bin/echo {name}$i >> log; done" for name in "abcd"]
    with ThreadPoolExecutor(4) as pool:
        results = pool.map(run_shell, scripts, [directory.path, second_directory] * 2)
        assert [(result.returncode, result.stderr) for result in results] == [(0, b"")] * 4
    lines = directory.read_remote("log").decode().split()
    expected = [f"{name}{index}" for name in "abcd" for index in range(1, 41)]
    assert sorted(lines, key=lambda line: line[0]) == expected


@pytest.mark.parametrize("is_read", [False, True])
def test_reader_becomes_stale_only_if_relocated_bytes_were_read(
    directory, second_directory, is_read
):
    path = directory / "log"
    directory.write_remote("log", b"base ")
    with open(path, "ab", buffering=0) as writer, open(path) as reader:
        assert os.pread(reader.fileno(), 5, 0) == b"base "
        writer.write(b"local")
        assert not is_read or os.pread(reader.fileno(), 5, 5) == b"local"
        append_bytes(second_directory / "log", b"remote ")
        assert path.read_bytes() == b"base remote local"
        assert is_stale(reader.fileno()) == is_read
        assert is_read or os.pread(reader.fileno(), 99, 0) == b"base remote local"
        writer.write(b"!")
    assert directory.read_remote("log") == b"base remote local!"


def test_append_follows_a_rewrite_but_not_a_removal(directory):
    directory.write_remote("log", b"old ")
    descriptor = os.open(directory / "log", os.O_RDWR | os.O_APPEND)
    directory.write_remote("log", b"new ")
    os.write(descriptor, b"line")
    os.fsync(descriptor)
    assert is_stale(descriptor)
    assert (directory / "log").read_bytes() == b"new line"
    directory.run("rm", "log")
    directory.write_remote("log", b"another file")
    os.write(descriptor, b"late")
    with expect_errno(errno.ESTALE):
        os.close(descriptor)
    assert directory.read_remote("log") == b"another file"


@pytest.mark.parametrize("exists", [False, True])
@pytest.mark.parametrize("content", [b"", b"local"])
def test_replacement_in_progress_does_not_hide_a_newer_version(directory, exists, content):
    if exists:
        directory.write_remote("file", b"old")
    with open(directory / "file", "wb", buffering=0) as file:
        file.write(content)
        directory.write_remote("file", b"remote")
        assert (directory / "file").read_bytes() == b"remote"
        # The newer version may be an edit, in which the truncated bytes remain.
        with expect_errno(errno.ESTALE) if exists and not content else nullcontext():
            os.fsync(file.fileno())
    assert (
        (directory / "file").read_bytes() == directory.read_remote("file") == (content or b"remote")
    )


def test_unlink_of_a_new_file_removes_another_clients_too(directory):
    with open(directory / "file", "wb", buffering=0) as file:
        file.write(b"local")
        directory.write_remote("file", b"remote")
        (directory / "file").unlink()
    assert os.listdir(directory.path) == []


def test_job_stays_in_a_directory_that_another_client_renames(directory, second_directory):
    directory.write_remote("current/input", b"old input")
    descriptor = os.open(directory / "current", os.O_RDONLY)
    inode_number = os.stat("input", dir_fd=descriptor).st_ino
    with open(directory / "current/output", "wb") as output:
        (second_directory / "current").rename(second_directory / "archived")
        (second_directory / "current").mkdir()
        (second_directory / "current/input").write_bytes(b"new input")
        assert os.stat("input", dir_fd=descriptor).st_ino == inode_number
        os.unlink("input", dir_fd=descriptor)
        output.write(b"old output")
    assert os.listdir(descriptor) == os.listdir(second_directory / "archived") == ["output"]
    assert os.listdir(second_directory / "current") == ["input"]
    os.close(descriptor)


@pytest.mark.parametrize(
    "uses_new_directory",
    [
        lambda path: (path / "both").read_bytes() == b"newer",
        lambda path: (path / "both").stat().st_size == 5,
        lambda path: (path / "new").exists(),
        lambda path: "new" in os.listdir(path),
        lambda path: run_shell("test -e new", path).returncode == 0,
        lambda path: stat.S_IMODE(path.stat().st_mode) == 0o700,
    ],
)
def test_path_reaches_a_replaced_directory_at_once(directory, second_directory, uses_new_directory):
    directory.write_remote("current/sub/both", b"old")
    (second_directory / "next/sub").mkdir(0o700, parents=True)
    for name in "both", "new":
        (second_directory / "next/sub" / name).write_bytes(b"newer")
    assert not uses_new_directory(directory / "current/sub")
    (second_directory / "current").rename(second_directory / "archived")
    (second_directory / "next").rename(second_directory / "current")
    assert uses_new_directory(directory / "current/sub")


def copy_into_directory(path: Path) -> None:
    """Opens the directory as `cp FILE DIR` does, for which the kernel sends only lookups."""
    descriptor = os.open(path.parent, os.O_PATH | os.O_DIRECTORY)
    os.close(os.open(path.name, os.O_WRONLY | os.O_TRUNC, dir_fd=descriptor))
    os.close(descriptor)


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("replaced_name", ["link", "current", "current/file"])
@pytest.mark.parametrize(
    "change_file",
    [copy_into_directory, partial(os.truncate, length=0), partial(os.chmod, mode=0o700)],
)
def test_change_by_path_never_reaches_a_renamed_entry(
    directory, second_directory, change_file, replaced_name, is_listed
):
    def describe_file(path: Path) -> tuple[bytes, int]:
        return path.read_bytes(), path.stat().st_mode

    for name in "current", "next":
        (second_directory / name).mkdir()
        (second_directory / name / "file").write_bytes(b"content")
    (second_directory / "link").symlink_to("current")
    (second_directory / "next_link").symlink_to("next")
    original = describe_file(second_directory / "current/file")
    relative_path, successor, archived_file = {
        "link": ("link/file", "next_link", "current/file"),
        "current": ("current/file", "next", "archived/file"),
        "current/file": ("current/file", "next/file", "archived"),
    }[replaced_name]
    with ExitStack() as stack:
        if is_listed:
            for path in directory.path, directory / "current":
                next(stack.enter_context(os.scandir(path)))
        else:
            stack.enter_context(open(directory / relative_path, "rb"))
        (second_directory / replaced_name).rename(second_directory / "archived")
        (second_directory / successor).rename(second_directory / replaced_name)
        change_file(directory / relative_path)
    assert describe_file(second_directory / archived_file) == original
    assert describe_file(second_directory / relative_path) != original


def test_errors_are_those_of_the_current_entry(directory, second_directory):
    (directory / "name").mkdir()
    (second_directory / "name").rmdir()
    (second_directory / "name").write_bytes(b"old")
    (directory / "name").write_bytes(b"new")
    (directory / "removed").mkdir()
    (second_directory / "removed").rmdir()
    with expect_errno(errno.ENOENT):
        os.open(directory / "removed", os.O_PATH)


@pytest.mark.parametrize("use_volume", [os.stat, os.chdir, os.listdir])
def test_deleted_volume_is_absent_at_once(cluster, mount, prefix, use_volume, monkeypatch):
    monkeypatch.chdir(cluster.directory)
    cluster.run("volume", "create", prefix)
    assert (mount / prefix).is_dir()
    cluster.run("volume", "delete", prefix)
    with expect_errno(errno.ENOENT):
        use_volume(mount / prefix)


def test_directory_is_found_under_its_new_name_in_the_next_lookup(directory, second_directory):
    (directory / "old").mkdir()
    with ThreadPoolExecutor(1) as pool:
        parent = os.open(directory.path, os.O_PATH)
        # This thread sends no request between its two lookups, as in a rename.
        pool.submit(lambda: os.close(os.open("old", os.O_PATH, dir_fd=parent))).result()
        (second_directory / "old").rename(second_directory / "new")
        assert stat.S_ISDIR(pool.submit(os.stat, "new", dir_fd=parent).result().st_mode)
        os.close(parent)


@pytest.mark.parametrize("destination", ["claimed", "running/task"])
def test_only_one_of_two_mounts_renames_a_directory(directory, second_directory, destination):
    for name in "running", "task":
        (directory / name).mkdir()
    (second_directory / "task").rename(second_directory / destination)
    with expect_errno(errno.ENOENT):
        (directory / "task").rename(directory / destination)
    assert (directory / destination).is_dir()
    (second_directory / destination).rename(second_directory / "finished")
    (directory / "finished/result").write_bytes(b"content")
    (second_directory / "finished").rename(second_directory / "running")
    assert (directory / "running/result").read_bytes() == b"content"


def test_thread_loses_two_races_for_one_directory(directory, second_directory):
    (directory / "queued").mkdir()
    for source, destination in ("queued", "claimed"), ("claimed", "done"):
        assert (directory / source).is_dir()
        (second_directory / source).rename(second_directory / destination)
        with expect_errno(errno.ENOENT):
            (directory / source).rename(directory / destination)


@pytest.mark.parametrize("create_entry", [os.mkdir, partial(os.symlink, "target")])
def test_entry_is_created_in_a_replaced_directory_at_once(
    directory, second_directory, create_entry
):
    (directory / "current").mkdir()
    (second_directory / "current").rename(second_directory / "archived")
    (second_directory / "current").mkdir()
    create_entry(directory / "current/entry")
    assert os.listdir(second_directory / "current") == ["entry"]


def test_creation_in_a_removed_directory_fails_at_the_open(directory, second_directory):
    (directory / "job").mkdir()
    result = run_shell(f"rmdir {second_directory}/job && echo result > output", directory / "job")
    assert (result.returncode, b"cannot create output" in result.stderr) == (2, True)


def test_ftruncate_removes_another_mounts_append_only_after_an_error(directory, second_directory):
    directory.write_remote("file", b"kept")
    descriptor = os.open(directory / "file", os.O_WRONLY)
    append_bytes(second_directory / "file", b" and removed")
    with expect_errno(errno.ESTALE):
        os.ftruncate(descriptor, 4)
    os.fsync(descriptor)
    assert directory.read_remote("file") == b"kept and removed"
    os.ftruncate(descriptor, 4)
    os.close(descriptor)
    assert directory.read_remote("file") == b"kept"


def try_exclusive_creation(path) -> int | None:
    try:
        return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    except FileExistsError:
        return None


def test_exactly_one_of_two_exclusive_creations_succeeds(directory, second_directory):
    with ThreadPoolExecutor(2) as pool:
        for name in map(str, range(50)):
            results = pool.map(try_exclusive_creation, [directory / name, second_directory / name])
            [descriptor] = [descriptor for descriptor in results if descriptor is not None]
            os.write(descriptor, b"content")
            os.close(descriptor)
    assert directory.list_version_sizes("49") == [7]


def test_exclusive_creation_reserves_its_name_without_publishing_it(directory, second_directory):
    with open(directory / "file", "xb") as file:
        assert os.listdir(second_directory) == []
        assert try_exclusive_creation(second_directory / "file") is None
        with expect_errno(errno.EEXIST):
            (second_directory / "file").mkdir()
        file.write(b"unlinked")
        (directory / "file").unlink()
        with open(second_directory / "file", "xb") as second_file:
            second_file.write(b"content")
    assert directory.read_remote("file") == b"content"


def test_failed_exclusive_creation_frees_its_name(cluster, mount, second_mount, prefix):
    cluster.run("volume", "create", prefix)
    descriptor = try_exclusive_creation(mount / prefix / "file")
    os.write(descriptor, b"more than the quota")
    cluster.run("volume", "quota", prefix, 10)
    with expect_errno(errno.EDQUOT):
        os.close(descriptor)
    wait_until(
        lambda: run_shell("set -C; : > file", second_mount / prefix).returncode == 0, "O_EXCL", 30
    )


def test_fsync_reports_a_failed_commit_whose_error_the_shell_discarded(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, 10)
    assert run_shell("echo old > file && sync file", mount / prefix).returncode == 0
    result = run_shell("echo more than the quota > file; sync file", mount / prefix)
    assert (result.returncode, b"quota" in result.stderr) == (1, True)
    script = "echo more than the quota > file; echo new > file; sync file && cat file"
    assert run_shell(script, mount / prefix).stdout == b"new\n"
    result = run_shell(
        "echo more than the quota >> file; truncate -s 1 file; sync file", mount / prefix
    )
    assert (result.returncode, b"sync" in result.stderr) == (1, True)


def test_inode_number_changes_only_with_another_clients_replacement(directory, second_directory):
    directory.write_remote("file", b"content")
    inode_number = (directory / "file").stat().st_ino
    directory.write_remote("file", b"content")
    append_bytes(second_directory / "file", b" and more")
    (second_directory / "file").rename(second_directory / "moved")
    assert (directory / "moved").stat().st_ino == inode_number
    directory.write_remote("moved", b"other content")
    assert (directory / "moved").stat().st_ino != inode_number


def test_failed_commits_are_reported_and_kept_for_recovery(cluster, prefix, tmp_path, capfd):
    cluster.run("volume", "create", prefix)
    content, volume = os.urandom(2 * MIB), tmp_path / "mount" / prefix
    with cluster.start_mount(
        tmp_path / "mount", "--cache-dir", tmp_path, "--spool-limit", "2500KiB"
    ):
        descriptor = os.open(volume / "copy", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, content)
        cluster.run("volume", "quota", prefix, "1MiB")
        with expect_errno(errno.EDQUOT):
            os.close(descriptor)
        cluster.run("put", "-", f"/{prefix}/edited", input=b"first version")
        descriptor = os.open(volume / "edited", os.O_WRONLY)
        os.write(descriptor, b"local")
        cluster.run("put", "-", f"/{prefix}/edited", input=b"second")
        assert (volume / "edited").read_bytes() == b"second"
        for operation in os.fsync, os.close:
            with expect_errno(errno.ESTALE):
                operation(descriptor)

        copy, edited = list_recovery_files(tmp_path)
        assert (hash(copy.read_bytes()), edited.read_bytes()) == (hash(content), b"local version")
        assert [stat.S_IMODE(path.stat().st_mode) for path in (copy, copy.parent)] == [
            0o1600,
            0o700,
        ]
        assert str(copy) in capfd.readouterr().err
        with expect_errno(errno.ENOSPC):
            # The kernel would end a request at a page of its source that is not resident.
            (volume / "edited").write_bytes(b"x" * 600_000)
        assert (volume / "edited").read_bytes() == b"second"
        copy.unlink()
        (volume / "edited").write_bytes(bytes(600_000))
        assert os.listdir(volume) == ["edited"]


def test_failed_edit_of_a_large_file_keeps_its_ranges(cluster, prefix, tmp_path):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("file", bytes(3 * MIB))
    with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path, "--spool-limit", "1MiB"):
        descriptor = os.open(directory / "file", os.O_WRONLY)
        os.pwrite(descriptor, b"edit", 2 * MIB)
        directory.run("rm", "file")
        with expect_errno(errno.ESTALE):
            os.close(descriptor)
    content, ranges = list_recovery_files(tmp_path)
    assert ranges.read_text() == f"{2 * MIB} 4\n"
    assert content.read_bytes()[2 * MIB :][:4] == b"edit"
