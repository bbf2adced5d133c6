"""Snapshots and protection through the mount and S3."""

import errno
import fcntl
import os
import re
import subprocess
from contextlib import ExitStack

import pytest

from local_cluster import wait_until
from mount_helpers import expect_errno, list_recovery_files, run_shell
from s3_helpers import BUCKET, expect_error, list_keys, read_object


@pytest.fixture
def snapshot(cluster, directory, prefix):
    """A snapshot with the files `file` and `sub/edited` and a link."""
    (directory / "sub").mkdir()
    (directory / "file").write_bytes(b"frozen")
    (directory / "link").symlink_to("file")
    (directory / "sub/edited").write_bytes(bytes(200_000))
    with open(directory / "sub/edited", "r+b") as file:
        file.write(b"edit")
    cluster.run("snapshot", "create", f"/{BUCKET}/{prefix}", "s")
    return directory / ".snap/s"


def test_snapshot_has_its_own_inodes_that_no_change_reaches(directory, snapshot):
    for name in ["", "file", "sub", "link"]:
        assert (snapshot / name).lstat().st_ino != (directory / name).lstat().st_ino
    with open(snapshot / "file", "rb", buffering=0) as frozen:
        fcntl.flock(frozen, fcntl.LOCK_SH)
        with open(directory / "file", "ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            file.write(b" and appended")
        assert frozen.read() == b"frozen"
    run_shell("rm -r sub && mv file moved && chmod 600 moved", directory.path).check_returncode()
    assert sorted(os.listdir(directory.path)) == ["link", "moved"]
    assert os.listdir(directory / ".snap") == ["s"]
    listed = {entry.name: entry.inode() for entry in os.scandir(snapshot)}
    assert listed == {name: (snapshot / name).lstat().st_ino for name in ["file", "link", "sub"]}
    assert (snapshot / "link").read_bytes() == b"frozen"
    assert (snapshot / "sub/edited").read_bytes() == b"edit" + bytes(199_996)

    run_shell("cp -a .snap/s copy && echo more >> copy/file", directory.path)
    assert directory.read_remote("copy/sub/edited")[:5] == b"edit\0"
    assert directory.read_remote("copy/file") == b"frozenmore\n"
    assert (snapshot / "file").read_bytes() == b"frozen"


def test_snapshot_refuses_each_change_at_once(directory, snapshot):
    changes = [
        lambda: os.open(snapshot / "file", os.O_RDWR),
        lambda: os.open(snapshot / "new", os.O_WRONLY | os.O_CREAT),
        lambda: os.truncate(snapshot / "file", 0),
        lambda: (snapshot / "file").chmod(0o600),
        lambda: (snapshot / "file").unlink(),
        lambda: (snapshot / "new").mkdir(),
        lambda: (snapshot / "file").rename(directory / "moved"),
        lambda: (directory / "file").rename(snapshot / "moved"),
        lambda: (directory / ".snap").rmdir(),
    ]
    for change in changes:
        with expect_errno(errno.EROFS):
            change()
    assert not os.access(snapshot / "file", os.W_OK)
    assert (snapshot / "file").read_bytes() == b"frozen"


def test_mount_sees_the_creation_and_the_deletion_of_a_snapshot_at_once(cluster, directory, prefix):
    remote = f"/{BUCKET}/{prefix}"
    for content in [b"first", b"second"]:
        (directory / "file").write_bytes(content)
        assert not (directory / ".snap").exists()
        cluster.run("snapshot", "create", remote, "s")
        assert (directory / ".snap/s/file").read_bytes() == content
        cluster.run("snapshot", "delete", remote, "s")
        assert not (directory / ".snap/s/file").exists()


def test_working_directory_in_a_snapshot_follows_the_rename_of_its_directory(
    cluster, directory, prefix
):
    (directory / "run/sub").mkdir(parents=True)
    (directory / "run/sub/file").write_bytes(b"frozen")
    cluster.run("snapshot", "create", f"/{BUCKET}/{prefix}/run", "s")
    shell = subprocess.Popen(
        ["sh", "-c", "read line && cat file"],
        cwd=directory / "run/.snap/s/sub",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    cluster.run("mv", f"/{BUCKET}/{prefix}/run", f"/{BUCKET}/{prefix}/moved")
    cluster.run("rm", "-r", f"/{BUCKET}/{prefix}/moved")
    assert shell.communicate(b"\n")[0] == b"frozen"


def test_s3_reads_a_snapshot_and_refuses_to_change_it(s3, prefix, snapshot):
    root = f"{prefix}/.snap/s"
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"later")
    assert list_keys(s3, f"{prefix}/") == [f"{prefix}/file", f"{prefix}/sub/edited"]
    assert list_keys(s3, f"{prefix}/.snap/") == [f"{root}/file", f"{root}/sub/edited"]
    assert read_object(s3, f"{root}/file") == b"frozen"
    with expect_error("AccessDenied"):
        s3.put_object(Bucket=BUCKET, Key=f"{root}/file", Body=b"later")
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket=BUCKET, Key=f"{root}/file")
    s3.copy_object(Bucket=BUCKET, Key=f"{prefix}/file", CopySource=f"{BUCKET}/{root}/file")
    assert read_object(s3, f"{prefix}/file") == b"frozen"

    snapshot.parent.parent.joinpath("link").unlink()
    for key in list_keys(s3, f"{prefix}/"):
        s3.delete_object(Bucket=BUCKET, Key=key)
    assert list_keys(s3, f"{root}/") == [f"{root}/file", f"{root}/sub/edited"]


