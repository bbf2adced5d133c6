"""Objects whose file, directory or name differs from what S3 clients create."""

import base64
import gzip
import hashlib
import os
import zlib
from concurrent.futures import ThreadPoolExecutor, wait
from xml.etree import ElementTree

import boto3
import pytest
from botocore.config import Config

from s3_helpers import BUCKET, expect_error, list_keys, read_object, send_request, sign_headers

CONTENT_HEADERS = {"ContentEncoding": "gzip", "Metadata": {"md5chksum": "hash", "run": "17"}}
MAX_METADATA_BYTES = 8 << 10
BROTLI_STREAM = b"\x0b\x02\x80hello\x03"


def get_content_headers(s3, key, bucket=BUCKET):
    head = s3.head_object(Bucket=bucket, Key=key)
    metadata = {name: value for name, value in head["Metadata"].items() if name != "mtime"}
    return {"ContentEncoding": head.get("ContentEncoding"), "Metadata": metadata}


def test_headers_of_the_content_end_with_an_edit_on_a_mount(s3, cluster, directory, prefix):
    key, edited = f"{prefix}/file", {"ContentEncoding": None, "Metadata": {"run": "17"}}
    source = {"Key": key, "CopySource": f"{BUCKET}/{key}"}
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"before", **CONTENT_HEADERS)
    cluster.run("volume", "create", prefix)
    cluster.run("cp", f"/{BUCKET}/{key}", f"/{prefix}/{key}")
    assert get_content_headers(s3, key, prefix) == CONTENT_HEADERS
    for content in [b"edit", b"more"]:
        assert get_content_headers(s3, key) == CONTENT_HEADERS
        with open(directory / "file", "r+b") as file:
            file.write(content)
        assert get_content_headers(s3, key) == edited
        s3.copy_object(Bucket=prefix, **source)
        assert get_content_headers(s3, key, prefix) == edited
        s3.copy_object(Bucket=BUCKET, **source, MetadataDirective="REPLACE", **CONTENT_HEADERS)


@pytest.mark.parametrize(
    ("encoding", "content"),
    [
        ("deflate", zlib.compress(b"hello", 2)),
        ("br", BROTLI_STREAM),
        pytest.param(
            "custom",
            b"hello",
            marks=pytest.mark.xfail(strict=True, reason="only known encodings can be checked"),
        ),
    ],
    ids=["deflate", "br", "custom"],
)
def test_encoding_is_shown_only_while_the_content_has_it(s3, directory, prefix, encoding, content):
    """After a rewrite, the file has no ETag, like a copy that release 0.1.0 has made."""
    key = f"{prefix}/file"
    s3.put_object(Bucket=BUCKET, Key=key, Body=content, ContentEncoding=encoding)
    edits = [b"plain text", b"", b"3", b"x^2\n", BROTLI_STREAM[:-2], BROTLI_STREAM + b"appended"]
    for new_content, expected in [*((edit, None) for edit in edits), (content, encoding)]:
        (directory / "file").write_bytes(new_content)
        assert get_content_headers(s3, key)["ContentEncoding"] == expected, new_content
        assert read_object(s3, key) == new_content


def test_stored_hash_is_shown_only_while_the_content_has_it(s3, directory, prefix):
    key, digest = f"{prefix}/file", hashlib.md5(b"before").digest()
    metadata = {"md5chksum": base64.b64encode(digest).decode()}
    s3.put_object(Bucket=BUCKET, Key=key, Body=b"before", Metadata=metadata)
    for content, expected in [(b"edited", {}), (b"before", metadata)]:
        (directory / "file").write_bytes(content)
        assert get_content_headers(s3, key)["Metadata"] == expected


def test_copy_to_another_volume_keeps_the_headers_of_an_edited_file(s3, cluster, directory, prefix):
    key, content = f"{prefix}/file", os.urandom(1 << 20)
    s3.put_object(Bucket=BUCKET, Key=key, Body=content)
    with open(directory / "file", "ab") as file:
        file.write(b"edit")
    # With the names of the other headers, the metadata is within 40 bytes of its limit.
    metadata = {"md5": hashlib.md5(content + b"edit").hexdigest(), "long": "x" * 8020}
    s3.copy_object(
        Bucket=BUCKET,
        Key=key,
        CopySource=f"{BUCKET}/{key}",
        MetadataDirective="REPLACE",
        Metadata=metadata,
    )
    (directory / "file").chmod(0o600)
    cluster.run("volume", "create", prefix)
    cluster.run("cp", f"/{BUCKET}/{key}", f"/{prefix}/{key}")
    assert get_content_headers(s3, key, prefix)["Metadata"] == metadata


