"""Requests whose check and commit a concurrent request comes between."""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from datetime import timedelta
from threading import Event

import boto3
import pytest
from botocore.exceptions import ClientError

from local_cluster import ACCESS_KEY, SECRET_KEY, pause_processes, read_ready_record, wait_until
from s3_helpers import BUCKET, list_keys, read_object

ROUND_COUNT = 25


def get_status(operation, **arguments):
    try:
        response = operation(Bucket=BUCKET, **arguments)
    except ClientError as error:
        response = error.response
    return response["ResponseMetadata"]["HTTPStatusCode"]


@contextmanager
def start_endpoint(cluster):
    """Yield the process ID of another endpoint, and its client."""
    keys = {"HERONFS_S3_ACCESS_KEY": ACCESS_KEY, "HERONFS_S3_SECRET_KEY": SECRET_KEY}
    with cluster.start("s3", "--json", "--listen", "127.0.0.1:0", **keys) as process:
        yield process.pid, boto3.client("s3", endpoint_url=read_ready_record(process)["url"])


def run_concurrently(*functions):
    with ThreadPoolExecutor(len(functions)) as pool:
        return [future.result() for future in [pool.submit(function) for function in functions]]


@pytest.mark.parametrize(
    ("copier", "change", "has_child"),
    [
        ("s3", "put", False),
        ("s3", "delete", False),
        ("s3", "delete_marker", False),
        ("s3", "delete_marker", True),
        ("cp", "put", False),
    ],
)
def test_copy_onto_its_source_undoes_no_change(s3, cluster, prefix, change, copier, has_child):
    other_keys = [f"{prefix}/file"] if has_child else []
    for key in other_keys:
        s3.put_object(Bucket=BUCKET, Key=key)
    key = f"{prefix}/" if change == "delete_marker" else prefix
    path, is_changed = f"/{BUCKET}/{key}", Event()

    def copy_until_changed():
        while not is_changed.is_set():
            if copier == "cp":
                assert cluster.run("cp", path, path, check=False).returncode in (0, 3, 4)
            else:
                options = {"CopySource": path, "MetadataDirective": "REPLACE"}
                assert get_status(s3.copy_object, Key=key, **options) in (200, 404)

    def change_object():
        try:
            s3.head_object(Bucket=BUCKET, Key=key)
            if change == "put":
                s3.put_object(Bucket=BUCKET, Key=key, Body=b"new")
            else:
                s3.delete_object(Bucket=BUCKET, Key=key)
        finally:
            is_changed.set()

    for _ in range(5 if change == "delete_marker" else ROUND_COUNT):
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"" if change == "delete_marker" else b"old")
        is_changed.clear()
        run_concurrently(*[copy_until_changed] * 3, change_object)
        if change == "put":
            assert read_object(s3, key) == b"new"
        else:
            assert list_keys(s3, prefix) == other_keys


def test_delete_of_a_marker_does_not_remove_a_later_one(s3, cluster, prefix):
    key = f"{prefix}/"
    s3.put_object(Bucket=BUCKET, Key=f"{key}file")
    with start_endpoint(cluster) as (process_id, client), ThreadPoolExecutor() as pool:
        for _ in range(10):
            s3.put_object(Bucket=BUCKET, Key=key)
            deletion, is_deleted = pool.submit(client.delete_object, Bucket=BUCKET, Key=key), False
            # The endpoint runs in short steps, until its delete is visible.
            while not is_deleted:
                has_returned = deletion.done()
                with pause_processes([process_id]):
                    if is_deleted := get_status(s3.head_object, Key=key) == 404:
                        s3.put_object(Bucket=BUCKET, Key=key)
                assert is_deleted or not has_returned
                time.sleep(0.0002)
            deletion.result()
            assert get_status(s3.head_object, Key=key) == 200


def test_old_content_never_has_the_date_of_the_directory_that_replaces_it(s3, cluster, prefix):
    def read_content_and_date(key):
        with suppress(ClientError):
            response = client.get_object(Bucket=BUCKET, Key=key)
            return response["Body"].read(), response["LastModified"]

    def list_content_and_date(key):
        for item in client.list_objects_v2(Bucket=BUCKET, Prefix=key).get("Contents", []):
            return b"old" if item["ETag"] == old_etag else b"new", item["LastModified"]

    for index in range(ROUND_COUNT):
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{index}/next/file", Body=b"new")
        key = f"{prefix}/{index}/current/file"
        old_etag = s3.put_object(Bucket=BUCKET, Key=key, Body=b"old")["ETag"]
    next_second = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"] + timedelta(seconds=1)
    wait_until(lambda: time.time() > next_second.timestamp(), "the next second")

    with start_endpoint(cluster) as (process_id, client), ThreadPoolExecutor(8) as pool:
        for index in range(ROUND_COUNT):
            key, root = f"{prefix}/{index}/current/file", f"/{BUCKET}/{prefix}/{index}"
            readers = [read_content_and_date, list_content_and_date] * 4
            reads = [pool.submit(reader, key) for reader in readers]
            # The other reads are then at different steps.
            wait(reads, return_when=FIRST_COMPLETED)
            with pause_processes([process_id]):
                cluster.run("mv", f"{root}/current", f"{root}/previous")
                cluster.run("mv", f"{root}/next", f"{root}/current")
            for content, date in filter(None, [read.result() for read in reads]):
                assert content == b"new" or date < next_second


@pytest.mark.parametrize("suffix", ["", "/"])
def test_exactly_one_concurrent_conditional_delete_succeeds(s3, prefix, suffix):
    key = f"{prefix}/task{suffix}"
    if suffix:
        s3.put_object(Bucket=BUCKET, Key=f"{key}file")
    for _ in range(3 if suffix else ROUND_COUNT):
        s3.put_object(Bucket=BUCKET, Key=key)
        statuses = run_concurrently(
            *[lambda: get_status(s3.delete_object, Key=key, IfMatch="*")] * 4
        )
        assert sorted(statuses) == [204, 404, 404, 404]


def test_exactly_one_conditional_marker_is_created_for_an_existing_prefix(s3, prefix):
    for index in range(5):
        key = f"{prefix}/{index}/"
        s3.put_object(Bucket=BUCKET, Key=f"{key}file")
        statuses = run_concurrently(
            *[lambda key=key: get_status(s3.put_object, Key=key, IfNoneMatch="*")] * 4
        )
        assert sorted(statuses) == [200, 412, 412, 412]


def test_if_match_holds_while_another_client_stores_the_same_bytes(s3, prefix):
    etag = s3.put_object(Bucket=BUCKET, Key=prefix, Body=b"same")["ETag"]

    def put_repeatedly(**condition):
        arguments = {"Key": prefix, "Body": b"same", **condition}
        return {get_status(s3.put_object, **arguments) for _ in range(ROUND_COUNT)}

    statuses = run_concurrently(
        put_repeatedly, lambda: put_repeatedly(IfMatch=etag), lambda: put_repeatedly(IfMatch="*")
    )
    assert statuses == [{200}] * 3
