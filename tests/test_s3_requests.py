"""Copy sources, conditions, header syntax, and requests that must be refused, not ignored."""

import hashlib
import itertools
import os
import time
from datetime import UTC, datetime, timedelta

import boto3
import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

from local_cluster import ACCESS_KEY, SECRET_KEY, start_cluster, wait_until
from s3_helpers import BUCKET, expect_error, read_object, send_request, sign_headers


def send_signed_request(method, url, headers, body=b""):
    headers = sign_headers(method, url, headers | {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
    return send_request(method, url, {name: text.encode() for name, text in headers.items()}, body)


def presign_url(method, url):
    request = AWSRequest(method, url)
    S3SigV4QueryAuth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    return request.url


def test_plus_in_a_copy_source_is_a_space(s3, s3_endpoint, prefix):
    for name in ["a b", "a+b", "é"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{name}", Body=name.encode())
    url = f"{s3_endpoint}/{BUCKET}/{prefix}/copy"
    upload_id = s3.create_multipart_upload(Bucket=BUCKET, Key=f"{prefix}/copy")["UploadId"]
    for encoded, name in [("a+b", "a b"), ("a%20b", "a b"), ("a%2Bb", "a+b"), ("é", "é")]:
        for query in ["", f"?partNumber=1&uploadId={upload_id}"]:
            headers = {"x-amz-copy-source": f"/{BUCKET}%2F{prefix}/{encoded}"}
            response = send_signed_request("PUT", url + query, headers)[1].decode()
            assert hashlib.md5(name.encode()).hexdigest() in response


def test_copy_works_in_volumes_whose_names_aws_would_refuse(s3, cluster):
    source = {"Bucket": BUCKET, "Key": "copy-source"}
    s3.put_object(**source, Body=b"content")
    for volume in ["em", "Raw_Data"]:
        cluster.run("volume", "create", volume)
        for key in ["a", "b"]:
            s3.copy_object(Bucket=volume, Key=key, CopySource=source)
            source = {"Bucket": volume, "Key": key}
    assert s3.get_object(**source)["Body"].read() == b"content"
    with expect_error("InvalidRequest"):
        s3.copy_object(**source, CopySource=source)


def test_copy_outlasts_the_read_timeout_and_reports_a_late_error(s3_endpoint, tmp_path):
    content = os.urandom(4 << 20)
    with (
        start_cluster(tmp_path, 3, HERONFS_BANDWIDTH_LIMIT="1MB") as cluster,
        cluster.start_s3("--no-share") as url,
    ):
        cluster.run("volume", "create", "archive")
        cluster.run("put", "-", f"/{BUCKET}/large", input=content)
        config = Config(read_timeout=2.5, retries={"total_max_attempts": 1})
        s3 = boto3.client("s3", endpoint_url=url, config=config)
        copy = s3.copy_object(Bucket="archive", Key="large", CopySource=f"{BUCKET}/large")
        assert copy["ResponseMetadata"]["HTTPHeaders"]["transfer-encoding"] == "chunked"
        assert copy["CopyObjectResult"]["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
        with expect_error("PreconditionFailed"):
            s3.copy_object(
                Bucket="archive", Key="large", CopySource=f"{BUCKET}/large", IfNoneMatch="*"
            )


@pytest.mark.parametrize("change", ["restore", "put", "replace", "rename", "rename_parent"])
def test_date_conditions_notice_a_change_to_older_content(s3, cluster, prefix, tmp_path, change):
    root, key, local = f"/{BUCKET}/{prefix}", f"{prefix}/current/page", tmp_path / "page"
    local.write_bytes(b"old")
    os.utime(local, (1e9, 1e9))
    for directory in ["current", "other"]:
        cluster.run("put", local, f"{root}/{directory}/page")
    time.sleep(1 - time.time() % 1)
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"new")
    date = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"]
    time.sleep(1 - time.time() % 1)
    path = f"/{BUCKET}/{key}"
    for command in {
        "restore": [("restore", path)],
        "put": [("put", local, path)],
        "replace": [("mv", f"{root}/other/page", path)],
        "rename": [("mv", path, f"{root}/previous"), ("mv", f"{root}/other/page", path)],
        "rename_parent": [
            ("mv", f"{root}/current", f"{root}/previous"),
            ("mv", f"{root}/other", f"{root}/current"),
        ],
    }[change]:
        cluster.run(*command)

    assert read_object(s3, key, IfModifiedSince=date) == b"old"
    with expect_error("PreconditionFailed"):
        read_object(s3, key, IfUnmodifiedSince=date)
    new_date = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"]
    assert new_date > date
    assert read_object(s3, key, IfUnmodifiedSince=new_date) == b"old"
    date = datetime.now(UTC) + timedelta(seconds=1)
    assert read_object(s3, key, IfUnmodifiedSince=date) == b"old"
    with expect_error("304"):
        read_object(s3, key, IfModifiedSince=date)


@pytest.mark.parametrize("change", ["replace", "expire", "rename", "rename_parent", "recreate"])
def test_date_shared_by_two_contents_never_gives_not_modified(s3, cluster, prefix, change):
    def put_content(key: str, content: bytes) -> None:
        s3.put_object(Bucket=prefix, Key=key, Body=content, Metadata={"mtime": "1000000000"})

    cluster.run("volume", "create", prefix)
    if change == "expire":
        cluster.run("volume", "retention", prefix, "0s")
    put_content("current/page", b"first")
    put_content("other/page", b"second")
    current, other, previous = (f"/{prefix}/{name}" for name in ["current", "other", "previous"])
    if change == "rename":
        cluster.run("mv", f"{current}/page", previous)
        cluster.run("mv", f"{other}/page", f"{current}/page")
    elif change == "rename_parent":
        cluster.run("mv", current, previous)
        cluster.run("mv", other, current)
    else:
        if change == "recreate":
            cluster.run("mv", current, previous)
        put_content("current/page", b"second")
    if change == "expire":
        wait_until(
            lambda: (
                len(cluster.run("versions", "--json", f"{current}/page").stdout.splitlines()) == 1
            ),
            "the first version expires",
        )

    request, date = {"Bucket": prefix, "Key": "current/page"}, datetime.fromtimestamp(1e9, UTC)
    assert s3.get_object(**request, IfModifiedSince=date)["Body"].read() == b"second"
    with expect_error("PreconditionFailed"):
        s3.get_object(**request, IfUnmodifiedSince=date)


@pytest.mark.parametrize("is_moved", [False, True])
def test_date_of_two_contents_in_one_second_matches_neither(s3, cluster, prefix, is_moved):
    for index in itertools.count():
        key = f"{prefix}/{index}"
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"first")
        date = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"]
        if is_moved:
            cluster.run("mv", f"/{BUCKET}/{key}", f"/{BUCKET}/{key}.moved")
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"other")
        if s3.head_object(Bucket=BUCKET, Key=key)["LastModified"] == date:
            break
    assert read_object(s3, key, IfModifiedSince=date) == b"other"
    with expect_error("PreconditionFailed"):
        read_object(s3, key, IfUnmodifiedSince=date)


def test_change_of_permissions_keeps_the_date_and_a_rename_does_not(s3, directory, prefix):
    def get_date():
        return s3.list_objects_v2(Bucket=BUCKET, Prefix=prefix)["Contents"][0]["LastModified"]

    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"content")
    date = get_date()
    wait_until(lambda: time.time() > date.timestamp() + 0.1, "a later time")
    (directory / "file").chmod(0o600)
    os.utime(directory / "file", (1e9, 1e9))
    assert get_date() == date
    (directory / "file").rename(directory / "renamed")
    assert get_date() > date


