"""`get` with several streams, through the cache of a peer. A segment has only 4 MiB here."""

import os
import subprocess
import tempfile
from pathlib import Path

import boto3
import pytest

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, TIMEOUT_S, start_cluster

MIB = 1 << 20
CONTENT = os.urandom(50 * MIB + 5)
# Too short for striping, and aligned neither to a block nor to a stream's range.
PART_BYTES = 4 * MIB - 1001


@pytest.fixture(scope="module")
def cluster():
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_cluster(
            Path(directory), 6, "--chunk-size", "64KiB", HERONFS_CACHE_SIZE="8MiB"
        ) as cluster,
    ):
        with cluster.start_s3() as url:
            upload_parts(url, "parts")
        assert "stripe_width" not in cluster.get_entry("/data/parts")
        yield cluster


def upload_parts(url: str, name: str) -> None:
    keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
    s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)
    upload = {"Bucket": "data", "Key": name}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = []
    for number, offset in enumerate(range(0, len(CONTENT), PART_BYTES), 1):
        reply = s3.upload_part(**upload, PartNumber=number, Body=CONTENT[offset:][:PART_BYTES])
        parts.append({"PartNumber": number, "ETag": reply["ETag"]})
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def assert_content(path: Path, expected: bytes) -> None:
    is_equal = path.read_bytes() == expected
    assert is_equal, f"{path} has wrong bytes"


@pytest.mark.parametrize("options", [(), ("--cache-size", "0")])
def test_multipart_file_is_right_on_tmpfs_and_on_a_disk(cluster, tmp_path, options):
    for path in (cluster.directory / "copy", tmp_path / "copy"):
        cluster.run("get", *options, "/data/parts", path)
        assert_content(path, CONTENT)
        path.unlink()


def test_edited_file_is_right(cluster, tmp_path):
    content = bytearray(CONTENT)
    cluster.run("cp", "/data/parts", "/data/edited")
    with (
        cluster.start_mount(tmp_path / "mount"),
        (tmp_path / "mount/data/edited").open("r+b") as file,
    ):
        for offset in (7, 12 * MIB - 50, len(content) - 50):
            content[offset : offset + 100] = os.urandom(100)
            os.pwrite(file.fileno(), content[offset : offset + 100], offset)
    cluster.run("get", "/data/edited", tmp_path / "copy")
    assert_content(tmp_path / "copy", content)


def test_streams_fit_a_low_limit_of_descriptors(cluster, tmp_path):
    argv = ["prlimit", "--nofile=20", BINARY, "get", "/data/parts", tmp_path / "copy"]
    subprocess.run(argv, env=cluster.environment, check=True, timeout=TIMEOUT_S)
    assert_content(tmp_path / "copy", CONTENT)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount of tmpfs needs root")
def test_full_destination_fails_and_keeps_the_old_file(cluster, tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=30m", "tmpfs", tmp_path], check=True)
    try:
        (tmp_path / "copy").write_bytes(b"old")
        result = cluster.run("get", "/data/parts", tmp_path / "copy", check=False)
        assert result.returncode == 1 and b"No space left on device" in result.stderr
        assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"old"]
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)
