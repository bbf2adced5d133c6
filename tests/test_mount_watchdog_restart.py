"""Tasks that a killed watchdog had not read or not finished."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_cluster import TIMEOUT_S, pause_processes, start_cluster, wait_until
from mount_helpers import MIB, count_waiting_threads, find_watchdog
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


def test_watchdog_is_restarted_while_its_threads_wait_for_a_page(tmp_path):
    mount_point = tmp_path / "mount"
    with start_cluster(tmp_path / "cluster", peer_count=3) as cluster, ExitStack() as stack:
        cluster.run("put", "-", "/data/file", input=os.urandom(8 * MIB + 1))
        daemon = stack.enter_context(cluster.start_mount(mount_point))
        pool = stack.enter_context(ThreadPoolExecutor(1))
        file = stack.enter_context(open(mount_point / "data/file", "a+b", buffering=0))
        copy = stack.enter_context(open(os.memfd_create("copy"), "wb"))
        # The next page read causes a raise of the length, which waits for the last page.
        file.write(b"a")
        watchdog_id = find_watchdog(daemon)
        with pause_processes(cluster.list_peer_process_ids()):
            read = pool.submit(os.sendfile, copy.fileno(), file.fileno(), 8 * MIB, 1)
            wait_until(lambda: count_waiting_threads(watchdog_id, "folio_wait"), "the raise")
            os.kill(watchdog_id, signal.SIGKILL)
            argv = ["pgrep", "--parent", str(daemon.pid)]
            wait_until(lambda: len(subprocess.check_output(argv).split()) == 2, "the restart", 15)
        assert read.result(TIMEOUT_S) == 1
        wait_until(lambda: not Path(f"/proc/{watchdog_id}").exists(), "the first watchdog's exit")
