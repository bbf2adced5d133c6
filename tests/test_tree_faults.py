"""Exit code 0 of a tree command means a complete copy, and `--delete` needs a complete pass."""

import fcntl
import mmap
import os
import re
import signal
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, start_cluster, wait_until
from test_sync import (
    WITHOUT_CAPABILITIES,
    Trees,
    block_walk,
    mount_tmpfs,
    needs_root,
    needs_strace,
    write_tree,
)


@pytest.fixture
def trees(cluster, prefix, tmp_path) -> Trees:
    return Trees(cluster, tmp_path / "source", f"/data/{prefix}", tmp_path / "copy")


@contextmanager
def block_open(path: Path):
    """Yield a function that waits for another open of `path`, which blocks until the body ends."""
    with open(path, "r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: wait_until(
            lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, f"the open of {path}"
        )


def test_unreadable_state_of_a_file_is_no_change(trees):
    write_tree(trees.source, {"directory/file": b"1"})
    argv = [*WITHOUT_CAPABILITIES, BINARY, "sync", "--min-age=1s", trees.source, trees.remote]
    with block_open(trees.source / "directory/file") as wait_for_open:
        process = subprocess.Popen(argv, env=trees.cluster.environment, stderr=subprocess.PIPE)
        wait_for_open()
        (trees.source / "directory").chmod(0)
    assert b"Permission denied" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1


@pytest.mark.parametrize(("old_name", "new_name"), [("z", "y"), ("z/file", "a/file")])
def test_entry_that_is_renamed_during_the_walk_is_stored(trees, old_name, new_name):
    write_tree(trees.source, {"z/file": b"1"})
    with block_walk(trees):
        (trees.source / old_name).rename(trees.source / new_name)
    trees.cluster.run("check", trees.source, trees.remote)


@needs_strace
def test_remote_directory_that_is_renamed_between_two_pages_is_downloaded(trees):
    write_tree(trees.source, {f"m/{index}": b"" for index in range(1100)} | {"z/file": b"1"})
    trees.upload()
    # The walk stalls at its first entry, with one of two pages.
    strace = ["strace", "-f", "-o", os.devnull, "-e", "inject=mkdirat:delay_exit=2s:when=1"]
    argv = [*strace, "--seccomp-bpf", "-etrace=mkdirat", BINARY, "sync", trees.remote, trees.copy]
    with subprocess.Popen(argv, env=trees.cluster.environment) as process:
        wait_until((trees.copy / "m").exists, "the first entry")
        trees.cluster.run("mv", f"{trees.remote_path}/z", f"{trees.remote_path}/a")
    assert process.returncode == 0 and any(trees.copy.glob("[az]/file"))


