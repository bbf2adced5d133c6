"""Objects that a release of feature level 1 has stored.

To write the archive: HERONFS_BINARY=RELEASED_BINARY python tests/test_s3_upgrade.py
"""

import hashlib
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import boto3

from local_cluster import ACCESS_KEY, REPOSITORY, SECRET_KEY, start_cluster

ARCHIVE_PATH = REPOSITORY / "crates/heronfs/tests/fixtures/copy-without-etag.tar.gz"
CONTENT = b"content"
METADATA = {"run": "17", "sha256": hashlib.sha256(CONTENT).hexdigest()}
OBJECT = {"Bucket": "data", "Key": "file"}


@contextmanager
def start_cluster_with_s3(directory):
    with start_cluster(directory, peer_count=3) as cluster, cluster.start_s3() as url:
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        yield cluster, boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)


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


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
