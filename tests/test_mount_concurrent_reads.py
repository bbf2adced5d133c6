"""Many concurrent direct reads on a mount that has a writable mapping."""

import ctypes
import fcntl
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
from mount_helpers import (
    MIB,
    count_waiting_threads,
    find_watchdog,
    map_without_descriptor,
    repeat_in_thread,
)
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


@contextmanager
def open_input_and_mapping(directory, tmp_path, content):
    """Yield the daemon of a new mount, a file with `content`, and a mapping of another file."""
    directory.write_remote("input", content)
    directory.write_remote("output", bytes(len(content)))
    root = tmp_path / f"mount{directory.remote_path}"
    with (
        directory.cluster.start_mount(tmp_path / "mount") as daemon,
        open(root / "input", "rb", buffering=0) as source,
        open(root / "output", "r+b") as output,
        mmap.mmap(output.fileno(), 0) as mapping,
    ):
        yield daemon, source, mapping


def test_reads_into_a_mapping_continue_after_the_watchdog_is_killed(directory, tmp_path):
    row_count = 2 * os.cpu_count() + 16
    content = os.urandom(row_count * ROW_BYTES)
    with (
        open_input_and_mapping(directory, tmp_path, content) as (daemon, source, mapping),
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


# Its threads exist before the first `input`, because a new one would need the memory map.
UNMAPPER_SOURCE = """
import ctypes, mmap, os, sys, threading, time
source = os.open(sys.argv[1], os.O_RDONLY)
output, slow_output = (mmap.mmap(os.open(path, os.O_RDWR), 0) for path in sys.argv[2:4])
output[0] = slow_output[0] = 1
libc, address = ctypes.CDLL(None), ctypes.addressof(ctypes.c_char.from_buffer(slow_output))
read_start, unmap_start = threading.Event(), threading.Event()

def read_source():
    read_start.wait()
    os.preadv(source, [output], 0)

def map_memory():
    unmap_start.wait()
    while True:
        libc.mmap(None, 1, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, ctypes.c_long(0))
        time.sleep(0.01)

for function in [map_memory] + [read_source] * 4:
    threading.Thread(target=function).start()
print(flush=True)
input()
read_start.set()
input()
unmap_start.set()
libc.munmap(ctypes.c_void_p(address), 1)
os._exit(0)
"""


@pytest.mark.parametrize("blocked_step", ["search", "store"])
def test_processes_in_munmap_delay_no_other_read_or_lock(
    cluster, directory, prefix, tmp_path, blocked_step
):
    content, process_count = b"a" * mmap.PAGESIZE, 8 if blocked_step == "search" else 1
    directory.write_remote("input", content)
    for name in "output", "own-output", "slow-output":
        directory.write_remote(name, bytes(len(content)))
    root, slow_root = (tmp_path / name / "data" / prefix for name in ("mount", "slow"))
    argv = [sys.executable, "-c", UNMAPPER_SOURCE, root / "input", root / "output"]
    with ExitStack() as stack:
        daemon = stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        slow_daemon = stack.enter_context(cluster.start_mount(tmp_path / "slow"))
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        processes = []
        for _ in range(process_count):
            process = subprocess.Popen([*argv, slow_root / "slow-output"], **options)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            process.stdout.readline()
        watchdog_id, pool = find_watchdog(daemon), stack.enter_context(ThreadPoolExecutor(1))
        # With a writer, reads bypass the page cache.
        source = stack.enter_context(open(root / "input", "r+b", buffering=0))
        output = stack.enter_context(open(root / "own-output", "r+b"))
        mapping = stack.enter_context(mmap.mmap(output.fileno(), 0))
        fcntl.flock(source, fcntl.LOCK_EX)
        contender = stack.enter_context(open(root / "input", "rb"))

        def wait_for_threads(function_pattern, thread_count):
            for process in processes:
                wait_until(
                    lambda pid=process.pid: (
                        count_waiting_threads(pid, function_pattern) == thread_count
                    ),
                    function_pattern,
                )

        def measure_refused_lock():
            start_time = time.monotonic()
            with pytest.raises(BlockingIOError):
                fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return time.monotonic() - start_time

        stack.enter_context(pause_processes([slow_daemon.pid]))
        with pause_processes([daemon.pid if blocked_step == "search" else watchdog_id]):
            for process in processes:
                process.stdin.write(b"\n")
            wait_for_threads("request_wait_answer", 4)
            if blocked_step == "store":
                wait_until(lambda: count_queued_bytes(watchdog_id) >= 3 * len(content), "stores")
            for process in processes:
                process.stdin.write(b"\n")
            wait_for_threads("vm_mmap|rwsem", 1)
        # A lock request would wait for a blocked session thread until its timeout of 5 s.
        assert any(measure_refused_lock() < 5 for _ in range(3))
        assert pool.submit(source.readinto, mapping).result(TIMEOUT_S) == len(content)
        assert mapping[:] == content
        wait_for_threads("request_wait_answer", 4)
