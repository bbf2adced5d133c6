"""Expected failures for known issues. Only `pytest.fail` is expected, so a failed setup fails."""

import fcntl
import os
import select
import signal
import subprocess
from functools import partial
from pathlib import Path

import pytest

from local_cluster import Cluster, wait_until
from mount_helpers import MIB
from s3_helpers import BUCKET
from test_s3_mapping import get_content_headers
from test_s3_upgrade import ARCHIVE_PATH

expect_failure = partial(pytest.mark.xfail, strict=True, raises=pytest.fail.Exception)


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        pytest.fail(f"expected {expected!r}, got {actual!r}")


@expect_failure(reason="only a mount takes locks")
@pytest.mark.parametrize("writer", ["put", "s3"])
def test_locked_file_is_not_replaced_by_another_client(s3, directory, prefix, writer):
    directory.write_remote("file", b"old")
    with open(directory / "file", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if writer == "put":
            directory.write_remote("file", b"new")
        else:
            s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", Body=b"new")
        check_equal(directory.read_remote("file"), b"old")


@pytest.mark.parametrize(
    "length",
    [2 * MIB, pytest.param(5 * MIB, marks=expect_failure(reason="only 4 MiB are decoded"))],
)
def test_brotli_encoding_is_shown_for_a_file_without_an_etag(s3, directory, prefix, length):
    # RFC 7932: an uncompressed meta-block whose length has 6 nibbles, and an empty last one.
    header = (2 << 2 | (length - 1) << 4 | 1 << 28).to_bytes(4, "little")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/file", ContentEncoding="br")
    (directory / "file").write_bytes(header + bytes(length) + b"\x03")
    check_equal(get_content_headers(s3, f"{prefix}/file")["ContentEncoding"], "br")


def list_bootstrap_process_ids(parent: subprocess.Popen) -> list[int]:
    paths = Path(f"/proc/{parent.pid}/task").glob("*/children")
    children = [int(word) for path in paths for word in path.read_text().split()]
    return [it for it in children if "\0bootstrap\0" in Path(f"/proc/{it}/cmdline").read_text()]


def test_bootstrap_without_its_genesis_record_founds_no_second_index_at_level_1(tmp_path):
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", tmp_path], check=True)
    index_paths = list(tmp_path.glob("peers/*/data/index*"))
    assert index_paths
    for path in [*index_paths, *tmp_path.rglob("*.genesis")]:
        path.unlink()
    # `heronfs dev` runs `bootstrap`, which waits 120 s for the old index. A founding takes 2 s.
    cluster = Cluster(tmp_path, {"PATH": os.environ["PATH"], "HOME": str(tmp_path)})
    with cluster.start("dev", "--json", "--peers", 3, "--directory", tmp_path) as process:
        assert not select.select([process.stdout], [], [], 10)[0], "a second index answers"
        wait_until(lambda: list_bootstrap_process_ids(process), "bootstrap")
        os.kill(*list_bootstrap_process_ids(process), signal.SIGKILL)
    assert not list(tmp_path.rglob("*.genesis"))