def test_content_encoding_stays_while_the_content_has_it(s3, directory, prefix):
    key = f"{prefix}/file"
    s3.put_object(Bucket=BUCKET, Key=key, Body=gzip.compress(b"before"), **CONTENT_HEADERS)
    (directory / "file").write_bytes(gzip.compress(b"after"))
    assert get_content_headers(s3, key) == {"ContentEncoding": "gzip", "Metadata": {"run": "17"}}


@pytest.mark.parametrize(("path", "mode"), [("result", "wb"), ("run/result", "xb")])
def test_object_does_not_replace_the_directory_of_a_new_file_on_a_mount(
    s3, cluster, directory, prefix, path, mode
):
    output = directory / "output"
    for name in ["logs", "run"]:
        (output / name).mkdir(parents=True)
    with cluster.start_s3("--timeout", "1s") as url, open(output / path, mode) as file:
        file.write(b"result")
        config = Config(retries={"total_max_attempts": 1})
        client = boto3.client("s3", endpoint_url=url, config=config)
        with expect_error("ServiceUnavailable"):
            client.put_object(Bucket=BUCKET, Key=f"{prefix}/output", Body=b"content")
    assert read_object(s3, f"{prefix}/output/{path}") == b"result"
    assert (output / "logs").is_dir()

    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/output/{path}")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/output", Body=b"content")
    assert output.read_bytes() == b"content"


@pytest.mark.parametrize("condition", [{}, {"IfNoneMatch": "*"}])
@pytest.mark.parametrize("operation", ["put", "copy", "multipart"])
def test_object_replaces_directories_that_contain_nothing(
    s3, cluster, prefix, operation, condition
):
    def write_object(key):
        arguments = {"Bucket": BUCKET, "Key": key}
        if operation == "put":
            s3.put_object(**arguments, Body=b"content", **condition)
        elif operation == "copy":
            s3.copy_object(**arguments, CopySource=f"{BUCKET}/{prefix}/source", **condition)
        else:
            s3.complete_multipart_upload(**upload_parts(s3, key, [b"content"]), **condition)

    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/source", Body=b"content")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/marked/a/")
    for path in ["empty/a/b", "empty/c", "marked/b"]:
        cluster.run("mkdir", f"/{BUCKET}/{prefix}/{path}")
    write_object(f"{prefix}/empty")
    assert read_object(s3, f"{prefix}/empty") == b"content"
    for key in [f"{prefix}/marked", f"{prefix}/marked/a"]:
        with expect_error("KeyConflict"):
            write_object(key)
    assert cluster.run("ls", f"/{BUCKET}/{prefix}/marked").stdout.split() == [b"a", b"b"]


def test_copy_of_a_tree_keeps_the_marker_of_an_existing_directory(s3, cluster, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/source/file")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/copy/", Metadata={"run": "17"})
    cluster.run("cp", "-r", f"/{BUCKET}/{prefix}/source", f"/{BUCKET}/{prefix}/copy")
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/copy/")["Metadata"] == {"run": "17"}


@pytest.mark.parametrize("is_edited", [False, True])
def test_restore_of_a_backup_replaces_only_an_object_that_differs(
    s3, cluster, directory, prefix, tmp_path, is_edited
):
    key, root, backup = f"{prefix}/file", f"/{BUCKET}/{prefix}", tmp_path / "backup"
    s3.complete_multipart_upload(**upload_parts(s3, key, [os.urandom(5 << 20), b"last part"]))
    if is_edited:
        with open(directory / "file", "r+b") as file:
            file.write(b"edit")
    cluster.run("get", "-r", root, backup)
    version = cluster.get_entry(f"{root}/file")["version"]
    cluster.run("put", "-r", backup, root)
    assert cluster.get_entry(f"{root}/file")["version"] == version

    original = (backup / "file").read_bytes()
    for offset in [100_000, len(original) - 1]:
        content = bytearray(original)
        content[offset] ^= 1
        (backup / "file").write_bytes(content)
        cluster.run("put", "-r", backup, root)
        assert read_object(s3, key) == content
        cluster.run("restore", f"{root}/file", "--version", version)


