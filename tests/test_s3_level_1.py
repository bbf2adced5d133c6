"""The S3 endpoint on a cluster whose upgrade is not finalized."""

import subprocess
from functools import partial

import pytest
from botocore.exceptions import ClientError

import test_s3_mapping
import test_s3_races
import test_s3_requests
from mount_helpers import create_directory
from s3_helpers import BUCKET, list_keys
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


def test_object_replaces_empty_directories(s3, cluster, prefix):
    test_s3_mapping.test_object_replaces_directories_that_contain_nothing(
        s3, cluster, prefix, "put", {}
    )


def test_conditional_requests_on_a_marker_have_one_winner(s3, prefix):
    test_s3_races.test_exactly_one_concurrent_conditional_delete_succeeds(s3, prefix, "/")
    test_s3_races.test_exactly_one_conditional_marker_is_created_for_an_existing_prefix(s3, prefix)


def test_copy_of_a_tree_revives_no_deleted_marker(s3, cluster, prefix):
    for key in ["source/file", "copy/", "copy/file"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{key}")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/copy/")
    cluster.run("cp", "-r", f"/{BUCKET}/{prefix}/source", f"/{BUCKET}/{prefix}/copy")
    assert list_keys(s3, f"{prefix}/copy") == [f"{prefix}/copy/file"]


@needs_level_2(raises=OSError)
def test_object_spares_the_directory_of_a_new_file(s3, directory, prefix):
    (directory / "output").mkdir()
    with open(directory / "output" / "result", "wb") as file:
        file.write(b"result")
        test_s3_races.get_status(s3.put_object, Key=f"{prefix}/output")


@needs_level_2(raises=AssertionError)
def test_change_of_permissions_keeps_the_date(s3, directory, prefix):
    test_s3_requests.test_change_of_permissions_keeps_the_date_and_a_rename_does_not(
        s3, directory, prefix
    )


@needs_level_2(raises=ClientError)
def test_date_of_a_moved_content_does_not_match_its_successor(s3, cluster, prefix):
    test_s3_requests.test_date_of_two_contents_in_one_second_matches_neither(
        s3, cluster, prefix, is_moved=True
    )


@needs_level_2(raises=AssertionError)
def test_deleted_marker_stays_deleted(s3, cluster, prefix):
    test_s3_mapping.test_deleted_marker_is_not_listed_after_mkdir(s3, cluster, prefix)
