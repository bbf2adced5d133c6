"""Expected failures for known issues. Only `pytest.fail` is expected, so a failed setup fails."""

import fcntl
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, start_cluster, wait_until
from lock_helpers import LockProcess
from mount_helpers import MIB, create_directory
from s3_helpers import BUCKET, list_keys
from test_local_files import KERNEL_VERSION, put_from_pipe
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


@expect_failure(reason="`grep` and `diff` also exit 1, with complete output")
def test_put_refuses_the_output_of_a_producer_that_fails(cluster, prefix):
    argv = ["sh", "-c", "head -c 4M /dev/zero; exit 1"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as producer:
        check_equal(put_from_pipe(cluster, prefix, producer.stdout).returncode, 1)


def test_close_ends_a_posix_lock_whose_thread_has_ended(directory):
    directory.write_remote("file", b"a")
    with LockProcess() as other, open(directory / "file", "rb") as earlier:
        descriptor = other.open_file(directory / "file")
        with open(directory / "file", "r+b") as locked:
            with ThreadPoolExecutor(1) as pool:
                task = Path(f"/proc/self/task/{pool.submit(threading.get_native_id).result()}")
                pool.submit(fcntl.lockf, locked, fcntl.LOCK_EX).result()
            wait_until(lambda: not task.exists(), "the end of the thread")
            assert other.run_call("set_lock", descriptor, "posix", "EX") == "EAGAIN"
            earlier.close()
            check_equal(other.run_call("set_lock", descriptor, "posix", "EX"), None)


@expect_failure(reason="`/proc` shows the same file at the descriptor's number")
def test_close_ends_a_posix_lock_although_the_descriptor_number_is_reused(directory):
    directory.write_remote("file", b"a")
    with LockProcess() as holder, LockProcess() as other:
        earlier = holder.open_file(directory / "file", os.O_RDONLY)
        locked, descriptor = (process.open_file(directory / "file") for process in (holder, other))
        assert holder.run_call("set_lock", locked, "posix", "EX") is None
        # This closes `earlier` and reuses its number in one step.
        assert holder.run_call("dup2", locked, earlier) == earlier
        check_equal(other.run_call("set_lock", descriptor, "posix", "EX"), None)


@expect_failure(reason="Linux does not advance the position")
def test_io_uring_reads_at_the_current_position_follow_each_other(directory):
    directory.write_remote("file", b"ab")
    buffers = [bytearray(1), bytearray(1)]
    with open(os.open(directory / "file", os.O_RDONLY | os.O_DIRECT), "rb") as file:
        for buffer in buffers:
            assert run_io_uring(IORING_OP_READ, file.fileno(), buffer, CURRENT_POSITION) == 1
    check_equal(b"".join(buffers), b"ab")


@expect_failure(reason="`/proc` hides the descriptors of another user")
@pytest.mark.skipif(os.geteuid() != 0, reason="a process of another user needs root")
def test_put_refuses_the_output_of_a_killed_producer_of_another_user(cluster, prefix):
    argv = ["sh", "-c", "head -c 4M /dev/zero; kill -9 $$"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, user=65534, cwd="/") as producer:
        argv = ["setpriv", "--bounding-set=-sys_ptrace", BINARY, "put", "-", f"/data/{prefix}"]
        options = {"env": cluster.environment, "timeout": TIMEOUT_S, "capture_output": True}
        result = subprocess.run(argv, stdin=producer.stdout, **options)
    assert result.returncode == 0 or b"signal 9" in result.stderr, result.stderr
    check_equal(result.returncode, 1)


@expect_failure(reason="only the standard input of a stage is followed")
def test_put_follows_a_fifo_argument_to_a_killed_producer(cluster, prefix, tmp_path):
    os.mkfifo(fifo := tmp_path / "fifo")
    script = 'sh -c "$DUMP" > "$FIFO" & cat "$FIFO" | "$@"'
    variables = {"FIFO": str(fifo), "DUMP": "head -c 4M /dev/zero; kill -9 $$"}
    argv = ["sh", "-c", script, "sh", BINARY, "put", "-", f"/data/{prefix}"]
    result = subprocess.run(argv, env=cluster.environment | variables, timeout=TIMEOUT_S)
    assert result.returncode in (0, 1)
    check_equal(result.returncode, 1)


@expect_failure(reason="the writers of a FIFO are found by its path")
def test_put_finds_a_killed_producer_on_a_hard_link_of_its_fifo(cluster, prefix, tmp_path):
    os.mkfifo(fifo := tmp_path / "fifo")
    os.link(fifo, link := tmp_path / "link")
    argv = ["sh", "-c", 'exec > "$0"; head -c 4M /dev/zero; kill -9 $$', link]
    with subprocess.Popen(argv), open(fifo, "rb") as pipe:
        exit_code = put_from_pipe(cluster, prefix, pipe).returncode
    assert exit_code in (0, 1)
    check_equal(exit_code, 1)


@expect_failure(reason="`put` cannot know that a script has recovered")
@pytest.mark.skipif(KERNEL_VERSION < (6, 15), reason="the kernel keeps no status for a pidfd")
def test_put_accepts_the_output_of_a_script_that_recovers_from_a_killed_stage(cluster, prefix):
    script = '(sh -c "head -c 4M /dev/zero; kill -9 \\$\\$" | cat || true; echo end) | "$@"'
    argv = ["bash", "-c", script, "bash", BINARY, "put", "-", f"/data/{prefix}"]
    result = subprocess.run(argv, env=cluster.environment, timeout=TIMEOUT_S)
    assert result.returncode in (0, 1)
    check_equal(result.returncode, 0)


@expect_failure(reason="a writer's standard input need not be the source of its output")
def test_put_accepts_complete_output_although_the_writers_input_is_killed(cluster, prefix):
    with subprocess.Popen(["sleep", str(TIMEOUT_S)], stdout=subprocess.PIPE) as dispatcher:
        argv = ["sh", "-c", f"head -c 4M /dev/zero; kill -9 {dispatcher.pid}; cat"]
        with subprocess.Popen(argv, stdin=dispatcher.stdout, stdout=subprocess.PIPE) as worker:
            check_equal(put_from_pipe(cluster, prefix, worker.stdout).returncode, 0)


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


@expect_failure(reason="only an extended attribute marks the root of a backup")
@pytest.mark.skipif(os.geteuid() != 0, reason="a mount of ramfs needs root")
def test_repeated_get_follows_the_permissions_of_a_root_on_ramfs(cluster, prefix, tmp_path):
    source, mount_point = tmp_path / "source", tmp_path / "ramfs"
    for path in source, mount_point:
        path.mkdir()
    subprocess.run(["mount", "-t", "ramfs", "ramfs", mount_point], check=True)
    try:
        for mode in 0o755, 0o700:
            source.chmod(mode)
            cluster.run("put", "-r", source, f"/data/{prefix}")
            cluster.run("get", "-r", f"/data/{prefix}", mount_point / "backup")
        check_equal(oct((mount_point / "backup").stat().st_mode & 0o777), oct(0o700))
    finally:
        subprocess.run(["umount", mount_point], check=True)