def test_date_of_an_unchanged_object_gives_not_modified_beside_a_new_object(s3, prefix):
    key = f"{prefix}/directory/page"
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"content")
    date = s3.head_object(Bucket=BUCKET, Key=key)["LastModified"]
    wait_until(lambda: time.time() >= date.timestamp() + 1, "the next second")
    s3.put_object(Bucket=BUCKET, Key=f"{key}2", Body=b"")
    assert read_object(s3, key, IfUnmodifiedSince=date) == b"content"
    with expect_error("304"):
        read_object(s3, key, IfModifiedSince=date)


def test_read_headers_follow_rfc_9110(s3, s3_endpoint, prefix):
    etag = s3.put_object(Bucket=BUCKET, Key=prefix, Body=b"0123456789")["ETag"]
    for expected_status, name, value in [
        (200, "If-Match", f'"x", {etag}'),
        (200, "If-Match", etag.strip('"')),
        (412, "If-Match", f"W/{etag}"),
        (412, "If-Match", "not an ETag"),
        (304, "If-None-Match", f'"x", W/{etag}'),
        (200, "If-None-Match", '"x", "y"'),
        (200, "If-Modified-Since", "0"),
        (412, "If-Unmodified-Since", "Sunday, 06-Nov-94 08:49:37 GMT"),
        (200, "Range", "bytes=0-1,4-5"),
        (200, "Range", "bytes=5-4"),
    ]:
        status, body = send_signed_request("GET", f"{s3_endpoint}/{BUCKET}/{prefix}", {name: value})
        assert (status, body == b"0123456789") == (expected_status, expected_status == 200), value


def test_stored_headers_are_arbitrary_text(s3, s3_endpoint, prefix):
    headers = {"expires": "0", "content-disposition": 'attachment; filename="é.txt"'}
    assert send_signed_request("PUT", f"{s3_endpoint}/{BUCKET}/{prefix}", headers, b"a")[0] == 200
    stored = s3.head_object(Bucket=BUCKET, Key=prefix)["ResponseMetadata"]["HTTPHeaders"]
    assert {name: stored[name].encode("latin-1").decode() for name in headers} == headers
    head = s3.head_object(Bucket=BUCKET, Key=prefix, ResponseContentDisposition="inline")
    assert head["ContentDisposition"] == "inline"


