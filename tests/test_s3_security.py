"""Signatures, checksums, grants and HTTPS. A refused request must store nothing."""

import base64
import hashlib
import os
import subprocess
import zlib
from contextlib import suppress

import boto3
import pytest
from botocore.config import Config

from local_cluster import wait_until
from s3_helpers import BUCKET, expect_error, list_keys, read_object, send_request, sign_headers


def create_client(url, access_key, secret_key):
    return boto3.client(
        "s3", endpoint_url=url, aws_access_key_id=access_key, aws_secret_access_key=secret_key
    )


def encode_crc32(content):
    return base64.b64encode(zlib.crc32(content).to_bytes(4, "big"))


@pytest.fixture
def s3_without_retries(s3_endpoint):
    config = Config(signature_version="s3v4", retries={"total_max_attempts": 1})
    return boto3.client("s3", endpoint_url=s3_endpoint, config=config)


def test_wrong_keys_are_refused(s3, s3_endpoint, prefix):
    for code, keys in [
        ("SignatureDoesNotMatch", (os.environ["AWS_ACCESS_KEY_ID"], "wrong")),
        ("InvalidAccessKeyId", ("unknown", os.environ["AWS_SECRET_ACCESS_KEY"])),
    ]:
        with expect_error(code):
            create_client(s3_endpoint, *keys).put_object(Bucket=BUCKET, Key=prefix, Body=b"a")
    assert send_request("PUT", f"{s3_endpoint}/{BUCKET}/{prefix}", body=b"a")[0] == 403
    assert list_keys(s3, prefix) == []


@pytest.mark.parametrize(
    ("parameter", "byte_count"),
    [
        ("ContentMD5", 16),
        ("ChecksumCRC32", 4),
        ("ChecksumCRC32C", 4),
        ("ChecksumCRC64NVME", 8),
        ("ChecksumSHA1", 20),
        ("ChecksumSHA256", 32),
    ],
)
def test_wrong_checksum_is_refused(s3_without_retries, prefix, parameter, byte_count):
    s3 = s3_without_retries
    options = {"Bucket": BUCKET, "Key": prefix}
    wrong = {"Body": b"content", parameter: base64.b64encode(bytes(byte_count)).decode()}
    with expect_error("BadDigest"):
        s3.put_object(**options, **wrong)
    options["UploadId"] = s3.create_multipart_upload(**options)["UploadId"]
    with expect_error("BadDigest"):
        s3.upload_part(**options, PartNumber=1, **wrong)
    assert list_keys(s3, prefix) == [] and "Parts" not in s3.list_parts(**options)


def test_wrong_payload_hash_is_refused(s3, s3_endpoint, prefix):
    url = f"{s3_endpoint}/{BUCKET}/{prefix}"
    headers = sign_headers("PUT", url, {"X-Amz-Content-SHA256": hashlib.sha256(b"a").hexdigest()})
    for body in [b"b", b""]:
        assert send_request("PUT", url, headers, body)[0] == 400
    assert list_keys(s3, prefix) == []
    assert send_request("PUT", url, headers, b"a")[0] == 200


def test_aws_chunked_body_needs_every_byte_and_its_trailer(s3, s3_endpoint, prefix):
    url = f"{s3_endpoint}/{BUCKET}/{prefix}"
    headers = {
        "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "Content-Encoding": "aws-chunked",
        "X-Amz-Decoded-Content-Length": "5",
        "X-Amz-Trailer": "x-amz-checksum-crc32",
    }
    headers = sign_headers("PUT", url, headers)

    def build_end(content):
        return b"0\r\nx-amz-checksum-crc32:" + encode_crc32(content) + b"\r\n\r\n"

    chunks = b"3\r\nabc\r\n2\r\nde\r\n"
    for code, body in [
        (b"BadDigest", chunks + build_end(b"other")),
        (b"IncompleteBody", chunks + b"0\r\n\r\n"),
        (b"IncompleteBody", chunks),
        (b"IncompleteBody", b"3\r\nabc\r\n" + build_end(b"abc")),
        (b"IncompleteBody", chunks + b"1\r\nf\r\n" + build_end(b"abcdef")),
    ]:
        status, response = send_request("PUT", url, headers, body)
        assert status == 400 and code in response, body
    # The endpoint closes the connection instead of buffering a chunk of 4 GiB.
    with suppress(ConnectionError):
        assert send_request("PUT", url, headers, b"ffffffff\r\n" + bytes(160 << 20))[0] == 400
    assert list_keys(s3, prefix) == []
    assert send_request("PUT", url, headers, chunks + build_end(b"abcde"))[0] == 200
    response = s3.get_object(Bucket=BUCKET, Key=prefix)
    assert response["Body"].read() == b"abcde" and "ContentEncoding" not in response


