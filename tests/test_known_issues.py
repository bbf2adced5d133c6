"""Expected failures for known issues. Only `pytest.fail` is expected, so a failed setup fails."""

import fcntl
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from local_cluster import wait_until
from lock_helpers import LockProcess
from mount_helpers import create_directory
from test_local_files import put_from_pipe
from test_mount_open_files import RWF_NOAPPEND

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
