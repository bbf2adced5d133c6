"""Expected failures for known issues. Only `pytest.fail` is expected, so a failed setup fails."""

import fcntl
import os
import subprocess
from functools import partial

import pytest

from local_cluster import start_cluster
from lock_helpers import LockProcess
from mount_helpers import MIB, create_directory
from s3_helpers import BUCKET, list_keys
from test_mount_asynchronous_io import CURRENT_POSITION, IORING_OP_READ, run_io_uring
from test_mount_open_files import RWF_NOAPPEND
from test_s3_mapping import get_content_headers
from test_s3_upgrade import ARCHIVE_PATH

expect_failure = partial(pytest.mark.xfail, strict=True, raises=pytest.fail.Exception)


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        pytest.fail(f"expected {expected!r}, got {actual!r}")


@expect_failure(reason="disks are not encrypted")
def test_chunk_files_do_not_contain_the_plaintext(cluster, prefix):
    content = os.urandom(1 << 20)
    cluster.run("put", "-", f"/data/{prefix}", input=content)
    [blob_id] = cluster.get_entry(f"/data/{prefix}")["blobs"]
    paths = list(cluster.directory.glob(f"peers/*/data/chunks/{blob_id}.*"))
    assert paths
    check_equal(any(content[:64] in path.read_bytes() for path in paths), False)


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


@expect_failure(reason="a request of the kernel lacks the flags of `pwritev2`")
def test_write_of_a_hidden_caller_that_must_not_append_is_not_appended(
    cluster, isolated_mount, prefix
):
    directory = create_directory(cluster, isolated_mount, prefix)
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        assert writer.run_call("ftruncate", descriptor, 4) is None
        assert writer.run_call("pwritev", descriptor, [b"AB"], 0, RWF_NOAPPEND) in (2, "ENOTSUP")
        assert writer.run_call("close", descriptor) is None
    check_equal(len(directory.read_remote("file")), 4)


@expect_failure(reason="the commit of a removed file ends a sequence of removals")
def test_undelete_restores_a_tree_whose_removal_a_commit_overlapped(directory):
    for name in "first", "second":
        directory.write_remote(f"tree/{name}", b"content")
    (directory / "tree/first").unlink()
    (directory / "tree/output").write_bytes(b"output")
    for name in "second", "output":
        (directory / "tree" / name).unlink()
    directory.run("undelete", "tree", "-r")
    assert directory.has_remote("tree/output")
    check_equal(directory.has_remote("tree/first"), True)


@expect_failure(reason="Linux does not advance the position")
def test_io_uring_reads_at_the_current_position_follow_each_other(directory):
    directory.write_remote("file", b"ab")
    buffers = [bytearray(1), bytearray(1)]
    with open(os.open(directory / "file", os.O_RDONLY | os.O_DIRECT), "rb") as file:
        for buffer in buffers:
            assert run_io_uring(IORING_OP_READ, file.fileno(), buffer, CURRENT_POSITION) == 1
    check_equal(b"".join(buffers), b"ab")


@expect_failure(reason="a directory that outlives its marker loses the marker's metadata")
@pytest.mark.parametrize("origin", ["mkdir", "mount"])
def test_undelete_restores_the_marker_of_a_directory_that_outlived_it(
    s3, directory, prefix, origin
):
    if origin == "mkdir":
        directory.run("mkdir", "tree")
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/tree/", Metadata={"run": "17"})
    if origin == "mount":
        (directory / "tree/file").write_bytes(b"content")
    else:
        directory.write_remote("tree/file", b"content")
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/tree/")
    directory.run("rm", "tree", "-r")
    directory.run("undelete", "tree", "-r")
    assert directory.read_remote("tree/file") == b"content"
    check_equal(list_keys(s3, f"{prefix}/tree"), [f"{prefix}/tree/", f"{prefix}/tree/file"])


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


@expect_failure(reason="at feature level 1, a peer does not know that a root index exists")
def test_bootstrap_without_its_genesis_record_founds_no_second_index_at_level_1(tmp_path):
    subprocess.run(["tar", "-xzf", ARCHIVE_PATH, "-C", tmp_path], check=True)
    index_paths = list(tmp_path.glob("peers/*/data/index*"))
    assert index_paths
    for path in [*index_paths, *tmp_path.rglob("*.genesis")]:
        path.unlink()
    # `heronfs dev` runs `bootstrap`, and is ready only if that succeeds.
    with pytest.raises(AssertionError, match="exited with"), start_cluster(tmp_path, 3) as cluster:
        assert cluster.run("stat", "/data/file", check=False).returncode == 3
        pytest.fail("a second index answers")