def test_deleted_marker_is_not_listed_after_mkdir(s3, cluster, prefix):
    for key in [f"{prefix}/", f"{prefix}/file"]:
        s3.put_object(Bucket=BUCKET, Key=key)
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/")
    cluster.run("mkdir", "-p", f"/{BUCKET}/{prefix}")
    assert list_keys(s3, prefix) == [f"{prefix}/file"]


def test_copy_of_a_tree_revives_no_deleted_marker(s3, cluster, prefix):
    for key in ["source/file", "copy/", "copy/file"]:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/{key}")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/copy/")
    cluster.run("cp", "-r", f"/{BUCKET}/{prefix}/source", f"/{BUCKET}/{prefix}/copy")
    assert list_keys(s3, f"{prefix}/copy") == [f"{prefix}/copy/file"]


def test_object_does_not_replace_the_directory_of_a_new_file(s3, directory, prefix):
    (directory / "output").mkdir()
    with ThreadPoolExecutor(1) as pool, open(directory / "output" / "result", "wb") as file:
        file.write(b"result")
        request = pool.submit(s3.put_object, Bucket=BUCKET, Key=f"{prefix}/output")
        assert not wait([request], timeout=1).done
    with expect_error("KeyConflict"):
        request.result()
    assert read_object(s3, f"{prefix}/output/result") == b"result"


@pytest.mark.parametrize("deleted_name", ["", "input"])
def test_delete_keeps_the_directory_of_a_new_file_on_a_mount(
    s3, cluster, directory, prefix, deleted_name
):
    if deleted_name:
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/output/input")
    else:
        (directory / "output").mkdir()
    with open(directory / "output" / "result", "wb") as file:
        file.write(b"result")
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/output/{deleted_name}")
    assert read_object(s3, f"{prefix}/output/result") == b"result"


def test_delete_of_a_marker_keeps_a_new_file_on_a_mount(s3, directory, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/output/")
    with open(directory / "output" / "result", "wb") as file:
        file.write(b"result")
        assert list_keys(s3, prefix) == [f"{prefix}/output/"]
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/output/")
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/output/")
        assert list_keys(s3, prefix) == []
    assert read_object(s3, f"{prefix}/output/result") == b"result"


def test_directory_outlives_a_marker_that_did_not_create_it(s3, directory, prefix):
    with open(directory / "result", "wb") as file:
        file.write(b"result")
        s3.put_object(Bucket=BUCKET, Key=f"{prefix}/")
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/")
    assert list_keys(s3, prefix) == [f"{prefix}/result"]


def test_object_reports_the_modification_time_that_a_mount_sets(s3, directory, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file")
    os.utime(directory / "file", (0, 5))
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/file")["Metadata"] == {
        "mtime": "05.000000000"
    }


def test_exclusive_write_replaces_a_link(s3, directory, prefix):
    os.symlink("target", directory / "link")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/link", Body=b"content", IfNoneMatch="*")
    assert read_object(s3, f"{prefix}/link") == b"content"


def upload_parts(s3, key, contents):
    """Return the arguments of the completion."""
    upload = {"Bucket": BUCKET, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = [
        {
            "PartNumber": number,
            "ETag": s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"],
        }
        for number, body in enumerate(contents, 1)
    ]
    return upload | {"MultipartUpload": {"Parts": parts}}


def test_repeated_conditional_completion_succeeds(s3, prefix):
    etag = s3.put_object(Bucket=BUCKET, Key=prefix, Body=b"old")["ETag"]
    completion, rival = (upload_parts(s3, prefix, [content]) for content in [b"new", b"rival"])
    for _ in range(2):
        s3.complete_multipart_upload(**completion, IfMatch=etag)
    with expect_error("PreconditionFailed"):
        s3.complete_multipart_upload(**rival, IfMatch=etag)
    assert read_object(s3, prefix) == b"new"


def test_completion_compares_the_checksum_of_each_part(s3, prefix):
    completion = upload_parts(s3, prefix, [b"content"])
    [part] = completion["MultipartUpload"]["Parts"]
    upload = {name: completion[name] for name in ["Bucket", "Key", "UploadId"]}
    assert s3.list_parts(**upload)["Parts"][0]["ETag"] == part["ETag"]

    def complete_upload(**checksum):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part | checksum]})

    crc32, sha256 = {"ChecksumCRC32": "AAAAAA=="}, {"ChecksumSHA256": "A" * 43 + "="}
    for checksum in [crc32, sha256, crc32 | sha256]:
        with expect_error("InvalidPart"):
            complete_upload(**checksum)
    complete_upload(ChecksumCRC32=base64.b64encode(zlib.crc32(b"content").to_bytes(4)).decode())
    assert read_object(s3, prefix) == b"content"


