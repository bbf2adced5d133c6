"""Object and bucket operations through boto3."""

import hashlib
import io
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
from botocore.exceptions import ClientError

from s3_helpers import BUCKET, expect_error, list_keys, read_object

MIB = 1 << 20


@pytest.mark.parametrize("size", [0, 1, 65537, 4 * MIB, 9 * MIB + 1])
def test_object_round_trips_with_its_md5_as_etag(s3, prefix, size):
    content = os.urandom(size)
    etag = s3.put_object(Bucket=BUCKET, Key=prefix, Body=content)["ETag"]
    assert etag == f'"{hashlib.md5(content).hexdigest()}"'
    head = s3.head_object(Bucket=BUCKET, Key=prefix)
    assert (head["ETag"], head["ContentLength"]) == (etag, size)
    assert read_object(s3, prefix) == content


def test_ranges(s3, prefix):
    content = os.urandom(5 * MIB)
    s3.put_object(Bucket=BUCKET, Key=prefix, Body=content)
    assert read_object(s3, prefix, Range="bytes=0-0") == content[:1]
    assert read_object(s3, prefix, Range="bytes=4194300-4194309") == content[4194300:4194310]
    assert read_object(s3, prefix, Range="bytes=5000000-") == content[5000000:]
    assert read_object(s3, prefix, Range="bytes=5000000-9999999") == content[5000000:]
    response = s3.get_object(Bucket=BUCKET, Key=prefix, Range="bytes=-3")
    assert response["ContentRange"] == "bytes 5242877-5242879/5242880"
    assert response["Body"].read() == content[-3:]
    with expect_error("InvalidRange"):
        read_object(s3, prefix, Range=f"bytes={len(content)}-")


def test_conditional_reads(s3, prefix):
    etag = s3.put_object(Bucket=BUCKET, Key=prefix, Body=b"a")["ETag"]
    modified = s3.head_object(Bucket=BUCKET, Key=prefix)["LastModified"]
    earlier = modified - timedelta(seconds=1)
    assert read_object(s3, prefix, IfMatch=etag, IfUnmodifiedSince=earlier) == b"a"
    assert read_object(s3, prefix, IfNoneMatch='"other"', IfModifiedSince=modified) == b"a"
    assert read_object(s3, prefix, IfModifiedSince=earlier, IfUnmodifiedSince=modified) == b"a"
    for code, options in [
        ("PreconditionFailed", {"IfMatch": '"other"'}),
        ("PreconditionFailed", {"IfUnmodifiedSince": earlier}),
        ("304", {"IfNoneMatch": etag}),
        ("304", {"IfModifiedSince": modified}),
    ]:
        with expect_error(code):
            read_object(s3, prefix, **options)


def test_exactly_one_concurrent_conditional_write_succeeds(s3, prefix):
    def race_writers(name, **condition):
        def write_object(index):
            body = f"{name} {index}".encode()
            try:
                return s3.put_object(Bucket=BUCKET, Key=prefix, Body=body, **condition)[
                    "ETag"
                ], body
            except ClientError as error:
                assert error.response["Error"]["Code"] == "PreconditionFailed"

        with ThreadPoolExecutor(8) as pool:
            [(etag, body)] = filter(None, pool.map(write_object, range(8)))
        assert read_object(s3, prefix) == body
        return etag

    race_writers("second", IfMatch=race_writers("first", IfNoneMatch="*"))


def remove_distinct_mtime(response):
    """A copy whose commit takes over 1 s also reports its modification time."""
    if mtime := response["Metadata"].pop("mtime", None):
        assert response["LastModified"].timestamp() - float(mtime) > 1


