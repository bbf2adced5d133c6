"""The S3 endpoint on a cluster whose upgrade is not finalized."""

import os
import subprocess
import time
from functools import partial

import pytest
from botocore.exceptions import ClientError

import test_s3_mapping
import test_s3_races
import test_s3_requests
import test_s3_undelete
from local_cluster import wait_until
from mount_helpers import create_directory
from s3_helpers import BUCKET, expect_error, list_keys, read_object
from test_s3_upgrade import ARCHIVE_PATH, start_cluster_with_s3

needs_level_2 = partial(pytest.mark.xfail, strict=True, reason="the fix needs feature level 2")


@pytest.fixture(scope="module")
def level_1_cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("cluster")
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", root], check=True)
    with start_cluster_with_s3(root) as (cluster, s3), cluster.start_mount(root / "mount"):
        yield cluster, s3


@pytest.fixture
def cluster(level_1_cluster):
    return level_1_cluster[0]


@pytest.fixture
def s3(level_1_cluster):
    return level_1_cluster[1]


@pytest.fixture
def directory(cluster, prefix):
    return create_directory(cluster, cluster.directory / "mount", prefix)


@needs_level_2(raises=ClientError)
def test_object_replaces_empty_directories(s3, cluster, prefix):
    cluster.run("mkdir", f"/{BUCKET}/{prefix}/empty")
    s3.put_object(Bucket=BUCKET, Key=prefix, Body=b"content")


def test_conditional_requests_on_a_marker_have_one_winner(s3, prefix):
    test_s3_races.test_exactly_one_concurrent_conditional_delete_succeeds(s3, prefix, "/")
    test_s3_races.test_exactly_one_conditional_marker_is_created_for_an_existing_prefix(s3, prefix)


def test_copy_of_a_tree_revives_no_deleted_marker(s3, cluster, prefix):
    for key in ["source/file", "copy/", "copy/file"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{key}")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/copy/")
    cluster.run("cp", "-r", f"/{BUCKET}/{prefix}/source", f"/{BUCKET}/{prefix}/copy")
    assert list_keys(s3, f"{prefix}/copy") == [f"{prefix}/copy/file"]


def test_object_spares_the_directory_of_a_new_file(s3, directory, prefix):
    (directory / "output").mkdir()
    with open(directory / "output" / "result", "wb") as file:
        file.write(b"result")
        with expect_error("KeyConflict"):
            s3.put_object(Bucket=BUCKET, Key=f"{prefix}/output")
    assert read_object(s3, f"{prefix}/output/result") == b"result"


def test_change_of_permissions_keeps_the_date(s3, directory, prefix):
    test_s3_requests.test_change_of_permissions_keeps_the_date_and_a_rename_does_not(
        s3, directory, prefix
    )


def get_listed_date(s3, key):
    return s3.list_objects_v2(Bucket=BUCKET, Prefix=key)["Contents"][0]["LastModified"]


def put_object_and_wait(s3, key, delay_s=0.01):
    """Return its `LastModified`, once that is `delay_s` old."""
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"content")
    date = get_listed_date(s3, key)
    wait_until(lambda: time.time() > date.timestamp() + delay_s, "a later time")
    return date


def test_recursive_change_of_permissions_keeps_the_date(s3, directory, prefix):
    date = put_object_and_wait(s3, f"{prefix}/file")
    subprocess.run(["chmod", "-R", "g+w", directory / "."], check=True)
    assert get_listed_date(s3, f"{prefix}/file") == date


def test_change_of_permissions_keeps_date_conditions_in_the_root(s3, directory, prefix):
    key = f"{prefix}-file"
    put_object_and_wait(s3, key, delay_s=1)
    date = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"]
    (directory / ".." / key).chmod(0o600)
    assert s3.head_object(Bucket=BUCKET, Key=key, IfUnmodifiedSince=date)["LastModified"] == date


@pytest.mark.parametrize("is_time_set_back", [False, True])
def test_change_of_permissions_does_not_hide_a_rename(s3, directory, prefix, is_time_set_back):
    date = put_object_and_wait(s3, f"{prefix}/file")
    (directory / "file").rename(directory / "renamed")
    if is_time_set_back:
        os.utime(directory / ".", (1e9, 1e9))
    (directory / "renamed").chmod(0o600)
    assert get_listed_date(s3, f"{prefix}/renamed") > date


@needs_level_2(raises=pytest.fail.Exception)
def test_change_of_permissions_does_not_hide_the_rename_of_an_overwritten_file(
    s3, directory, prefix
):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"first")
    date = put_object_and_wait(s3, f"{prefix}/file")
    (directory / "file").rename(directory / "renamed")
    os.utime(directory / ".", (1e9, 1e9))
    (directory / "renamed").chmod(0o600)
    if get_listed_date(s3, f"{prefix}/renamed") <= date:
        pytest.fail("`LastModified` precedes the rename")


def change_permissions_and_add_a_sibling(s3, directory, prefix):
    """Return the first `LastModified` of the changed object."""
    date = put_object_and_wait(s3, f"{prefix}/file")
    (directory / "file").chmod(0o600)
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/sibling")
    return date


@needs_level_2(raises=AssertionError)
def test_change_of_permissions_keeps_the_date_beside_a_new_object(s3, directory, prefix):
    date = change_permissions_and_add_a_sibling(s3, directory, prefix)
    assert get_listed_date(s3, f"{prefix}/file") == date


def test_change_of_permissions_keeps_the_time_that_rclone_compares(s3, directory, prefix):
    date = change_permissions_and_add_a_sibling(s3, directory, prefix)
    metadata = s3.head_object(Bucket=BUCKET, Key=f"{prefix}/file")["Metadata"]
    assert float(metadata["mtime"]) == pytest.approx(date.timestamp(), abs=0.002, rel=0)


@needs_level_2(raises=ClientError)
def test_date_of_a_moved_content_does_not_match_its_successor(s3, cluster, prefix):
    test_s3_requests.test_date_of_two_contents_in_one_second_matches_neither(
        s3, cluster, prefix, is_moved=True
    )


@needs_level_2(raises=AssertionError)
def test_deleted_marker_stays_deleted(s3, cluster, prefix):
    test_s3_mapping.test_deleted_marker_is_not_listed_after_mkdir(s3, cluster, prefix)


@needs_level_2(raises=ClientError)
def test_undelete_restores_a_marker_that_was_deleted_before_its_files(s3, cluster, prefix):
    test_s3_undelete.test_undelete_restores_a_directory_marker(s3, cluster, prefix, ["", "file"])


@needs_level_2(raises=AssertionError)
def test_undelete_omits_a_marker_that_was_created_after_its_time(s3, cluster, prefix):
    test_s3_undelete.test_undelete_restores_only_a_marker_that_was_created_before_its_time(
        s3, cluster, prefix, ["file", ""], is_later=True
    )