@needs_root
@pytest.mark.parametrize("fault", ["unreadable record", "other file system", "other directory"])
def test_delete_removes_nothing_without_the_recorded_file_system(trees, tmp_path, fault):
    disk = trees.source / "disk"
    write_tree(trees.source, {"notes": b"", "disk": None})
    write_tree(tmp_path, {"first/file": b"1", "second": None})

    @contextmanager
    def mount_directory(name):
        subprocess.run(["mount", "--bind", tmp_path / name, disk], check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", "--lazy", disk], check=True)

    records = trees.cluster.directory / ".local/state/heronfs/mount-points"
    earlier_records = set(records.glob("*"))
    for _ in range(2):
        with mount_directory("first"):
            trees.upload("--delete")
    if fault == "unreadable record":
        (set(records.glob("*")) - earlier_records).pop().chmod(0)
        exit_code, errors = trees.try_upload("--delete")
    else:
        with mount_tmpfs(disk) if fault == "other file system" else mount_directory("second"):
            trees.upload()
            exit_code, errors = trees.try_upload("--delete")
    assert exit_code == 1 and re.search("cannot read|another file system", errors)
    assert trees.list_files() == ["disk/file", "notes"]


@needs_root
def test_download_reports_names_that_differ_only_in_case(trees, tmp_path):
    image, disk = tmp_path / "image", tmp_path / "disk"
    with image.open("wb") as file:
        file.truncate(8 << 20)
    disk.mkdir()
    subprocess.run(["mkfs.exfat", image], check=True, capture_output=True)
    subprocess.run(["mount", "-t", "exfat-fuse", "-o", "loop", image, disk], check=True)

    def download(name):
        arguments = "sync", "--delete", f"{trees.remote}/{name}", disk / name
        return trees.cluster.run(*arguments, check=False)

    try:
        tree = {"1/T": b"1", "1/t": b"2", "2/A/f": b"1", "2/a/f": b"2", "3/Run/f": b"1"}
        write_tree(trees.source, tree | {"4/File": b"1"})
        trees.upload()
        for path in ["3/Run", "4/File"]:
            assert download(path[0]).returncode == 0
            trees.cluster.run("mv", *(f"{trees.remote_path}/{it}" for it in [path, path.lower()]))
        for name in "1234":
            result = download(name)
            assert result.returncode == 1 and b"name differs" in result.stderr
        assert (disk / "3/run/f").read_bytes() == (disk / "4/file").read_bytes() == b"1"
    finally:
        subprocess.run(["umount", disk], check=True)


@needs_root
@pytest.mark.parametrize("parent", ["/var/tmp", "/dev/shm"])
@pytest.mark.parametrize("has_marker", [True, False])
def test_watch_replaces_a_file_that_changes_through_a_mapping(trees, parent, has_marker):
    """Only the owner of a file can see that it is open."""

    def read_copy():
        return trees.cluster.run("cat", f"{trees.remote_path}/stack", check=False).stdout

    with tempfile.TemporaryDirectory(dir=parent) as source, open(f"{source}/stack", "w+b") as file:
        file.truncate(2)
        os.fchown(file.fileno(), 65534, 65534)
        mapping = mmap.mmap(file.fileno(), 2)
        mapping[:1] = b"1"
        options = "--watch", "--min-age=1s", "--last=done"
        argv = [*WITHOUT_CAPABILITIES, BINARY, "sync", source, trees.remote, *options]
        with subprocess.Popen(argv, env=trees.cluster.environment) as watch:
            try:
                wait_until(lambda: read_copy() == b"1\0", "the partial file")
                mapping[1:] = b"2"
                mapping.close()
                if has_marker:
                    write_tree(Path(source), {"done": b""})
                    wait_until(lambda: "done" in trees.list_files(), "the marker")
                    assert read_copy() == b"12"
                wait_until(lambda: read_copy() == b"12", "the replacement", TIMEOUT_S)
            finally:
                watch.terminate()


def test_marker_that_changes_after_its_listing_waits_for_another_pass(trees):
    write_tree(trees.source, {"1": b"", "manifest": b"1", "next/2": b""})
    (trees.source / "next").rename(staged := trees.source.with_name("next"))
    with block_open(staged / "2") as wait_for_second_pass:
        with block_open(trees.source / "1") as wait_for_first_pass:
            argv = [BINARY, "sync", "--last=manifest", trees.source, trees.remote]
            process = subprocess.Popen(argv, env=trees.cluster.environment)
            wait_for_first_pass()
            staged.rename(trees.source / "next")
        wait_for_second_pass()
        write_tree(trees.source, {"3": b"", "manifest": b"1 3"})
    assert process.wait(TIMEOUT_S) == 0
    assert trees.list_files() == ["1", "3", "manifest", "next/2"]


def test_removal_waits_for_a_young_successor(trees):
    write_tree(trees.source, {"a/movie": b"1", "b/obsolete": b"1", "notes": b""})
    trees.upload()
    (trees.source / "b/obsolete").unlink()
    time.sleep(0.05)
    (trees.source / "a/movie.zst").write_bytes(b"converted")
    (trees.source / "a/movie").unlink()
    trees.upload("--delete", "--min-age=1h")
    assert trees.list_files() == ["a/movie", "notes"]
    trees.upload("--delete")
    assert trees.list_files() == ["a/movie.zst", "notes"]


@pytest.mark.parametrize(("old_name", "new_name"), [("a", "b"), ("a/log", "a/log.1")])
def test_renamed_file_keeps_its_old_copy_while_it_is_open(trees, old_name, new_name):
    write_tree(trees.source, {"a": None, "notes": b""})
    with open(trees.source / "a/log", "wb"):
        trees.upload()
        time.sleep(0.05)
        (trees.source / old_name).rename(trees.source / new_name)
        trees.upload("--delete", "--min-age=1ms")
    assert trees.list_files() == ["a/log", "notes"]


def test_tree_that_is_renamed_onto_a_file_keeps_its_old_copy_until_it_is_stored(trees):
    write_tree(trees.source, {"old/file": b"1", "new": b""})
    trees.upload()
    (trees.source / "new").unlink()
    (trees.source / "old").rename(trees.source / "new")
    (trees.source / "new/file").chmod(0)
    assert trees.try_upload("--delete")[0] == 1
    assert trees.list_files() == ["old/file"]


def test_watch_stores_the_files_that_fit_the_quota(cluster, prefix, tmp_path):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, "1MiB")
    trees = Trees(cluster, tmp_path, f"/{prefix}/run", tmp_path)
    write_tree(tmp_path, {"large": bytes(2 << 20)})
    argv = [BINARY, "sync", "--watch", "--min-age=1s", tmp_path, trees.remote]
    with subprocess.Popen(argv, env=cluster.environment, stderr=subprocess.PIPE) as watch:
        try:
            assert any(b"quota" in line for line in watch.stderr)
            write_tree(tmp_path, {"small": b"1"})
            wait_until(lambda: trees.list_files() == ["small"], "the small file")
        finally:
            watch.terminate()