def test_s3_lists_the_snapshot_of_a_removed_directory(cluster, s3, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/run/file", Body=b"frozen")
    cluster.run("snapshot", "create", f"/{BUCKET}/{prefix}/run", "s")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/run/file")
    assert list_keys(s3, f"{prefix}/run/.snap/s/") == [f"{prefix}/run/.snap/s/file"]
    assert read_object(s3, f"{prefix}/run/.snap/s/file") == b"frozen"


def test_restoration_returns_the_deleted_markers_of_directories_with_objects(cluster, s3, prefix):
    remote, markers = f"/{BUCKET}/{prefix}", [f"{prefix}/", f"{prefix}/run/"]
    for key in *markers, f"{prefix}/run/file":
        s3.put_object(Bucket=BUCKET, Key=key, Metadata={"sample": "7"})
    cluster.run("snapshot", "create", remote, "s")
    for key in markers:
        s3.delete_object(Bucket=BUCKET, Key=key)
    assert cluster.run("snapshot", "diff", remote, "s").stdout == b"modified  run/\n"
    cluster.run("snapshot", "restore", remote, "s")
    assert list_keys(s3, f"{prefix}/") == [*markers, f"{prefix}/run/file"]
    for key in markers:
        assert s3.head_object(Bucket=BUCKET, Key=key)["Metadata"] == {"sample": "7"}
    assert cluster.run("snapshot", "diff", remote, "s").stdout == b""


def test_protected_file_is_refused_through_the_mount_and_s3(cluster, s3, prefix, request, tmp_path):
    remote, key = f"/{BUCKET}/{prefix}/raw", f"{prefix}/raw/movie"
    mount_point, cache_directory = tmp_path / "mount", tmp_path / "cache"
    mount_point.mkdir()
    request.addfinalizer((stack := ExitStack()).close)
    stack.enter_context(cluster.start_mount(mount_point, "--cache-dir", cache_directory))
    raw = mount_point / remote[1:]
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"frames")
    cluster.run("protect", remote, "--after", "1s")
    stack.callback(cluster.run, "unprotect", remote)
    # Nothing is logged meanwhile, so the index does not know the time.
    wait_until(lambda: not os.access(raw / "movie", os.W_OK), "the protection")
    changes = [
        lambda: os.open(raw / "movie", os.O_WRONLY | os.O_APPEND),
        lambda: os.open(raw / "movie", os.O_WRONLY | os.O_TRUNC),
        lambda: os.truncate(raw / "movie", 0),
        lambda: (raw / "movie").chmod(0o600),
        lambda: (raw / "movie").unlink(),
        lambda: (raw / "movie").rename(raw / "moved"),
        lambda: raw.parent.rename(raw.parent.with_suffix(".moved")),
    ]
    for change in changes:
        with expect_errno(errno.EPERM):
            change()
    with expect_error("AccessDenied"):
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"later")
    with expect_error("AccessDenied"):
        s3.create_multipart_upload(Bucket=BUCKET, Key=key)
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket=BUCKET, Key=key)
    (raw / "new").write_bytes(b"new")
    assert (raw / "movie").read_bytes() == b"frames"
    assert list_recovery_files(cache_directory) == []


def test_file_is_protected_only_after_the_last_write_of_a_mount(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("protect", f"/{prefix}", "--after", "10s")
    written, idle = mount / prefix / "written", mount / prefix / "idle"
    wait_until(written.parent.exists, "the volume")
    with open(written, "wb", buffering=0) as file, open(idle, "wb", buffering=0) as idle_file:
        os.fsync(file.fileno())
        os.fsync(idle_file.fileno())
        idle_file.write(b"x")

        def write_and_check_protection() -> bool:
            file.write(b"x")
            return not os.access(idle, os.W_OK)

        wait_until(write_and_check_protection, "the protection of the idle file")
        expected = b"x" * file.tell()
        file.close()
        cluster.run("unprotect", f"/{prefix}")
    assert cluster.run("cat", f"/{prefix}/written").stdout == expected


def test_deletion_of_one_of_two_snapshots_with_one_name_can_be_repeated(cluster, prefix):
    path = f"/data/{prefix}/run"
    for name in path, f"{path}-new":
        cluster.run("mkdir", "-p", name)
        cluster.run("snapshot", "create", name, "daily")
    cluster.run("rm", "-r", path)
    cluster.run("mv", f"{path}-new", path)
    refusal = cluster.run("snapshot", "delete", path, "daily", check=False)
    assert refusal.returncode == 2
    older, younger = re.findall(r"daily~\d+", refusal.stderr.decode())
    results = [cluster.run("snapshot", "delete", path, older, check=False) for _ in range(2)]
    assert [result.returncode for result in results] == [0, 3]
    cluster.run("ls", f"{path}/.snap/{younger}")
