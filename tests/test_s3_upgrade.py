"""Objects, uploads and locks that earlier releases have stored.

To write `ARCHIVE_PATH`: HERONFS_BINARY=RELEASED_BINARY python tests/test_s3_upgrade.py
"""

import fcntl
import hashlib
import json
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import REPOSITORY, start_cluster
from write_cluster_archive import PEER_COUNT, build_content, connect_s3, describe_objects

ARCHIVE_PATH = REPOSITORY / "crates/heronfs/tests/fixtures/copy-without-etag.tar.gz"
CONTENT = b"content"
METADATA = {"run": "17", "sha256": hashlib.sha256(CONTENT).hexdigest()}
OBJECT = {"Bucket": "data", "Key": "file"}


@contextmanager
def start_cluster_with_s3(directory, peer_count=3):
    with start_cluster(directory, peer_count) as cluster, connect_s3(cluster) as s3:
        yield cluster, s3


def write_archive(directory):
    with start_cluster_with_s3(directory) as (cluster, s3):
        cluster.run("put", "-", "/data/file", input=CONTENT)
        s3.copy_object(
            **OBJECT, CopySource="data/file", MetadataDirective="REPLACE", Metadata=METADATA
        )
        assert s3.head_object(**OBJECT)["Metadata"].items() >= METADATA.items()
    members = ["--exclude=log", "--exclude=pid", "peers"]
    subprocess.run(["tar", "-czf", ARCHIVE_PATH, "-C", directory, *members], check=True)


def test_copy_without_an_etag_keeps_its_hash_after_the_upgrade(tmp_path):
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", tmp_path], check=True)
    with start_cluster_with_s3(tmp_path) as (_, s3):
        response = s3.get_object(**OBJECT)
        assert response["Body"].read() == CONTENT
        assert response["Metadata"].get("run") == METADATA["run"]
        assert response["Metadata"]["sha256"] == METADATA["sha256"]


@pytest.mark.parametrize("state", ["upgraded", "finalized", "encrypted"])
def test_objects_uploads_and_locks_of_feature_level_2_are_kept(tmp_path, state):
    archive_path = ARCHIVE_PATH.with_name("feature-level-2.tar.gz")
    subprocess.run(["tar", "-xzf", archive_path, "-C", tmp_path], check=True)
    with start_cluster_with_s3(tmp_path, PEER_COUNT) as (cluster, s3):
        if state != "upgraded":
            cluster.run("upgrade", "finalize")
        if state == "encrypted":
            cluster.run("volume", "encrypt", "data")
        with cluster.start_mount(tmp_path / "mount"), open(tmp_path / "mount/data/edited") as file:
            with pytest.raises(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            # This stores the records of these entries again.
            (tmp_path / "mount/data/edited").chmod(0o700)
            (tmp_path / "mount/data/moved").chmod(0o700)
        assert describe_objects(s3) == json.loads((tmp_path / "expected-s3.json").read_text())

        upload = s3.list_multipart_uploads(Bucket="data")["Uploads"][0]
        upload = {"Bucket": "data", "Key": upload["Key"], "UploadId": upload["UploadId"]}
        parts = [{"PartNumber": 1, "ETag": s3.list_parts(**upload)["Parts"][0]["ETag"]}]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        assert cluster.run("cat", "/data/incomplete").stdout == build_content("part 1", 1000)
        s3.delete_object(Bucket="data", Key="kept/")
        assert cluster.get_entry("/data/kept")["type"] == "directory"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
