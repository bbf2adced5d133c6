"""Several daemons on one host."""

import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, wait_until


def test_second_mount_on_one_directory_is_refused(cluster, tmp_path, prefix):
    path = tmp_path / "mount/data" / prefix
    with cluster.start_mount(tmp_path / "mount"), open(path, "wb"):
        with cluster.start("mount", tmp_path / "mount") as second_daemon:
            assert second_daemon.wait(30) == 1
        assert path.exists()


def test_second_mount_on_the_covered_working_directory_is_refused(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with cluster.start_mount(tmp_path), cluster.start("mount", ".") as second_daemon:
        assert second_daemon.wait(30) == 1


def test_mount_fails_while_another_program_locks_its_directory(cluster, tmp_path):
    argv = ["flock", tmp_path, "timeout", "--signal=KILL", "60", BINARY, "mount", tmp_path]
    result = subprocess.run(argv, env=cluster.environment, capture_output=True)
    assert (result.returncode, b"flock" in result.stderr) == (1, True)


@pytest.mark.parametrize("cache_name", ["mount", "mount/absent/cache", "link/cache"])
def test_cache_directory_inside_the_mount_point_is_refused(cluster, tmp_path, cache_name):
    (tmp_path / "mount").mkdir()
    (tmp_path / "link").symlink_to("mount")
    argv = ["timeout", "--signal=KILL", "60", BINARY, "mount", "--cache-dir", cache_name, "mount"]
    result = subprocess.run(argv, env=cluster.environment, cwd=tmp_path, capture_output=True)
    assert (result.returncode, b"--cache-dir" in result.stderr) == (2, True)
    assert list((tmp_path / "mount").iterdir()) == []


def test_one_of_several_concurrent_mounts_succeeds(cluster, tmp_path):
    with (
        cluster.start("mount", tmp_path) as first,
        cluster.start("mount", tmp_path) as second,
        cluster.start("mount", tmp_path) as third,
    ):
        daemons = first, second, third
        wait_until(lambda: [it.poll() for it in daemons].count(1) == 2, "two refusals", 30)
        assert (tmp_path / "data").is_dir()
    assert not tmp_path.is_mount()


def test_detached_daemon_leaves_the_mount_of_its_successor(cluster, tmp_path):
    mount_point = tmp_path / "mount"
    with cluster.start_mount(mount_point) as old_daemon:
        holder = subprocess.Popen(["sleep", "600"], cwd=mount_point / "data")
        try:
            subprocess.run(["fusermount3", "-u", "-z", mount_point], check=True)
            with cluster.start_mount(mount_point):
                old_daemon.terminate()
                assert old_daemon.wait(TIMEOUT_S) == 0
                assert (mount_point / "data").is_dir()
        finally:
            holder.kill()
            holder.wait()


@pytest.mark.parametrize("arguments", ["{0}/file {1}/file", "file {1}", "-t {1} {link}/file"])
@pytest.mark.parametrize("writer", ["command", "source", "destination"])
def test_move_to_the_same_path_on_another_mount_keeps_the_file(
    directory, second_directory, tmp_path, arguments, writer
):
    if writer == "command":
        directory.write_remote("file", b"content")
    else:
        ((directory if writer == "source" else second_directory) / "file").write_bytes(b"content")
    (tmp_path / "link").symlink_to(directory.path)
    arguments = arguments.format(directory.path, second_directory, link=tmp_path / "link")
    assert subprocess.run(["mv", *arguments.split()], cwd=directory.path, check=False).returncode
    assert directory.read_remote("file") == b"content"


@pytest.mark.parametrize("is_directory", [False, True])
def test_move_onto_itself_keeps_an_entry_whose_name_resembles_an_option(
    directory, second_directory, is_directory
):
    (Path.mkdir if is_directory else Path.touch)(directory / "-entry")
    argv = ["mv", "--", "-entry", second_directory]
    assert subprocess.run(argv, cwd=directory.path, check=False).returncode
    assert directory.has_remote("-entry")


def test_move_from_the_root_of_a_subdirectory_mount_distinguishes_a_copy(
    cluster, directory, prefix, tmp_path
):
    mount_point = tmp_path / "mount"
    with cluster.start_mount(mount_point, "--subdir", f"/data/{prefix}"):
        (mount_point / "file").write_bytes(b"content")
        assert subprocess.run(["mv", mount_point / "file", directory.path], check=False).returncode
        assert directory.read_remote("file") == b"content"
        (directory / "other").mkdir()
        subprocess.run(["cp", "-p", mount_point / "file", directory / "other"], check=True)
        subprocess.run(["mv", mount_point / "file", directory / "other"], check=True)
    assert not directory.has_remote("file")
    assert directory.read_remote("other/file") == b"content"


def test_move_to_another_mount_replaces_an_equal_file_elsewhere(directory, second_directory):
    (directory / "other").mkdir()
    directory.write_remote("file", b"content")
    subprocess.run(["cp", "-p", directory / "file", directory / "other"], check=True)
    subprocess.run(["mv", directory / "file", second_directory / "other/file"], check=True)
    assert not directory.has_remote("file")
    assert directory.read_remote("other/file") == b"content"


@pytest.mark.xfail(strict=True, reason="the removal of the source is that of any other program")
def test_copy_and_removal_between_mounts_keep_the_file(directory, second_directory):
    directory.write_remote("file", b"content")
    with suppress(OSError):
        shutil.move(directory / "file", second_directory / "file")
    assert directory.has_remote("file")
