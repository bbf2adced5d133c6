"""The AWS CLI, rclone and s3fs with zarr, each with its default settings."""

import os
import subprocess
import time

import numpy
import pytest
import s3fs
import zarr

from local_cluster import TIMEOUT_S, wait_until
from s3_helpers import BUCKET, list_keys, read_object


def run_program(*arguments):
    """Return the standard output and the standard error."""
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    return result.stdout + result.stderr


def read_tree(directory):
    files = filter(lambda path: path.is_file(), directory.rglob("*"))
    return {path.relative_to(directory): path.read_bytes() for path in files}


@pytest.fixture
def tree(tmp_path):
    directory = tmp_path / "source"
    sizes = {"empty": 0, "a b+c&d%.txt": 10, "run/\u00e9/e\u0301": 70_000, "run.dat": 20 << 20}
    for name, size in sizes.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(os.urandom(size))
        os.utime(directory / name, ns=(0, 1_700_000_000_123_456_789))
    return directory


def test_aws_cli_sync(s3, prefix, tree, tmp_path):
    first, second = f"s3://{BUCKET}/{prefix}/first", f"s3://{BUCKET}/{prefix}/second"
    run_program("aws", "s3", "sync", tree, first)
    assert run_program("aws", "s3", "sync", tree, first) == ""
    (tree / "empty").unlink()
    assert "delete" in run_program("aws", "s3", "sync", "--delete", tree, first)
    run_program("aws", "s3", "sync", first, second)
    run_program("aws", "s3", "sync", second, tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(tree)
    run_program("aws", "s3", "rm", "--recursive", f"s3://{BUCKET}/{prefix}")
    assert list_keys(s3, prefix) == []


def test_rclone_sync_and_check(s3, prefix, tree, tmp_path):
    remote = f"heron:{BUCKET}/{prefix}"
    run_program("rclone", "sync", tree, remote)
    assert "nothing to transfer" in run_program("rclone", "sync", "-v", tree, remote)
    output = run_program("rclone", "check", tree, remote)
    assert "0 differences" in output and "could not be checked" not in output

    (tree / "run.dat").write_bytes(os.urandom(20 << 20))
    assert subprocess.run(["rclone", "check", tree, remote], capture_output=True).returncode != 0
    run_program("rclone", "sync", "--s3-upload-cutoff=5M", tree, remote)
    run_program("rclone", "check", tree, remote)
    run_program("rclone", "sync", remote, tmp_path / "copy")
    assert read_tree(tmp_path / "copy") == read_tree(tree)
    run_program("rclone", "purge", remote)
    assert list_keys(s3, prefix) == []


def test_rclone_checks_files_that_have_no_md5(s3_endpoint, cluster, prefix, tree):
    cluster.run("put", "-r", tree, f"/{BUCKET}/{prefix}")
    for options in [[], ["--download"]]:
        run_program("rclone", "check", *options, tree, f"heron:{BUCKET}/{prefix}")


def test_zarr_over_s3fs(s3_endpoint, prefix):
    url, options = f"s3://{BUCKET}/{prefix}", {"storage_options": {"endpoint_url": s3_endpoint}}
    values = numpy.random.default_rng(1).random((400, 400))
    for _ in range(2):
        group = zarr.open_group(url, mode="w", **options)
        group.create_array("plain", data=values, chunks=(50, 50))
        group.create_array("sharded", data=values, chunks=(50, 50), shards=(200, 200))
    group = zarr.open_group(url, mode="r", **options)
    assert sorted(group.array_keys()) == ["plain", "sharded"]
    assert numpy.array_equal(group["plain"][:], values)
    assert numpy.array_equal(group["sharded"][120:260, 30:40], values[120:260, 30:40])


def test_s3fs_file_operations(s3_endpoint, prefix):
    file_system = s3fs.S3FileSystem(endpoint_url=s3_endpoint)
    root, content = f"{BUCKET}/{prefix}", os.urandom(6 << 20)
    file_system.pipe(f"{root}/a/file", content)
    with file_system.open(f"{root}/a/file", "ab") as file:
        file.write(b"tail")
    file_system.mv(f"{root}/a/file", f"{root}/b/file")
    assert file_system.ls(root) == [f"{root}/b"]
    assert file_system.cat(f"{root}/b/file") == content + b"tail"
    file_system.rm(root, recursive=True)
    assert not file_system.exists(root)


def test_sync_tools_notice_every_change_that_keeps_the_size(
    s3, cluster, directory, prefix, tmp_path
):
    changes = ["put", "mount", "s3", "mv", "mv_parent", "restore"]
    root, local = f"/{BUCKET}/{prefix}", tmp_path / "local"

    def put_content(path, content, modified):
        local.write_bytes(content)
        os.utime(local, (modified, modified))
        cluster.run("put", local, f"{root}/{path}")

    def synchronize():
        source = f"{BUCKET}/{prefix}/source"
        run_program("aws", "s3", "sync", f"s3://{source}", f"s3://{BUCKET}/{prefix}/aws")
        run_program("aws", "s3", "sync", "--exact-timestamps", f"s3://{source}", tmp_path / "aws")
        run_program("rclone", "sync", f"heron:{source}", tmp_path / "rclone")
        s3fs.S3FileSystem().get(f"{source}/", f"{tmp_path}/s3fs/", recursive=True)
        copies = [directory / "aws", *(tmp_path / name for name in ["aws", "rclone", "s3fs"])]
        return [{path.parts[0]: data for path, data in read_tree(it).items()} for it in copies]

    for path in ["source/restore/file", "other/file", "replacement"]:
        put_content(path, b"new", 1e9)
    for change in changes:
        put_content(f"source/{change}/file", b"old", 1.1e9)
    assert synchronize() == [dict.fromkeys(changes, b"old")] * 4

    put_content("source/put/file", b"new", 1e9)
    with open(directory / "source/mount/file", "r+b") as file:
        file.write(b"new")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/source/s3/file", Body=b"new")
    cluster.run("mv", f"{root}/replacement", f"{root}/source/mv/file")
    cluster.run("mv", f"{root}/source/mv_parent", f"{root}/previous")
    cluster.run("mv", f"{root}/other", f"{root}/source/mv_parent")
    # This changes the moved directory and its parent again, and replaces the former's metadata.
    for key in ["mv_parent/", "marker/"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/source/{key}")
    cluster.run("restore", f"{root}/source/restore/file")
    assert synchronize() == [dict.fromkeys(changes, b"new")] * 4


@pytest.mark.xfail(strict=True, reason="the AWS CLI downloads only if the local file is newer")
def test_aws_cli_sync_downloads_a_change_that_keeps_the_size(s3, prefix, tmp_path):
    for content in [b"old", b"new"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=content)
        run_program("aws", "s3", "sync", f"s3://{BUCKET}/{prefix}", tmp_path)
    assert (tmp_path / "file").read_bytes() == b"new"


def test_rclone_keeps_a_local_edit_that_is_newer_than_a_restored_object(
    s3, cluster, prefix, tmp_path
):
    root, names = f"/{BUCKET}/{prefix}", ["undelete", "restore", "cp", "mv"]
    for name in ["undelete", "restore", "original"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{name}/file", Body=b"old")
    head = s3.head_object(Bucket=BUCKET, Key=f"{prefix}/original/file")
    assert head["Metadata"] == {}
    edit_time = head["LastModified"].timestamp() + 2
    for name in names:
        (tmp_path / name).mkdir()
        (tmp_path / name / "file").write_bytes(b"edited")
        os.utime(tmp_path / name / "file", (edit_time, edit_time))
    wait_until(lambda: time.time() > edit_time + 1.1, "the second after the edit")
    cluster.run("rm", "-r", f"{root}/undelete")
    cluster.run("undelete", "-r", f"{root}/undelete")
    cluster.run("put", "-", f"{root}/restore/file")
    cluster.run("restore", f"{root}/restore/file")
    cluster.run("cp", "-r", f"{root}/original", f"{root}/cp")
    cluster.run("mv", f"{root}/original", f"{root}/mv")
    run_program("rclone", "copy", "--update", f"heron:{BUCKET}/{prefix}", tmp_path)
    contents = {name: (tmp_path / name / "file").read_bytes() for name in names}
    assert contents == dict.fromkeys(names, b"edited")
    assert "mtime" in s3.get_object(Bucket=BUCKET, Key=f"{prefix}/mv/file")["Metadata"]


@pytest.mark.xfail(strict=True, reason="a restored object is newer than the local file")
def test_aws_cli_sync_uploads_an_edit_that_precedes_an_undelete(s3, cluster, prefix, tmp_path):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"old")
    (tmp_path / "file").write_bytes(b"new")
    edit_time = time.time()
    os.utime(tmp_path / "file", (edit_time, edit_time))
    wait_until(lambda: time.time() > edit_time + 1, "the second after the edit")
    cluster.run("rm", f"/{BUCKET}/{prefix}/file")
    cluster.run("undelete", f"/{BUCKET}/{prefix}/file")
    run_program("aws", "s3", "sync", tmp_path, f"s3://{BUCKET}/{prefix}")
    assert read_object(s3, f"{prefix}/file") == b"new"
