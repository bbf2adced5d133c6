"""The `close` of a file that was only truncated, beside other threads and processes."""

import errno
import os
import select
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Thread

import pytest

from local_cluster import BINARY, pause_processes, wait_until
from lock_helpers import LockProcess
from mount_helpers import expect_errno
from test_known_issues import check_equal, expect_failure

# Release 0.2.0 searched 1,024 process IDs and descriptors for a duplicate.
STEP_COUNT = 2000
# A daemon with this prefix sees only the descriptors of processes that have it too.
WITHOUT_TRACING = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-all"]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a mount of `/proc` needs root")


def run_threads() -> None:
    for thread in (Thread() for _ in range(STEP_COUNT)):
        thread.start()
        thread.join()


@pytest.mark.parametrize("load", ["threads", "descriptors"])
def test_close_acknowledges_a_truncation_on_a_busy_host(cluster, directory, prefix, tmp_path, load):
    directory.write_remote("file", b"old")
    with cluster.start_mount(tmp_path, "--timeout", "1s"), ExitStack() as stack:
        descriptor = os.open(tmp_path / "data" / prefix / "file", os.O_WRONLY | os.O_TRUNC)
        if load == "threads":
            run_threads()
        else:
            for process in [stack.enter_context(LockProcess()) for _ in range(4)]:
                for _ in range(STEP_COUNT // 4):
                    assert isinstance(process.run_call("dup", 0), int)
        with pause_processes(cluster.list_peer_process_ids()), expect_errno(errno.EIO):
            os.close(descriptor)


def test_close_commits_no_truncation_while_a_late_child_has_a_duplicate(directory):
    directory.write_remote("file", b"old")
    with open(directory / "file", "wb") as file:
        run_threads()
        child = subprocess.Popen(["head", "-c", "3"], stdin=subprocess.PIPE, stdout=file)
    with child:
        assert directory.read_remote("file") == b"old"
        child.communicate(b"new")
    assert directory.list_version_sizes("file") == [3, 3]


def test_close_acknowledges_the_truncation_of_a_hidden_process(cluster, isolated_mount, prefix):
    cluster.run("put", "-", f"/data/{prefix}", input=b"old")
    with LockProcess() as process:
        descriptor = process.open_file(isolated_mount / "data" / prefix, os.O_WRONLY | os.O_TRUNC)
        with pause_processes(cluster.list_peer_process_ids()):
            process.start_call("close", descriptor)
            is_early = process.has_result(3)
        assert process.receive_result() is None
    assert not is_early


@pytest.mark.parametrize("flags", [0, os.O_APPEND, os.O_TRUNC])
def test_close_acknowledges_a_truncation_beside_another_writable_descriptor(directory, flags):
    directory.write_remote("file", b"old")
    with LockProcess() as process:
        process.open_file(directory / "file", os.O_WRONLY | flags)
        descriptor = process.open_file(directory / "file", os.O_WRONLY | os.O_TRUNC)
        # This delays the release, which would commit the truncation too.
        assert process.run_call("send_descriptor", descriptor) is None
        assert process.run_call("close", descriptor) is None
        assert directory.read_remote("file") == b""


def test_close_in_a_child_commits_no_truncation_of_a_thread_that_has_ended(directory):
    directory.write_remote("file", b"old")
    with ThreadPoolExecutor(1) as pool:
        file = pool.submit(open, directory / "file", "wb").result()
    with file:
        subprocess.run(["true"], check=True)
        assert directory.read_remote("file") == b"old"
        file.write(b"new")
    assert directory.list_version_sizes("file") == [3, 3]


def test_close_commits_no_truncation_of_a_child_whose_main_thread_has_ended(directory):
    script = """
import ctypes, os, threading
threading.Thread(target=lambda: os.write(1, os.read(0, 3)) and os._exit(0)).start()
ctypes.CDLL(None).pthread_exit(None)
"""
    directory.write_remote("file", b"old")
    with open(directory / "file", "wb") as file:
        child = subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=file)
        status = Path(f"/proc/{child.pid}/status")
        wait_until(lambda: "zombie" in status.read_text(), "the end of the main thread")
    with child:
        assert directory.read_remote("file") == b"old"
        child.communicate(b"new")
    assert directory.list_version_sizes("file") == [3, 3]


