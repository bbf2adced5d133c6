"""Expected failures for known issues that need a mount of their own."""

import ctypes
import errno
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from local_cluster import TIMEOUT_S, pause_processes, start_cluster, wait_until
from lock_helpers import LockProcess, run_local_call
from mount_helpers import (
    LEASE_BOUND_S,
    MIB,
    count_waiting_threads,
    map_without_descriptor,
    run_asynchronous_io,
)
from test_known_issues import check_equal, expect_failure
from test_mount_leases import start_run_of_creations
from test_mount_pinned_pages import CONTENT, prepare_read, start_read
from test_mount_replaced_files import send_bytes


@pytest.fixture(scope="module")
def results_after_pause(cluster, tmp_path_factory):
    """Pause a daemon beyond the lease. Return the result of a `sendfile` at the old end of an
    appended file, and the file that an asynchronous read has filled through a mapping."""
    mount_point, second_point = (tmp_path_factory.mktemp("mount") for _ in range(2))
    volume = mount_point / "data/paused-daemon"
    for name in "input", "log":
        cluster.run("put", "-", f"/data/paused-daemon/{name}", input=CONTENT)
    with ExitStack() as stack:
        daemon = stack.enter_context(cluster.start_mount(mount_point))
        stack.enter_context(cluster.start_mount(second_point))
        log = stack.enter_context(open(volume / "log", "rb"))
        read = stack.enter_context(prepare_read(volume / "output"))
        pool = stack.enter_context(ThreadPoolExecutor(1))
        arguments = "pread", read.source.fileno(), read.mapping, 0
        with pause_processes([daemon.pid]):
            result = start_read(read.pool, lambda: run_asynchronous_io(*arguments))
            with open(second_point / "data/paused-daemon/log", "ab") as appender:
                appender.write(b"b")
            time.sleep(LEASE_BOUND_S)
            tail = pool.submit(send_bytes, log.fileno(), len(CONTENT))
            wait([tail], 1)
        assert result.result() in (len(CONTENT), -errno.ESTALE)
    return tail.result(), result.result(), cluster.run("cat", "/data/paused-daemon/output").stdout


@expect_failure(reason="Linux sends no request for a splice beyond its cached length")
def test_sendfile_misses_no_append_while_the_daemon_is_paused(results_after_pause):
    check_equal(results_after_pause[0] == b"", False)


def test_pause_of_the_daemon_keeps_the_destination_of_an_asynchronous_read(results_after_pause):
    _, byte_count, output = results_after_pause
    check_equal(byte_count < 0 or output.startswith(CONTENT), True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount of fusectl needs root")
def test_asynchronous_write_in_more_parts_than_max_background_completes(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("file", b"a")
    mount_point, control = tmp_path / "mount", tmp_path / "control"
    control.mkdir()
    with ExitStack() as stack:
        subprocess.run(["mount", "-t", "fusectl", "fusectl", control], check=True)
        stack.callback(subprocess.run, ["umount", control], check=True)
        daemon = stack.enter_context(cluster.start_mount(mount_point))
        # This is the limit of one connection, which Linux lowers for a daemon without root.
        limit_path = control / str(os.minor(mount_point.stat().st_dev)) / "max_background"
        limit_path.write_text("4")
        descriptor = os.open(mount_point / "data" / prefix / "file", os.O_RDWR | os.O_DIRECT)
        stack.callback(os.close, descriptor)
        mapping = stack.enter_context(map_without_descriptor(descriptor, 1))
        zeros = stack.enter_context(open("/dev/zero", "rb"))
        pool = stack.enter_context(ThreadPoolExecutor(2))
        stack.callback(limit_path.write_text, "100")
        assert mapping[0] == b"a"
        with pause_processes([daemon.pid]):
            write = pool.submit(run_asynchronous_io, "pwrite", descriptor, bytearray(8 * MIB), MIB)
            pattern = "request_wait_answer|fuse_get_req|fuse_simple_background"
            wait_until(lambda: count_waiting_threads(os.getpid(), pattern), "the write")
            # Unlike a store, this lets other threads run during a page fault.
            pool.submit(os.preadv, zeros.fileno(), [mapping], 0).result(TIMEOUT_S)
        assert write.result(TIMEOUT_S) == 8 * MIB


@expect_failure(reason="the kernel moves no entry while a rename between directories is running")
def test_path_below_a_moved_directory_is_found_during_an_unrelated_rename(tmp_path):
    volume = tmp_path / "mount/data"
    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "cluster", 3))
        stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        renamer = stack.enter_context(LockProcess())
        for name in "old/moved/inner", "new", "source/other", "destination":
            (volume / name).mkdir(parents=True)
        cluster.run("mv", "/data/old/moved", "/data/new/moved")
        # The index then answers lookups, but accepts no writes.
        with pause_processes(cluster.list_peer_process_ids()[:1]):
            paths = [str(volume / name / "other") for name in ("source", "destination")]
            assert renamer.run_call("access", paths[0], os.F_OK)
            renamer.start_call("rename", *paths)
            # A lookup before the rename has taken its lock would move the entry.
            assert not renamer.has_result(3)
            result = run_local_call("listdir", volume / "new/moved/inner")
        renamer.receive_result()
    assert result in ([], "ESTALE")
    check_equal(result, [])


