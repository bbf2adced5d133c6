"""The dates that the S3 endpoint reports after a `chmod` through a mount."""

import os
import subprocess
import time

import pytest

from local_cluster import wait_until
from s3_helpers import BUCKET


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


def test_change_of_permissions_does_not_hide_the_rename_of_an_overwritten_file(
    s3, directory, prefix
):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"first")
    date = put_object_and_wait(s3, f"{prefix}/file")
    (directory / "file").rename(directory / "renamed")
    os.utime(directory / ".", (1e9, 1e9))
    (directory / "renamed").chmod(0o600)
    assert get_listed_date(s3, f"{prefix}/renamed") > date


def change_permissions_and_add_a_sibling(s3, directory, prefix):
    """Return the first `LastModified` of the changed object."""
    date = put_object_and_wait(s3, f"{prefix}/file")
    (directory / "file").chmod(0o600)
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/sibling")
    return date


def test_change_of_permissions_keeps_the_date_beside_a_new_object(s3, directory, prefix):
    date = change_permissions_and_add_a_sibling(s3, directory, prefix)
    assert get_listed_date(s3, f"{prefix}/file") == date


def test_change_of_permissions_keeps_the_time_that_rclone_compares(s3, directory, prefix):
    date = change_permissions_and_add_a_sibling(s3, directory, prefix)
    metadata = s3.head_object(Bucket=BUCKET, Key=f"{prefix}/file")["Metadata"]
    assert float(metadata["mtime"]) == pytest.approx(date.timestamp(), abs=0.002, rel=0)