@needs_root
@pytest.mark.parametrize("option", ["--watch", "--timeout=2m"])
def test_sync_waits_for_the_name_of_its_seed(trees, tmp_path, option):
    write_tree(trees.source, {"file": b"1"})
    write_tree(tmp_path, {"hosts": b"", "nsswitch.conf": b"hosts: files\n"})
    address, port = trees.cluster.environment["HERONFS_SEEDS"].split(",")[0].split(":")
    script = 'for name in hosts nsswitch.conf; do mount --bind $name /etc/$name; done; exec "$@"'
    argv = ["unshare", "--mount", "sh", "-ec", script, "sh", BINARY, "sync", option, "--min-age=0"]
    argv += [trees.source, trees.remote, f"--seed=seed.invalid:{port}"]
    with subprocess.Popen(argv, env=trees.cluster.environment, cwd=tmp_path) as process:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(1)
            (tmp_path / "hosts").write_text(f"{address} seed.invalid\n")
            wait_until(trees.list_files, "the upload")
        finally:
            process.terminate()


def test_check_fails_for_a_file_whose_chunks_are_lost(tmp_path):
    source, directory = tmp_path / "source", tmp_path / "cluster"
    write_tree(source, {"lost": os.urandom(1 << 20)})
    with start_cluster(directory, 3) as cluster:
        cluster.run("sync", source, "heronfs:/data/run")
    chunks = [it for it in directory.glob("peers/*/**/chunks/**/*") if it.is_file()]
    chunks = [it for it in chunks if it.stat().st_size >= 1 << 20]
    assert len(chunks) == 3
    for chunk in chunks:
        chunk.unlink()
    write_tree(source, {"intact": b"1"})
    with start_cluster(directory, 3) as cluster:
        cluster.run("sync", source, "heronfs:/data/run")
        reader = tmp_path / "reader.pem"
        cluster.run("credential", "create", "--role=user", "--name=reader", "--output", reader)
        cluster.run("volume", "grant", "data", "reader", "--access=read")
        arguments = "check", "--credential", reader, source, "heronfs:/data/run"
        result = cluster.run(*arguments, check=False)
    assert result.stdout == b"1 identical files, 0 differences, 1 failed\n"
    assert result.returncode == 4 and b"no live copy" in result.stderr
