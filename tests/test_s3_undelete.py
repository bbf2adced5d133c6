"""What `heronfs undelete` restores after an S3 client's deletions."""

import json

import pytest

from s3_helpers import BUCKET, list_keys, read_object


def put_tree_and_delete(s3, prefix, deleted_names):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/", Metadata={"run": "17"})
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"content")
    for name in deleted_names:
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/{name}")


@pytest.mark.parametrize("names", [["file", ""], ["", "file"]], ids=["last", "first"])
def test_undelete_restores_a_directory_marker(s3, cluster, prefix, names):
    put_tree_and_delete(s3, prefix, names)
    cluster.run("undelete", "-r", f"/{BUCKET}/{prefix}")
    assert read_object(s3, f"{prefix}/file") == b"content"
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/")["Metadata"]["run"] == "17"


def test_undelete_omits_a_marker_that_was_deleted_before_its_time(s3, cluster, directory, prefix):
    root = f"/{BUCKET}/{prefix}/tree"
    put_tree_and_delete(s3, f"{prefix}/tree", [""])
    (directory / "tree").chmod(0o700)
    cluster.run("rm", "-r", root)
    record = cluster.run("undelete", "-r", "--dry-run", "--json", root).stdout.splitlines()[0]
    cluster.run("undelete", "-r", root, "--at", json.loads(record)["time"])
    assert list_keys(s3, prefix) == [f"{prefix}/tree/file"]


@pytest.mark.parametrize("is_later", [False, True], ids=["earlier", "later"])
@pytest.mark.parametrize("names", [["file", ""], ["", "file"]], ids=["last", "first"])
def test_undelete_restores_only_a_marker_that_was_created_before_its_time(
    s3, cluster, prefix, names, is_later
):
    root = f"/{BUCKET}/{prefix}"
    for name in ["file", "clock"] if is_later else ["file", "", "clock"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{name}")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/clock")
    record = cluster.run("undelete", "--dry-run", "--json", f"{root}/clock").stdout
    for run in ["1", "2"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/", Metadata={"run": run})
    for name in names:
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/{name}")
    cluster.run("undelete", "-r", root, "--at", json.loads(record)["time"])
    expected_names = ["clock", "file"] if is_later else ["", "clock", "file"]
    assert list_keys(s3, prefix) == [f"{prefix}/{name}" for name in expected_names]


def test_undelete_restores_the_marker_of_a_directory_that_stays(s3, cluster, prefix):
    put_tree_and_delete(s3, prefix, [""])
    cluster.run("undelete", "-r", f"/{BUCKET}/{prefix}")
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/")["Metadata"]["run"] == "17"


@pytest.mark.parametrize("origin", ["mkdir", "mount"])
def test_undelete_restores_the_marker_of_a_directory_that_outlived_it(
    s3, directory, prefix, origin
):
    if origin == "mkdir":
        directory.run("mkdir", "tree")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/tree/", Metadata={"run": "17"})
    if origin == "mount":
        (directory / "tree/file").write_bytes(b"content")
    else:
        directory.write_remote("tree/file", b"content")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/tree/")
    directory.run("rm", "tree", "-r")
    directory.run("undelete", "tree", "-r")
    assert directory.read_remote("tree/file") == b"content"
    assert list_keys(s3, f"{prefix}/tree") == [f"{prefix}/tree/", f"{prefix}/tree/file"]
