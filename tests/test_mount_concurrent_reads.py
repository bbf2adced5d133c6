"""Many concurrent direct reads on a mount that has a writable mapping."""

import ctypes
import mmap
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial

import pytest

from local_cluster import pause_processes, wait_until
from mount_helpers import MIB, find_watchdog, map_without_descriptor, repeat_in_thread
from test_mount_pinned_pages import start_read

ROW_BYTES = 64 << 10
OUTPUT_BYTES = 8 * MIB
TIMEOUT_S = 120
# Lets requests queue. A correct mount passes after any delay.
QUEUE_DELAY_S = 1


@contextmanager
def kill_on_failure(daemon):
    """End the calls of a hung mount, so that their threads can be joined."""
    try:
        yield
    except BaseException:
        daemon.kill()
        raise


def test_reads_into_a_mapping_continue_after_the_watchdog_is_killed(
    cluster, directory, prefix, tmp_path
):
    row_count = 2 * os.cpu_count() + 16
    content = os.urandom(row_count * ROW_BYTES)
    directory.write_remote("input", content)
    directory.write_remote("output", bytes(len(content)))
    root = tmp_path / "mount/data" / prefix
    with (
        cluster.start_mount(tmp_path / "mount") as daemon,
        open(root / "input", "rb", buffering=0) as source,
        open(root / "output", "r+b") as output,
        mmap.mmap(output.fileno(), 0) as mapping,
        ExitStack() as stack,
    ):

        def read_row(offset):
            with memoryview(mapping)[offset : offset + ROW_BYTES] as row:
                return os.preadv(source.fileno(), [row], offset)

        mapping[:] = b"x" * len(content)
        pools = [stack.enter_context(ThreadPoolExecutor(1)) for _ in range(row_count)]
        watchdog_id = find_watchdog(daemon)
        with kill_on_failure(daemon):
            os.kill(watchdog_id, signal.SIGSTOP)
            try:
                with pause_processes([daemon.pid]):
                    reads = [
                        start_read(pool, partial(read_row, index * ROW_BYTES))
                        for index, pool in enumerate(pools)
                    ]
                time.sleep(QUEUE_DELAY_S)
            finally:
                os.kill(watchdog_id, signal.SIGKILL)
            assert [read.result(TIMEOUT_S) for read in reads] == [ROW_BYTES] * row_count
        assert mapping[:] == content


def test_munmap_completes_beside_many_reads_of_its_process(cluster, directory, prefix, tmp_path):
    directory.write_remote("input", bytes(mmap.PAGESIZE))
    directory.write_remote("output", bytes(OUTPUT_BYTES))
    root, unmap_count = tmp_path / "mount/data" / prefix, 0
    with (
        cluster.start_mount(tmp_path / "mount") as daemon,
        open(root / "input", "rb", buffering=0) as source,
        open(root / "output", "r+b") as output,
        ExitStack() as stack,
    ):

        def modify_output():
            nonlocal unmap_count
            with map_without_descriptor(output.fileno(), OUTPUT_BYTES) as mapping:
                ctypes.memset(mapping, unmap_count + 1, OUTPUT_BYTES)
            unmap_count += 1

        for _ in range(os.cpu_count() + 130):
            stack.enter_context(repeat_in_thread(lambda: os.pread(source.fileno(), 1, 0)))
        # This call queues for the lock of the memory map, and the daemon's searches behind it.
        stack.enter_context(repeat_in_thread(lambda: mmap.mmap(-1, MIB).close()))
        stack.enter_context(repeat_in_thread(modify_output))
        with kill_on_failure(daemon):
            wait_until(lambda: unmap_count >= 10, "10 calls of munmap", TIMEOUT_S)


READER_SOURCE = """
import mmap, os, sys
source = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(os.open(sys.argv[2], os.O_RDWR), 0)
mapping[:] = b"x" * len(mapping)
print(flush=True)
input()
os.preadv(source, [mapping], 0)
"""


def count_queued_bytes(process_id):
    sockets = subprocess.check_output(["ss", "--unix", "--processes", "--numeric"], text=True)
    lines = [line for line in sockets.splitlines() if f"pid={process_id}," in line]
    return sum(int(line.split()[2]) for line in lines)


def test_killed_reader_does_not_exit_before_the_store_into_its_mapping(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("input", b"a" * mmap.PAGESIZE)
    directory.write_remote("output", bytes(mmap.PAGESIZE))
    root = tmp_path / "mount/data" / prefix
    argv = [sys.executable, "-c", READER_SOURCE, root / "input", root / "output"]
    with (
        cluster.start_mount(tmp_path / "mount") as daemon,
        subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader,
    ):
        reader.stdout.readline()
        watchdog_id = find_watchdog(daemon)
        with pause_processes([watchdog_id]):
            reader.stdin.write(b"\n")
            wait_until(lambda: count_queued_bytes(watchdog_id) >= mmap.PAGESIZE, "the store")
            reader.kill()
            with pytest.raises(subprocess.TimeoutExpired):
                reader.wait(2)
        assert reader.wait(TIMEOUT_S) == -signal.SIGKILL
