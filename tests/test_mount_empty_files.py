"""The `close` of a file that was only truncated, while the host starts threads and processes."""

import errno
import os
import subprocess
from contextlib import ExitStack
from threading import Thread

import pytest

from local_cluster import pause_processes
from lock_helpers import LockProcess
from mount_helpers import expect_errno
from test_known_issues import check_equal, expect_failure

# Release 0.2.0 searched 1,024 process IDs and descriptors for a duplicate.
STEP_COUNT = 2000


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


@expect_failure(reason="without `/proc`, the `close` of a duplicate looks like the last one")
def test_close_acknowledges_the_truncation_of_a_hidden_process(cluster, isolated_mount, prefix):
    cluster.run("put", "-", f"/data/{prefix}", input=b"old")
    with LockProcess() as process:
        descriptor = process.open_file(isolated_mount / "data" / prefix, os.O_WRONLY | os.O_TRUNC)
        with pause_processes(cluster.list_peer_process_ids()):
            process.start_call("close", descriptor)
            is_early = process.has_result(3)
        assert process.receive_result() is None
    check_equal(is_early, False)
