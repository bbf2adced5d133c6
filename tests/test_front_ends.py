"""A file written through one front end is the same file through the others."""

import io
import os
import subprocess

import pytest

from s3_helpers import BUCKET, read_object

NANOSECONDS = 1_000_000_000


@pytest.mark.parametrize("writer", ["cli", "mount", "s3", "s3-multipart"])
def test_content_and_modification_time_agree(
    cluster, mount, second_mount, s3, prefix, tmp_path, writer
):
    content, key = os.urandom(9_000_000), f"{prefix}/e\u0301 file"
    mounted = mount / BUCKET / key
    if writer == "cli":
        cluster.run("put", "-", f"/{BUCKET}/{key}", input=content)
    elif writer == "mount":
        mounted.parent.mkdir()
        mounted.write_bytes(content)
    elif writer == "s3":
        s3.put_object(Bucket=BUCKET, Key=key, Body=content)
    else:
        s3.upload_fileobj(io.BytesIO(content), BUCKET, key)

    cluster.run("get", f"/{BUCKET}/{key}", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == content
    assert mounted.read_bytes() == content
    assert read_object(s3, key) == content

    # S3 reports the time of the commit, in whole seconds in a header and milliseconds in a listing.
    # The mount that wrote a file keeps its own change time.
    changed_ns = (second_mount / BUCKET / key).stat().st_ctime_ns
    modified_ns = mounted.stat().st_mtime_ns
    assert (tmp_path / "copy").stat().st_mtime_ns == modified_ns
    head = s3.head_object(Bucket=BUCKET, Key=key)
    [listed] = s3.list_objects_v2(Bucket=BUCKET, Prefix=key)["Contents"]
    assert head["LastModified"] == listed["LastModified"].replace(microsecond=0)
    assert round(listed["LastModified"].timestamp() * 1000) == changed_ns // 1_000_000
    if writer.startswith("s3"):
        assert changed_ns == modified_ns
    else:
        assert int(head["Metadata"]["mtime"].replace(".", "")) == modified_ns


def test_rclone_and_the_mount_share_the_modification_time(mount, s3, prefix, tmp_path):
    (tmp_path / "file").write_bytes(b"a")
    os.utime(tmp_path / "file", ns=(0, 1_700_000_000_123_456_789))
    subprocess.run(["rclone", "copy", tmp_path, f"heron:{BUCKET}/{prefix}"], check=True)
    mounted = mount / BUCKET / prefix / "file"
    assert mounted.stat().st_mtime_ns == 1_700_000_000_123_456_789
    os.utime(mounted, ns=(0, 5 * NANOSECONDS))
    assert (
        s3.head_object(Bucket=BUCKET, Key=f"{prefix}/file")["Metadata"]["mtime"] == "05.000000000"
    )