WAL_SOURCE = """
import contextlib, sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=normal; create table t(x)")
database.executescript("begin; insert into t values(1)")
for statement in "commit", "select * from t":
    input("next\\n")
    with contextlib.suppress(sqlite3.Error):
        database.execute(statement)
"""


@expect_failure(reason="a mapping whose commit has failed is revoked")
def test_sqlite_in_wal_mode_survives_an_outage(tmp_path):
    with (
        start_cluster(tmp_path, 3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "2s"),
    ):
        argv = [sys.executable, "-c", WAL_SOURCE, tmp_path / "mount/data/database"]
        with subprocess.Popen(
            argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        ) as job:
            assert job.stdout.readline()
            with pause_processes(cluster.list_peer_process_ids()):
                job.stdin.write(b"\n")
                job.stdout.readline()
            job.communicate(b"\n")
    check_equal(job.returncode, 0)


@expect_failure(reason="any name in the directory may be an open file of the paused mount")
def test_paused_mount_blocks_no_creation_in_the_directory_that_it_fills(cluster, prefix, tmp_path):
    cluster.run("mkdir", f"/data/{prefix}")
    with (
        cluster.start_mount(tmp_path / "first") as daemon,
        cluster.start_mount(tmp_path / "second", "--timeout", "5s"),
    ):
        # The run ends after 250 ms without a creation, so one attempt is not enough.
        for name in map(str, range(10)):
            start_run_of_creations(tmp_path / "first/data" / prefix / name)
            with pause_processes([daemon.pid]):
                result = run_local_call("mkdir", tmp_path / "second/data" / prefix / name / "other")
            assert result in (None, "EIO")
            check_equal(result, None)


@expect_failure(reason="the watchdog has a descriptor of the file while it lists the holes")
@pytest.mark.skipif(os.geteuid() != 0, reason="umount2 needs root")
def test_mount_is_not_busy_after_a_read_of_a_partly_cached_file(cluster, prefix, tmp_path):
    """The first `MNT_EXPIRE` after an access fails with `EAGAIN` where an unmount would succeed."""
    libc, mnt_expire = ctypes.CDLL(None, use_errno=True), 4
    path = tmp_path / "mount/data" / prefix
    cluster.run("put", "-", f"/data/{prefix}", input=os.urandom(16 * MIB))
    with cluster.start_mount(tmp_path / "mount"):
        for attempt in range(1000):
            with path.open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
                file.read(8 * MIB)
                os.posix_fadvise(file.fileno(), 5 * MIB, 4096, os.POSIX_FADV_DONTNEED)
            with path.open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
                os.pread(file.fileno(), 1, 5 * MIB)
            time.sleep((attempt % 20) ** 2 * 20e-6)
            assert libc.umount2(bytes(tmp_path / "mount"), mnt_expire) == -1
            check_equal(errno.errorcode[ctypes.get_errno()], "EAGAIN")
