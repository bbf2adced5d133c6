"""Expected failures for the known issues of `close` on a mount."""

import os
from threading import Thread

import pytest

from local_cluster import pause_processes
from test_known_issues import expect_failure

# More than the mount searches for a duplicate of a descriptor.
THREAD_COUNT = 2000


@expect_failure(reason="the search for a duplicate gives up, and the mount then assumes one")
def test_close_acknowledges_a_truncation_on_a_busy_host(cluster, directory, prefix, tmp_path):
    directory.write_remote("file", b"old")
    with cluster.start_mount(tmp_path, "--timeout", "1s"):
        descriptor = os.open(tmp_path / "data" / prefix / "file", os.O_WRONLY | os.O_TRUNC)
        for thread in (Thread() for _ in range(THREAD_COUNT)):
            thread.start()
            thread.join()
        with pause_processes(cluster.list_peer_process_ids()):
            try:
                os.close(descriptor)
            except OSError:
                return
    pytest.fail("close succeeded while every peer was paused")
