"""`mount --subdir`, whose mount point is a directory of one volume."""

import errno
import json
import os

import pytest

from local_cluster import pause_processes, wait_until
from lock_helpers import LockProcess
from mount_helpers import LEASE_BOUND_S, MountedDirectory, expect_errno


@pytest.fixture
def root(cluster, prefix, tmp_path):
    """The mount point of `/data/PREFIX/lab`."""
    remote_path = f"/data/{prefix}/lab"
    cluster.run("put", "-", f"{remote_path}/old/moved/file", input=b"content")
    with cluster.start_mount(tmp_path / "mount", "--subdir", remote_path):
        yield MountedDirectory(cluster, tmp_path / "mount", remote_path)


def test_mount_point_is_an_ordinary_directory(cluster, root):
    (root / "created").write_bytes(b"created")
    (root / "new").mkdir()
    (root / "old/moved/file").rename(root / "file")
    (root / "created").rename(root / "new/created")
    root.path.chmod(0o750)
    assert sorted(os.listdir(root.path)) == ["file", "new", "old"]
    assert (root.read_remote("file"), root.read_remote("new/created")) == (b"content", b"created")
    assert cluster.get_entry(root.remote_path)["mode"] == "0750"
    assert (root / "new/..").stat().st_mode == root.path.stat().st_mode == 0o40750
    assert os.statvfs(root.path).f_files == os.statvfs(root / "new").f_files


def test_names_in_the_mount_point_are_not_cached_like_those_of_volumes(root):
    for content in b"first", b"second":
        assert not (root / "name").exists()
        root.write_remote("name/file", content)
        assert (root / "name/file").read_bytes() == content
        root.run("rm", "name", "-r")


def test_snapshots_of_the_mounted_directory_are_readable(cluster, root):
    cluster.run("snapshot", "create", root.remote_path, "paper")
    (root / "old/moved/file").unlink()
    assert (root / ".snap/paper/old/moved/file").read_bytes() == b"content"
    with expect_errno(errno.EROFS):
        (root / ".snap/paper/file").touch()


def test_mount_follows_its_directory_and_the_moves_within_it(cluster, root, prefix):
    renamed = f"/data/{prefix}/renamed"
    with LockProcess() as process:
        process.run_call("chdir", str(root / "old/moved"))
        cluster.run("mv", root.remote_path, renamed)
        cluster.run("mkdir", root.remote_path)
        cluster.run("mv", f"{renamed}/old/moved", f"{renamed}/moved")
        expected = str(root / "moved")
        wait_until(lambda: process.run_call("getcwd") == expected, "the new path", LEASE_BOUND_S)
    (root / "created").write_bytes(b"created")
    assert cluster.run("cat", f"{renamed}/created").stdout == b"created"


def test_mounted_directory_is_not_found_below_itself(cluster, root, prefix):
    descriptor = os.open(root / "old", os.O_RDONLY)
    try:
        cluster.run("mv", f"{root.remote_path}/old", f"/data/{prefix}/above")
        cluster.run("mv", root.remote_path, f"/data/{prefix}/above/lab")
        with expect_errno(errno.ELOOP):
            os.stat("lab", dir_fd=descriptor)
    finally:
        os.close(descriptor)
    (root / "created").touch()
    assert os.listdir(root.path) == ["created"]


def test_removed_directory_accepts_no_file(cluster, root):
    cluster.run("rm", "-r", root.remote_path)
    cluster.run("mkdir", root.remote_path)
    with pytest.raises(OSError) as failure:
        (root / "file").write_bytes(b"content")
    assert failure.value.errno in (errno.ENOENT, errno.ESTALE)
    assert not root.has_remote("file")


def test_queued_file_has_its_remote_path_and_is_committed_after_an_outage(
    cluster, prefix, tmp_path
):
    remote_path, cache_option = f"/data/{prefix}/lab", f"--cache-dir={tmp_path}"
    cluster.run("mkdir", remote_path)
    options = ["--subdir", remote_path, "--timeout=2s", cache_option]
    with cluster.start_mount(tmp_path / "mount", *options):
        descriptor = os.open(tmp_path / "mount/file", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"content")
        with pause_processes(cluster.list_peer_process_ids()):
            with expect_errno(errno.EIO):
                os.close(descriptor)
            record = json.loads(cluster.run("recovery", "list", "--json", cache_option).stdout)
        assert record["path"] == f"{remote_path}/file"
        wait_until(lambda: cluster.run("cat", record["path"], check=False).stdout, "the commit")
    assert cluster.run("cat", record["path"]).stdout == b"content"


@pytest.mark.parametrize(("name", "exit_code"), [("absent", 3), ("old/moved/file", 7)])
def test_path_that_is_no_directory_is_refused(cluster, root, tmp_path, name, exit_code):
    result = cluster.run("mount", "--subdir", f"{root.remote_path}/{name}", tmp_path, check=False)
    assert (result.returncode, tmp_path.is_mount()) == (exit_code, False)
    assert name in result.stderr.decode()
