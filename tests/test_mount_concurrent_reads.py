"""Many concurrent reads on a mount that has a writable mapping."""

import ctypes
import mmap
import os
import subprocess
from contextlib import ExitStack, contextmanager

from local_cluster import wait_until
from mount_helpers import (
    MIB,
    map_without_descriptor,
    repeat_in_thread,
)

OUTPUT_BYTES = 8 * MIB
TIMEOUT_S = 120


@contextmanager
def kill_on_failure(daemon):
    """End the calls of a hung mount, so that their threads can be joined."""
    try:
        yield
    except BaseException:
        daemon.kill()
        raise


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
        stack.enter_context(repeat_in_thread(lambda: mmap.mmap(-1, MIB).close()))
        stack.enter_context(repeat_in_thread(modify_output))
        with kill_on_failure(daemon):
            wait_until(lambda: unmap_count >= 10, "10 calls of munmap", TIMEOUT_S)


def count_queued_bytes(process_id):
    sockets = subprocess.check_output(["ss", "--unix", "--processes", "--numeric"], text=True)
    lines = [line for line in sockets.splitlines() if f"pid={process_id}," in line]
    return sum(int(line.split()[2]) for line in lines)
