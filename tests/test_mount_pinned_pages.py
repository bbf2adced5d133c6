"""A read into a shared mapping, whose pages the kernel has pinned until the daemon's reply."""

import errno
import mmap
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import pause_processes, start_cluster, wait_until
from mount_helpers import LEASE_BOUND_S, expect_errno

CONTENT = b"a" * mmap.PAGESIZE


@pytest.fixture
def read_into_mapping(cluster, directory, prefix, tmp_path):
    """Fill `output/file` from a paused second mount, and call the argument during that read."""

    def run_read(interfere: Callable[[], object]) -> None:
        directory.write_remote("input", CONTENT)
        directory.write_remote("output/file", bytes(len(CONTENT)))
        with (
            cluster.start_mount(tmp_path / "mount") as daemon,
            open(tmp_path / "mount/data" / prefix / "input", "rb", buffering=0) as source,
            open(directory / "output/file", "r+b") as output,
            mmap.mmap(output.fileno(), 0) as mapping,
            ThreadPoolExecutor(1) as pool,
        ):
            mapping[0] = 1
            thread_id = pool.submit(threading.get_native_id).result()
            wait_channel = Path(f"/proc/self/task/{thread_id}/wchan")
            with pause_processes([daemon.pid]):
                read = pool.submit(source.readinto, mapping)
                wait_until(lambda: "request_wait_answer" in wait_channel.read_text(), "the read")
                interfere()
            assert read.result() == len(CONTENT)

    return run_read


def test_writeback_for_a_rename_keeps_the_destination_of_a_read(directory, read_into_mapping):
    read_into_mapping(lambda: os.rename(directory / "output", directory / "moved"))
    assert directory.read_remote("moved/file").startswith(CONTENT)


def test_stat_after_a_change_keeps_the_destination_of_a_read(directory, read_into_mapping):
    def change_time() -> None:
        os.rename(directory / "output", directory / "moved")
        os.stat(directory / "moved/file")

    read_into_mapping(change_time)
    assert directory.read_remote("moved/file").startswith(CONTENT)


@pytest.mark.xfail(strict=True, reason="the kernel drops pinned pages at each `mmap` by a writer")
def test_second_mapping_keeps_the_destination_of_a_read(directory, read_into_mapping):
    def map_file() -> None:
        with open(directory / "output/file", "r+b") as file:
            mmap.mmap(file.fileno(), 0).close()

    read_into_mapping(map_file)
    assert directory.read_remote("output/file").startswith(CONTENT)


def test_read_that_outlasts_the_lease_on_its_destination_fails(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount"),
        ExitStack() as stack,
        ThreadPoolExecutor(1) as pool,
    ):
        cluster.run("put", "-", "/data/input", input=CONTENT * 100)
        cluster.run("put", "-", "/data/output", input=bytes(len(CONTENT)))
        source = stack.enter_context(open(tmp_path / "mount/data/input", "rb", buffering=0))
        output = stack.enter_context(open(tmp_path / "mount/data/output", "r+b"))
        mapping = stack.enter_context(mmap.mmap(output.fileno(), 0))
        assert mapping[0] == 0
        source.seek(-len(CONTENT), os.SEEK_END)
        with pause_processes(cluster.list_peer_process_ids()):
            read = pool.submit(source.readinto, mapping)
            time.sleep(LEASE_BOUND_S)
        with expect_errno(errno.EIO):
            read.result()