def test_unsupported_request_is_refused_and_changes_nothing(s3, s3_endpoint, prefix):
    target = {"Bucket": BUCKET, "Key": prefix}
    s3.put_object(**target, Body=b"content")
    url, source = f"{s3_endpoint}/{BUCKET}/{prefix}", {"x-amz-copy-source": f"{BUCKET}/other"}
    for method, query, headers in [
        ("PUT", "?renameObject=", {"x-amz-rename-source": "other"}),
        ("PUT", "?encryption=", {}),
        ("PUT", "?partNumber=1", {}),
        ("GET", "?annotation=", {}),
        ("DELETE", "?annotation=", {}),
        ("PUT", "", {"Content-Range": "bytes 0-0/7"}),
        ("PUT", "", {"If-Unmodified-Since": "Sun, 06 Nov 1994 08:49:37 GMT"}),
        ("PUT", "", {"x-amz-acl": "public-read"}),
        ("PUT", "", {"x-amz-object-lock-legal-hold": "ON"}),
        ("PUT", "", {"x-amz-future-feature": "1"}),
        ("PUT", "", source | {"x-amz-copy-source-range": "bytes=0-1"}),
        ("DELETE", "", {"If-None-Match": "*"}),
        ("DELETE", "", {"x-amz-if-match-size": "1"}),
        ("DELETE", "", {"x-amz-expected-bucket-owner": "111122223333"}),
    ]:
        assert send_signed_request(method, url + query, headers)[0] == 501, (query, headers)
    assert read_object(s3, prefix) == b"content"
    with expect_error("NotImplemented"):
        s3.create_bucket(Bucket=prefix, ObjectLockEnabledForBucket=True)
    with expect_error("404"):
        s3.head_bucket(Bucket=prefix)
    s3.create_bucket(Bucket=prefix, ObjectLockEnabledForBucket=False, ACL="private")


def test_error_reaches_a_client_that_is_still_sending_its_body(s3_endpoint):
    status, body = send_signed_request("PUT", f"{s3_endpoint}/missing/key", {}, bytes(64 << 20))
    assert status == 404 and b"NoSuchBucket" in body


def test_parameters_of_a_presigned_url_act_as_headers(s3, s3_endpoint, prefix):
    for expected_status, query in [
        (501, "x-amz-server-side-encryption=AES256"),
        (400, "x-amz-checksum-crc32=AAAAAQ%3D%3D"),
        (400, f"X-Amz-Content-Sha256={hashlib.sha256(b'b').hexdigest()}"),
        (200, f"X-Amz-Content-Sha256={hashlib.sha256(b'a').hexdigest()}"),
        (200, "X-Amz-Content-Sha256=UNSIGNED-PAYLOAD"),
        (200, "x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-meta-run=17&x-id=PutObject"),
    ]:
        url = presign_url("PUT", f"{s3_endpoint}/{BUCKET}/{prefix}?{query}")
        assert send_request("PUT", url, body=b"a")[0] == expected_status
    assert s3.head_object(Bucket=BUCKET, Key=prefix)["Metadata"] == {"run": "17"}


def test_declared_checksum_of_a_delete_and_size_of_an_upload_are_checked(s3, s3_endpoint, prefix):
    upload = {"Bucket": BUCKET, "Key": prefix}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"abc")["ETag"]
    upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    with expect_error("InvalidArgument"):
        s3.complete_multipart_upload(**upload, MpuObjectSize=4)
    s3.complete_multipart_upload(**upload, MpuObjectSize=3)

    body = f"<Delete><Object><Key>{prefix}</Key></Object></Delete>".encode()
    headers = {"Content-MD5": "1B2M2Y8AsgTpgAmY7PhCfg=="}
    response = send_signed_request("POST", f"{s3_endpoint}/{BUCKET}?delete=", headers, body)[1]
    assert b"BadDigest" in response
    assert read_object(s3, prefix) == b"abc"


def test_listings_have_an_owner_and_buckets_have_pages(s3, prefix):
    names = [f"{prefix}-{index}" for index in range(3)]
    for name in names:
        s3.create_bucket(Bucket=name)
    pages = list(s3.get_paginator("list_buckets").paginate(Prefix=prefix, MaxBuckets=2))
    assert [[item["Name"] for item in page["Buckets"]] for page in pages] == [names[:2], names[2:]]
    s3.put_object(Bucket=names[0], Key="a")
    owners = [
        s3.list_objects(Bucket=names[0])["Contents"][0]["Owner"],
        s3.list_objects_v2(Bucket=names[0], FetchOwner=True)["Contents"][0]["Owner"],
    ]
    assert owners == [pages[0]["Owner"]] * 2
