"""Striped blobs through each interface. A segment has only 4 MiB here."""

import os
import random
import subprocess
import tempfile
from pathlib import Path

import boto3
import pytest

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, pause_processes, start_cluster, wait_until

MIB = 1 << 20
CONTENT_BYTES = 22 * MIB + 5


@pytest.fixture(scope="module")
def cluster():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), 6, "--chunk-size", "64KiB") as cluster,
    ):
        yield cluster


@pytest.fixture(scope="module")
def volume_directory(cluster):
    with cluster.start_mount(cluster.directory / "mount"):
        yield cluster.directory / "mount" / "data"


def assert_striped_content(cluster, name: str, expected: bytes) -> None:
    assert cluster.get_entry(f"/data/{name}")["stripe_width"] > 1
    assert_content(cluster, name, expected)


def assert_content(cluster, name: str, expected: bytes) -> None:
    assert cluster.run("cat", f"/data/{name}").stdout == expected
    offset, length = 5 * MIB - 3, MIB
    part = cluster.run("cat", f"/data/{name}", "--offset", offset, "--length", length).stdout
    assert part == expected[offset : offset + length]


def test_file_and_pipe_have_the_same_content_and_hash(cluster, volume_directory, tmp_path):
    content = os.urandom(CONTENT_BYTES)
    (tmp_path / "source").write_bytes(content)
    cluster.run("put", tmp_path / "source", "/data/file")
    cluster.run("put", "-", "/data/pipe", input=content)
    for name in ("file", "pipe"):
        # A pipe is striped only if it outruns its upload, which the next test enforces.
        assert_content(cluster, name, content)
        assert (volume_directory / name).read_bytes() == content
        cluster.run("get", f"/data/{name}", tmp_path / name)
        assert (tmp_path / name).read_bytes() == content
    entries = [cluster.get_entry(f"/data/{name}") for name in ("file", "pipe")]
    assert entries[0]["stripe_width"] == 6
    assert entries[0]["blake3"] == entries[1]["blake3"]
    cluster.run("fsck", "/data")


def test_pipe_that_outruns_its_upload_is_striped(cluster):
    def count_chunk_files() -> int:
        return len(list(cluster.directory.glob("peers/*/data/chunks/*.*.*")))

    content, expected_count = os.urandom(CONTENT_BYTES), count_chunk_files() + 6 * 16
    argv = [BINARY, "put", "-", "/data/fast-pipe"]
    with subprocess.Popen(argv, env=cluster.environment, stdin=subprocess.PIPE, bufsize=0) as put:
        # The backlog is bounded by the rate of the link, which these 16 chunks measure.
        put.stdin.write(content[:MIB])
        wait_until(lambda: count_chunk_files() >= expected_count, "the first chunks")
        with pause_processes(cluster.list_peer_process_ids()):
            put.stdin.write(content[MIB:])
    assert put.returncode == 0
    assert_striped_content(cluster, "fast-pipe", content)


@pytest.mark.parametrize("limit_bytes", [0, 200_000])
def test_pipe_is_stored_under_a_file_size_limit(cluster, limit_bytes):
    content = os.urandom(CONTENT_BYTES)
    argv = ["prlimit", f"--fsize={limit_bytes}", BINARY, "put", "-", "/data/limited"]
    subprocess.run(argv, env=cluster.environment, input=content, capture_output=True, check=True)
    assert cluster.run("cat", "/data/limited").stdout == content


def test_draft_is_right_after_changes_to_its_unsent_chunks(cluster, volume_directory):
    content, generator = bytearray(os.urandom(CONTENT_BYTES)), random.Random(1)
    # The backlog is bounded by the rate of the link, which this write measures.
    (volume_directory / "earlier").write_bytes(content[:MIB])
    with (volume_directory / "draft").open("wb", buffering=0) as file:
        file.write(content[:MIB])
        # The upload cannot advance, so the rest waits in the spool.
        with pause_processes(cluster.list_peer_process_ids()):
            file.write(content[MIB:])
            for offset in generator.sample(range(len(content) - 100), 10):
                content[offset : offset + 100] = os.urandom(100)
                os.pwrite(file.fileno(), content[offset : offset + 100], offset)
            del content[-100_000:]
            file.truncate(len(content))
    assert_striped_content(cluster, "draft", content)


def test_edit_of_a_striped_file_reuses_its_blob(cluster, volume_directory, tmp_path):
    content, path = bytearray(os.urandom(CONTENT_BYTES)), volume_directory / "edited"
    (tmp_path / "source").write_bytes(content)
    cluster.run("put", tmp_path / "source", "/data/edited")
    blob_id = cluster.get_entry("/data/edited")["blobs"][0]
    with path.open("r+b", buffering=0) as file:
        for offset in (70_000, 9 * MIB, len(content)):
            content[offset : offset + MIB] = os.urandom(MIB)
            os.pwrite(file.fileno(), content[offset : offset + MIB], offset)
    assert cluster.get_entry("/data/edited")["blobs"][0] == blob_id
    assert_striped_content(cluster, "edited", content)


def test_s3_stripes_an_object_and_each_large_part(cluster):
    content = os.urandom(CONTENT_BYTES)
    with cluster.start_s3() as url:
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)
        s3.put_object(Bucket="data", Key="object", Body=content)
        with tempfile.TemporaryFile() as file:
            file.write(content)
            file.seek(0)
            s3.upload_fileobj(file, "data", "parts")
        for name in ("object", "parts"):
            assert_striped_content(cluster, name, content)
            assert s3.get_object(Bucket="data", Key=name)["Body"].read() == content


@pytest.mark.skipif("HERONFS_0_2_BINARY" not in os.environ, reason="it needs release 0.2.0")
def test_fsck_of_release_0_2_finds_a_lost_chunk_of_a_truncated_file(tmp_path):
    (tmp_path / "source").write_bytes(os.urandom(CONTENT_BYTES))
    with (
        start_cluster(tmp_path / "cluster", 3, "--chunk-size", "64KiB") as cluster,
        cluster.start_mount(tmp_path / "mount"),
    ):
        cluster.run("put", tmp_path / "source", "/data/file")
        os.truncate(tmp_path / "mount/data/file", 15 * MIB)
        for expected_code in 0, 4:
            for path in "/data", "/data/file":
                argv = [os.environ["HERONFS_0_2_BINARY"], "fsck", path]
                assert subprocess.run(argv, env=cluster.environment).returncode == expected_code
            # An unstriped file of that size would not use these chunks.
            for chunk in cluster.directory.glob("peers/*/data/chunks/*.25[6-9].*"):
                chunk.unlink()
