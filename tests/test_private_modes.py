"""No copy, replacement or restoration leaves a file or a directory more open than it was."""

import pytest

from s3_helpers import BUCKET
from test_known_issues import check_equal, expect_failure


def get_mode(directory, name):
    return directory.cluster.get_entry(f"{directory.remote_path}/{name}")["mode"]


def write_private_directory(directory, name):
    directory.write_remote(f"{name}/file", b"secret")
    (directory / name).chmod(0o700)


def test_copy_of_a_tree_opens_no_existing_entry_and_keeps_the_modes_of_new_ones(directory):
    for tree in ("source", "target"):
        directory.write_remote(f"{tree}/inner/file", b"content")
    write_private_directory(directory, "source/new")
    (directory / "source/shared/inner").mkdir(parents=True)
    (directory / "source/shared").chmod(0o775)
    for name, mode in [("target/inner/file", 0o600), ("target/inner", 0o750), ("target", 0o700)]:
        (directory / name).chmod(mode)
    directory.run("cp", "source", f"{directory.remote_path}/target", "-r")
    names = ["", "/inner", "/inner/file", "/new", "/shared"]
    modes = [get_mode(directory, f"target{name}") for name in names]
    assert modes == ["0700", "0750", "0600", "0700", "0775"]


@pytest.mark.parametrize("call", ["PutObject", "CopyObject", "multipart upload"])
def test_object_keeps_the_mode_of_the_private_file_that_it_replaces(directory, s3, prefix, call):
    for name in ("source", "private"):
        directory.write_remote(name, name.encode())
    (directory / "private").chmod(0o600)
    target = {"Bucket": BUCKET, "Key": f"{prefix}/private"}
    if call == "PutObject":
        s3.put_object(**target, Body=b"source")
    elif call == "CopyObject":
        s3.copy_object(**target, CopySource=f"{BUCKET}/{prefix}/source")
    else:
        target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]
        parts = [
            {
                "PartNumber": 1,
                "ETag": s3.upload_part(**target, PartNumber=1, Body=b"source")["ETag"],
            }
        ]
        s3.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
    assert (directory.read_remote("private"), get_mode(directory, "private")) == (b"source", "0600")


def test_private_parent_outlasts_the_deletion_of_its_last_object(directory, s3, prefix):
    write_private_directory(directory, "private")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/private/file")
    assert get_mode(directory, "private") == "0700"


@expect_failure(
    reason="the index does not record the earlier mode of a moved directory by its path"
)
def test_undelete_below_a_moved_private_directory_keeps_it_private(directory):
    write_private_directory(directory, "private")
    directory.run("rm", "private/file")
    directory.run("mv", "private", f"{directory.remote_path}/moved")
    directory.run("undelete", "private/file")
    check_equal(get_mode(directory, "private"), "0700")


def stop_restoration(directory):
    """Restore the snapshot `s` of `tree` up to a changed file that is protected."""
    directory.write_remote("tree/protected/file", b"changed")
    directory.run("protect", "tree/protected", "--after=0s")
    arguments = ("snapshot", "restore", f"{directory.remote_path}/tree", "s")
    assert directory.cluster.run(*arguments, check=False).returncode == 6


@pytest.fixture
def snapshot_directory(directory):
    directory.write_remote("tree/protected/file", b"original")
    for name in ("opened", "removed"):
        write_private_directory(directory, f"tree/{name}")
    directory.cluster.run("snapshot", "create", f"{directory.remote_path}/tree", "s")
    return directory


def test_snapshot_restoration_that_stops_exposes_no_file(snapshot_directory):
    directory = snapshot_directory
    directory.run("rm", "tree/opened/file")
    (directory / "tree/opened").chmod(0o755)
    directory.run("mv", "tree/removed", f"{directory.remote_path}/moved")
    stop_restoration(directory)
    assert [get_mode(directory, f"tree/{name}") for name in ("opened", "removed")] == ["0700"] * 2


def test_snapshot_restoration_that_stops_removes_no_added_file(snapshot_directory):
    snapshot_directory.write_remote("tree/added", b"content")
    stop_restoration(snapshot_directory)
    assert snapshot_directory.read_remote("tree/added") == b"content"


def test_snapshot_restoration_that_stops_leaves_no_later_journal_of_a_database(snapshot_directory):
    for name in ("opened/file-journal", "added-journal"):
        snapshot_directory.write_remote(f"tree/{name}", b"content")
    stop_restoration(snapshot_directory)
    path = f"{snapshot_directory.remote_path}/tree/opened/file-journal"
    assert snapshot_directory.cluster.run("stat", path, check=False).returncode == 3
    assert snapshot_directory.read_remote("tree/added-journal") == b"content"