def test_part_number_never_selects_another_part(s3, prefix):
    s3.complete_multipart_upload(**upload_parts(s3, prefix, [b"first", b"", b"third"]))
    for number, expected in enumerate([b"first", b"", b"third"], 1):
        response = s3.get_object(Bucket=BUCKET, Key=prefix, PartNumber=number)
        assert (response["PartsCount"], response["Body"].read()) == (3, expected)

    # A copy has no list of the empty parts, like an object of an earlier release.
    s3.copy_object(Bucket=BUCKET, Key=f"{prefix}-copy", CopySource=f"{BUCKET}/{prefix}")
    response = s3.get_object(Bucket=BUCKET, Key=f"{prefix}-copy", PartNumber=1)
    assert (response["PartsCount"], response["Body"].read()) == (1, b"firstthird")
    with expect_error("InvalidRange"):
        read_object(s3, f"{prefix}-copy", PartNumber=2)


def test_copy_to_another_volume_keeps_the_parts(s3, cluster, prefix):
    parts = [b"first", b"other", b"", b"last"]
    s3.complete_multipart_upload(**upload_parts(s3, prefix, parts))
    s3.create_bucket(Bucket=prefix)
    cluster.run("cp", f"/{BUCKET}/{prefix}", f"/{prefix}/moved")
    s3.copy_object(Bucket=prefix, Key="copy", CopySource=f"{prefix}/moved")
    for number, expected in enumerate(parts, 1):
        response = s3.get_object(Bucket=prefix, Key="copy", PartNumber=number)
        assert (response["PartsCount"], response["Body"].read()) == (len(parts), expected)


def test_metadata_at_its_limit_survives_a_copy_and_an_undelete(s3, cluster, directory, prefix):
    """The index adds its own keys at a `chmod`, a rename and the delete of a marker."""
    root, content_type = f"/{BUCKET}/{prefix}", "text/csv"
    used_bytes = len(f"content-type{content_type}x-amz-meta-padding")
    metadata = {"padding": "x" * (MAX_METADATA_BYTES - used_bytes)}
    for key in ["old/", "old/file"]:
        s3.put_object(
            Bucket=BUCKET, Key=f"{prefix}/{key}", ContentType=content_type, Metadata=metadata
        )
    (directory / "old/file").chmod(0o600)
    cluster.run("mv", f"{root}/old", f"{root}/source")
    cluster.run("cp", "-r", f"{root}/source", f"{root}/copy")
    for key in ["source/", "source/file"]:
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/{key}")
    cluster.run("undelete", "-r", f"{root}/source")
    for key in ["copy/", "copy/file", "source/", "source/file"]:
        response = s3.head_object(Bucket=BUCKET, Key=f"{prefix}/{key}")
        assert response["Metadata"]["padding"] == metadata["padding"]


def test_keys_pass_through_xml_unchanged(s3, s3_endpoint, prefix):
    def list_xml_keys(method, query, body=b""):
        url = f"{s3_endpoint}/{BUCKET}?{query}"
        headers = {
            "X-Amz-Content-SHA256": hashlib.sha256(body).hexdigest(),
            "Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode(),
        }
        status, document = send_request(method, url, sign_headers(method, url, headers), body)
        assert status == 200, document
        return [key.text for key in ElementTree.fromstring(document).iterfind(".//{*}Key")]

    keys = [f"{prefix}/{name}" for name in ["Icon\r", "R", "R&D"]]
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key, Body=b"<a>\r</a>", ContentType="application/xml")
    assert list_xml_keys("GET", f"prefix={prefix}") == keys
    assert read_object(s3, keys[0]) == b"<a>\r</a>"
    objects = [
        f"<Object><Key>{prefix}/{name}</Key></Object>" for name in ["Icon&#13;", "R<![CDATA[&D]]>"]
    ]
    assert (
        list_xml_keys("POST", "delete=", f"<Delete>{''.join(objects)}</Delete>".encode())
        == keys[::2]
    )
    assert list_keys(s3, prefix) == [keys[1]]
