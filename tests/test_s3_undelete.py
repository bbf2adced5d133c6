"""What `heronfs undelete` restores after an S3 client's deletions."""

import pytest
from botocore.exceptions import ClientError

from s3_helpers import BUCKET, read_object

MARKER_XFAIL = pytest.mark.xfail(
    strict=True, raises=ClientError, reason="the attributes of a directory have no versions"
)


@pytest.mark.parametrize(
    "names", [["file", ""], pytest.param(["", "file"], marks=MARKER_XFAIL)], ids=["last", "first"]
)
def test_undelete_restores_a_directory_marker(s3, cluster, prefix, names):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/", Metadata={"run": "17"})
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"content")
    for name in names:
        s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/{name}")
    cluster.run("undelete", "-r", f"/{BUCKET}/{prefix}")
    assert read_object(s3, f"{prefix}/file") == b"content"
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/")["Metadata"]["run"] == "17"
