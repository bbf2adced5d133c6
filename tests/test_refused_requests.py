"""A refused request has no effect, and a reply changes no later write."""

import json
import time

import pytest
from botocore.exceptions import ClientError

from s3_helpers import BUCKET
from test_sync import OLD_TIME_NS, write_tree


def list_paths(cluster, path):
    lines = cluster.run("ls", "-R", "--json", path).stdout.splitlines()
    return [json.loads(line)["path"] for line in lines]


@pytest.mark.parametrize("condition", [{}, {"IfNoneMatch": "*"}])
def test_object_replaces_empty_directories_only_if_it_is_stored(cluster, s3, prefix, condition):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "retention", prefix, "0s")
    cluster.run("put", "-", f"/{prefix}/filler", input=bytes(100_000))
    cluster.run("volume", "quota", prefix, "100100")
    cluster.run("mkdir", "-p", f"/{prefix}/run/raw/empty")
    expected = list_paths(cluster, f"/{prefix}")
    with pytest.raises(ClientError, match="QuotaExceeded"):
        s3.put_object(Bucket=prefix, Key="run", Body=bytes(5000), **condition)
    assert list_paths(cluster, f"/{prefix}") == expected
    s3.put_object(Bucket=prefix, Key="run", Body=b"1", **condition)
    assert list_paths(cluster, f"/{prefix}") == [f"/{prefix}/filler", f"/{prefix}/run"]


def test_rewrite_with_the_metadata_of_a_read_gets_a_new_time(cluster, s3, prefix, tmp_path):
    write_tree(tmp_path, {"file": b"old"})
    cluster.run("put", "-r", tmp_path, f"/data/{prefix}")
    key = {"Bucket": BUCKET, "Key": f"{prefix}/file"}
    metadata = s3.head_object(**key)["Metadata"]
    assert float(metadata["mtime"]) == pytest.approx(OLD_TIME_NS / 1e9, abs=0.001)
    s3.put_object(Body=b"new", Metadata=metadata, **key)
    cluster.run("sync", f"heronfs:/data/{prefix}", tmp_path)
    assert (tmp_path / "file").read_bytes() == b"new"


def test_recursive_removal_of_a_protected_file_removes_no_other(cluster, prefix, tmp_path):
    volume, delay_s = f"/{prefix}", 5
    cluster.run("volume", "create", prefix)
    cluster.run("put", "-", f"{volume}/raw/run/settings", input=b"1")
    write_tree(tmp_path, {str(index): b"" for index in range(1100)})
    time.sleep(delay_s)
    cluster.run("protect", f"{volume}/raw", f"--after={delay_s}s")
    cluster.run("put", "-r", tmp_path, f"{volume}/raw/run/frames")
    assert cluster.run("rm", "-r", f"{volume}/raw/run", check=False).returncode == 6
    assert len(list_paths(cluster, f"{volume}/raw/run/frames")) == 1100


def test_copy_into_a_parent_replaces_no_file_of_its_source(cluster, prefix, tmp_path):
    write_tree(tmp_path, {"run/file": b"outer", "run/run/file": b"inner"})
    cluster.run("put", "-r", tmp_path, f"/data/{prefix}")
    result = cluster.run("cp", "-r", f"/data/{prefix}/run", f"/data/{prefix}", check=False)
    assert result.returncode == 1 and b"a part of the source" in result.stderr
    for path in ["file", "run/file"]:
        assert cluster.run("cat", f"/data/{prefix}/{path}").stdout == b"outer"
