"""Tasks that a killed watchdog had not read."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from local_cluster import wait_until
from mount_helpers import find_watchdog
from test_mount_concurrent_reads import count_queued_bytes

FILE_COUNT = 8


def rewrite_file(path, content):
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, content)
    os.fsync(descriptor)
    os.close(descriptor)


def test_restart_does_not_repeat_a_truncation(cluster, directory, prefix, tmp_path):
    names = [f"log{index}" for index in range(FILE_COUNT)]
    for name in names:
        directory.write_remote(name, b"a")
    paths = [tmp_path / "mount/data" / prefix / name for name in names]
    with cluster.start_mount(tmp_path / "mount") as daemon, ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(FILE_COUNT))
        for path in paths * 3:
            path.read_bytes()
        readers = [stack.enter_context(open(path, "rb", buffering=0)) for path in paths]
        for path in paths:
            stack.enter_context(open(path, "ab", buffering=0))
        for content in (b"%d" % index for index in range(10)):
            for reader in readers:
                os.pread(reader.fileno(), 1, 0)
            watchdog_id = find_watchdog(daemon)
            os.kill(watchdog_id, signal.SIGSTOP)
            try:
                rewrites = [pool.submit(rewrite_file, path, content) for path in paths]
                wait_until(lambda pid=watchdog_id: count_queued_bytes(pid) > 64, "a task")
            finally:
                os.kill(watchdog_id, signal.SIGKILL)
            for rewrite in rewrites:
                rewrite.result()
            # A repeated truncation would be committed by now.
            time.sleep(0.1)
            assert [directory.read_remote(name) for name in names] == [content] * FILE_COUNT