def test_metadata_is_stored_copied_and_replaced(s3, prefix):
    headers = {"ContentType": "text/csv", "ContentEncoding": "gzip", "Metadata": {"run": "4 b"}}
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/a", Body=b"a", **headers)
    copy = {"Bucket": BUCKET, "Key": f"{prefix}/b", "CopySource": f"{BUCKET}/{prefix}/a"}
    s3.copy_object(**copy)
    response = s3.get_object(Bucket=BUCKET, Key=f"{prefix}/b")
    remove_distinct_mtime(response)
    assert {name: response[name] for name in headers} == headers
    response = s3.get_object(Bucket=BUCKET, Key=f"{prefix}/b", ResponseContentType="text/plain")
    assert response["ContentType"] == "text/plain"

    s3.copy_object(**copy, MetadataDirective="REPLACE", Metadata={"new": "1"})
    response = s3.head_object(Bucket=BUCKET, Key=f"{prefix}/b")
    remove_distinct_mtime(response)
    assert response["Metadata"] == {"new": "1"}
    with expect_error("PreconditionFailed"):
        s3.copy_object(**copy, CopySourceIfMatch='"other"')


def test_bucket_is_created_and_receives_a_copy(s3, prefix):
    with expect_error("NoSuchBucket"):
        s3.list_objects_v2(Bucket=prefix)
    s3.create_bucket(Bucket=prefix)
    s3.head_bucket(Bucket=prefix)
    with expect_error("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket=prefix)
    assert {BUCKET, prefix} <= {bucket["Name"] for bucket in s3.list_buckets()["Buckets"]}

    content = os.urandom(5 * MIB)
    s3.put_object(Bucket=BUCKET, Key=prefix, Body=content, Metadata={"a": "b"})
    s3.copy_object(Bucket=prefix, Key="copy", CopySource=f"{BUCKET}/{prefix}")
    response = s3.get_object(Bucket=prefix, Key="copy")
    assert (response["Metadata"], response["Body"].read()) == ({"a": "b"}, content)


def test_only_an_empty_bucket_is_deleted(s3, prefix):
    for _ in range(2):
        s3.create_bucket(Bucket=prefix)
        s3.put_object(Bucket=prefix, Key="directory/")
        with expect_error("BucketNotEmpty"):
            s3.delete_bucket(Bucket=prefix)
        s3.delete_object(Bucket=prefix, Key="directory/")
        s3.delete_bucket(Bucket=prefix)
        for operation in (s3.list_objects_v2, s3.delete_bucket):
            with expect_error("NoSuchBucket"):
                operation(Bucket=prefix)


def test_deleting_every_object_removes_their_prefixes(s3, prefix):
    keys = [f"{prefix}/{index % 3}/{index}" for index in range(20)] + [f"{prefix}/1/"]
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key)
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/1")
    assert list_keys(s3, prefix) == sorted(keys)
    objects = [{"Key": key} for key in [*keys, f"{prefix}/missing", "a//b"]]
    response = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": objects})
    assert len(response["Deleted"]) == len(keys) + 1
    assert [error["Key"] for error in response["Errors"]] == ["a//b"]
    assert s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix, Delimiter="/")["KeyCount"] == 0
    with expect_error("NoSuchKey"):
        read_object(s3, keys[0])


def test_key_that_cannot_be_a_path_is_refused(s3, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"a")
    for code, key in [
        ("InvalidArgument", f"{prefix}//a"),
        ("InvalidArgument", f"{prefix}/../a"),
        ("InvalidArgument", f"{prefix}/{'a' * 256}"),
        ("InvalidArgument", f"{prefix}/directory/"),
        ("KeyConflict", f"{prefix}/file/a"),
        ("KeyConflict", prefix),
    ]:
        with expect_error(code):
            s3.put_object(Bucket=BUCKET, Key=key, Body=b"a")
    assert list_keys(s3, prefix) == [f"{prefix}/file"]