def test_presigned_url_permits_only_what_was_signed(s3_without_retries, s3_endpoint, prefix):
    s3, parameters = s3_without_retries, {"Bucket": BUCKET, "Key": prefix}
    put_url, get_url = (
        s3.generate_presigned_url(name, parameters) for name in ["put_object", "get_object"]
    )
    assert send_request("PUT", put_url, body=b"a")[0] == 200
    assert send_request("GET", get_url) == (200, b"a")
    assert send_request("DELETE", get_url)[0] == 403
    assert send_request("PUT", put_url, {"x-amz-copy-source": f"{BUCKET}/{prefix}"})[0] == 403
    assert (
        send_request("GET", s3.generate_presigned_url("get_object", parameters, 604801))[0] == 400
    )
    short_url = s3.generate_presigned_url("get_object", parameters, 1)
    wait_until(lambda: send_request("GET", short_url)[0] == 403, "expiry of the URL")

    old_client = boto3.client("s3", endpoint_url=s3_endpoint, config=Config(signature_version="s3"))
    status, response = send_request(
        "GET", old_client.generate_presigned_url("get_object", parameters)
    )
    assert status == 400 and b"AWS4-HMAC-SHA256" in response


def test_each_key_has_the_grants_of_its_credential(s3, cluster, prefix, tmp_path):
    tables = []
    for access in ["write", "read", "none"]:
        name, output = f"{prefix}-{access}", tmp_path / f"{access}.pem"
        cluster.run("credential", "create", "--role", "user", "--name", name, "--output", output)
        cluster.run("volume", "grant", BUCKET, name, "--access", access)
        tables.append(f'[[key]]\naccess-key="{access}"\nsecret-key="s"\ncredential="{access}.pem"')
    (tmp_path / "keys.toml").write_text("\n".join(tables))
    with cluster.start_s3("--keys", tmp_path / "keys.toml") as url:
        writer, reader, ungranted = (
            create_client(url, key, "s") for key in ["write", "read", "none"]
        )
        writer.put_object(Bucket=BUCKET, Key=prefix, Body=b"a")
        for refused in [
            lambda: reader.put_object(Bucket=BUCKET, Key=prefix, Body=b"b"),
            lambda: reader.delete_object(Bucket=BUCKET, Key=prefix),
            lambda: read_object(ungranted, prefix),
            lambda: list_keys(ungranted, prefix),
            lambda: writer.create_bucket(Bucket=prefix),
        ]:
            with expect_error("AccessDenied"):
                refused()
        assert read_object(reader, prefix) == b"a"


def test_key_is_refused_once_its_credential_has_expired(s3, cluster, prefix, tmp_path):
    options = ["--name", prefix, "--output", tmp_path / "user.pem", "--valid-for", "8s"]
    cluster.run("volume", "grant", BUCKET, prefix, "--access", "write")
    cluster.run("credential", "create", "--role", "user", *options)
    with cluster.start_s3("--credential", tmp_path / "user.pem") as url:
        config = Config(retries={"total_max_attempts": 1})
        client = boto3.client("s3", endpoint_url=url, config=config)
        client.put_object(Bucket=BUCKET, Key=prefix, Body=b"first")
        arguments = ["stat", f"/{BUCKET}/{prefix}", "--credential", tmp_path / "user.pem"]
        wait_until(lambda: cluster.run(*arguments, check=False).returncode, "the expiry")
        with expect_error("AccessDenied"):
            client.put_object(Bucket=BUCKET, Key=prefix, Body=b"second")


def test_https_accepts_the_trailing_checksum_that_boto3_sends_by_default(
    s3, cluster, prefix, tmp_path
):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test"
    options = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run([*command.split(), *options], check=True, capture_output=True)
    with cluster.start_s3("--tls-certificate", certificate, "--tls-key", key) as url:
        client = boto3.client("s3", endpoint_url=url, verify=str(certificate))
        requests = []
        client.meta.events.register("before-send", lambda request, **_: requests.append(request))
        for content in [b"", os.urandom(5_000_000)]:
            response = client.put_object(Bucket=BUCKET, Key=prefix, Body=content)
            assert "X-Amz-Trailer" in requests[-1].headers
            assert response["ChecksumCRC32"].encode() == encode_crc32(content)
            assert read_object(client, prefix) == content