@contextmanager
def mount_without_tracing(cluster, mount_point: Path, hidepid: str) -> Iterator[Path]:
    """Yield the volume of a daemon that sees other processes as one without root does."""
    script = f'mount -t proc -o hidepid={hidepid} proc /proc && exec "$@"'
    argv = ["unshare", "--mount", "sh", "-c", script, "sh", *WITHOUT_TRACING]
    with subprocess.Popen([*argv, BINARY, "mount", mount_point], env=cluster.environment) as daemon:
        try:
            volume = Path(f"/proc/{daemon.pid}/root{mount_point}/data")
            wait_until(volume.exists, "the mount")
            yield volume
        finally:
            daemon.terminate()


@needs_root
@pytest.mark.parametrize("hidepid", ["off", "ptraceable"])
def test_redirection_of_a_hidden_job_commits_no_empty_version(
    cluster, directory, prefix, tmp_path, hidepid
):
    directory.write_remote("file", b"old")
    with mount_without_tracing(cluster, tmp_path, hidepid) as volume:
        subprocess.run(["sh", "-c", 'printf new > "$0"', volume / prefix / "file"], check=True)
    assert directory.list_version_sizes("file") == [3, 3]


HIDDEN_CHILD_SCRIPT = """
import ctypes, os, sys
PR_SET_DUMPABLE = 4
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
reader, writer = os.pipe()
if not (child_id := os.fork()):
    if sys.argv[2] == "orphan" and os.fork():
        os._exit(0)
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    os.write(writer, b"x")
    os.write(descriptor, os.read(0, 3))
    os.close(descriptor)
    os._exit(0)
os.read(reader, 1)
if sys.argv[2] == "orphan":
    os.waitpid(child_id, 0)
os.close(descriptor)
print("closed", flush=True)
"""


@needs_root
@expect_failure(reason="the `close` may be the last one, and so must acknowledge the truncation")
@pytest.mark.parametrize("relation", ["child", "orphan"])
def test_close_commits_no_truncation_while_a_hidden_process_has_a_duplicate(
    cluster, directory, prefix, tmp_path, relation
):
    directory.write_remote("file", b"old")
    with mount_without_tracing(cluster, tmp_path, "off") as volume:
        argv = [sys.executable, "-c", HIDDEN_CHILD_SCRIPT, volume / prefix / "file", relation]
        pipe = subprocess.PIPE
        with subprocess.Popen([*WITHOUT_TRACING, *argv], stdin=pipe, stdout=pipe) as job:
            assert job.stdout.readline() == b"closed\n"
            content = directory.read_remote("file")
            job.communicate(b"new")
    assert directory.read_remote("file") == b"new"
    # The empty version is not retained, unless the search has found no hidden process.
    assert directory.list_version_sizes("file") == ([3, 3] if relation == "child" else [3, 0, 3])
    check_equal(content, b"old")


@needs_root
def test_close_acknowledges_a_truncation_beside_an_unrelated_hidden_process(
    cluster, directory, prefix, tmp_path
):
    script = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
print("opened")
input()
os.close(descriptor)
print("closed")
"""
    directory.write_remote("file", b"old")
    with mount_without_tracing(cluster, tmp_path, "off") as volume:
        argv = [*WITHOUT_TRACING, sys.executable, "-uc", script, volume / prefix / "file"]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
            assert job.stdout.readline() == b"opened\n"
            with LockProcess(), pause_processes(cluster.list_peer_process_ids()):
                job.stdin.write(b"\n")
                job.stdin.flush()
                assert not select.select([job.stdout], [], [], 2)[0]
            assert job.stdout.readline() == b"closed\n"
    assert directory.read_remote("file") == b""