def test_unsupported_operations_are_not_implemented(s3, prefix):
    with expect_error("NotImplemented"):
        s3.get_bucket_policy(Bucket=BUCKET)
    with expect_error("NotImplemented"):
        s3.put_object(Bucket=BUCKET, Key=prefix, ServerSideEncryption="AES256")


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_match_s3_order_for_any_prefix_delimiter_and_page_size(s3, prefix, operation):
    names = ["a-1", "a.b", "a/", "a/b", "a/c-d/e", "a/c-f", "a0", "b c+%&<", "e\u0301", "\u00e9/x"]
    keys = sorted((f"{prefix}/{name}" for name in names), key=str.encode)
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key)
    for start in ["", "/", "/a", "/a/", "/a/c", "/a0/", "//", "/z"]:
        for delimiter in ["", "/", "-"]:
            expected = set()
            for key in filter(lambda key, start=start: key.startswith(prefix + start), keys):
                index = key.find(delimiter, len(prefix + start)) if delimiter else -1
                expected.add((key, False) if index < 0 else (key[: index + 1], True))
            for page_size in [1, 3, 1000]:
                pages = s3.get_paginator(operation).paginate(
                    Bucket=BUCKET, Prefix=prefix + start, Delimiter=delimiter, MaxKeys=page_size
                )
                actual = []
                for page in pages:
                    objects = [(item["Key"], False) for item in page.get("Contents", [])]
                    prefixes = [(item["Prefix"], True) for item in page.get("CommonPrefixes", [])]
                    assert objects == sorted(objects) and len(objects + prefixes) <= page_size
                    actual += sorted(objects + prefixes)
                assert actual == sorted(expected), (start, delimiter, page_size)


def test_listing_continues_past_one_index_page(s3, cluster, prefix, tmp_path):
    names = sorted(f"{index % 7}-/{index}" for index in range(2100))
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    cluster.run("put", "-r", tmp_path, f"/{BUCKET}/{prefix}")
    assert list_keys(s3, prefix) == [f"{prefix}/{name}" for name in names]
    response = s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix, StartAfter=f"{prefix}/{names[-3]}")
    assert response["KeyCount"] == 2
    response = s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix, Delimiter="-")
    assert response["CommonPrefixes"] == [{"Prefix": f"{prefix}/{index}-"} for index in range(7)]


def test_managed_multipart_upload_copy_and_download(s3, prefix):
    content = os.urandom(20 * MIB)
    s3.upload_fileobj(io.BytesIO(content), BUCKET, f"{prefix}/a")
    parts = [content[offset : offset + 8 * MIB] for offset in range(0, len(content), 8 * MIB)]
    digest = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in parts)).hexdigest()
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/a")["ETag"] == f'"{digest}-3"'
    assert read_object(s3, f"{prefix}/a", PartNumber=2) == parts[1]
    assert (
        read_object(s3, f"{prefix}/a", Range="bytes=8388600-16777300") == content[8388600:16777301]
    )
    s3.copy({"Bucket": BUCKET, "Key": f"{prefix}/a"}, BUCKET, f"{prefix}/b")
    downloaded = io.BytesIO()
    s3.download_fileobj(BUCKET, f"{prefix}/b", downloaded)
    assert downloaded.getvalue() == content


def test_multipart_upload_is_invisible_until_complete(s3, prefix):
    upload = {"Bucket": BUCKET, "Key": prefix}
    aborted_id, upload_id = (s3.create_multipart_upload(**upload)["UploadId"] for _ in range(2))
    pages = s3.get_paginator("list_multipart_uploads").paginate(
        Bucket=BUCKET, Prefix=prefix, MaxUploads=1
    )
    assert [item["UploadId"] for item in pages.search("Uploads")] == [aborted_id, upload_id]
    s3.abort_multipart_upload(**upload, UploadId=aborted_id)
    with expect_error("NoSuchUpload"):
        s3.upload_part(**upload, UploadId=aborted_id, PartNumber=1, Body=b"a")

    upload["UploadId"] = upload_id
    for number, body in [(7, b"c"), (1, b"x"), (1, b"a"), (3, b"b")]:
        s3.upload_part(**upload, PartNumber=number, Body=body)
    pages = s3.get_paginator("list_parts").paginate(**upload, MaxParts=2)
    parts = list(pages.search("Parts[].{PartNumber: PartNumber, ETag: ETag}"))
    assert list_keys(s3, prefix) == []
    with expect_error("InvalidPartOrder"):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[::-1]})
    with expect_error("InvalidPart"):
        wrong_part = parts[0] | {"PartNumber": 3}
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [wrong_part]})
    for _ in range(2):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_object(s3, prefix) == b"abc"


def test_response_after_an_empty_upload_is_parsed(s3, prefix):
    for content in [b"", b"a", b"", b"b"]:
        response = s3.put_object(Bucket=BUCKET, Key=prefix, Body=io.BytesIO(content))
        assert response["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
        assert response["ResponseMetadata"]["RetryAttempts"] == 0
