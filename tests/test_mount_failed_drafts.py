"""However a draft fails, `sync FILE`, `sync MOUNTPOINT` and the marker of its job report it."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, pause_processes, wait_until
from lock_helpers import LockProcess, run_local_call
from mount_helpers import MIB, expect_errno
from test_mount_commit_queue import (  # noqa: F401
    Host,
    close_in_outage,
    cluster,
    create_user,
    fill_disk,
    host,
    kill_daemon,
    needs_root,
)

# ruff: noqa: F811

MAPPING_SOURCE = """
import ctypes, os, sys
from mount_helpers import map_without_descriptor
descriptor = os.open(sys.argv[1], os.O_RDWR)
length = os.fstat(descriptor).st_size
with map_without_descriptor(descriptor, length) as mapping:
    os.close(descriptor)
    if sys.argv[2] == "worker" and os.fork():
        os.wait()
    else:
        ctypes.memset(mapping, ord("x"), length)
        if sys.argv[2] == "worker":
            os._exit(0)
    input("stored\\n")
    os._exit(0)
"""


@contextmanager
def start_mapping_job(path: Path, storing_process: str = "main") -> Iterator[subprocess.Popen]:
    """Yield a job once `storing_process` has filled its mapping, which has no descriptor."""
    argv, pipe = [sys.executable, "-c", MAPPING_SOURCE, path, storing_process], subprocess.PIPE
    with subprocess.Popen(argv, cwd=Path(__file__).parent, stdin=pipe, stdout=pipe) as job:
        try:
            assert job.stdout.readline() == b"stored\n"
            yield job
        finally:
            job.kill()


def sync_path(path: Path) -> str | None:
    """Return the name of the error."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return run_local_call("fsync", descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def queue_commit(host: Host, descriptor: int) -> Iterator[None]:
    """Close `descriptor` in an outage. Its commit stays queued until the end of the block."""
    with host.pause_peers():
        close_in_outage(descriptor)
        [record_path] = host.cache.rglob("*.commit")
        record = os.open(record_path, os.O_RDONLY)
        fcntl.flock(record, fcntl.LOCK_EX)
    try:
        yield
    finally:
        os.close(record)


@needs_root
@pytest.mark.parametrize("storing_process", ["main", "worker"])
def test_marker_fails_if_a_full_disk_has_refused_the_stores(host, fill_disk, storing_process):
    """A writeback between two stores would end the job with `SIGBUS`, so it makes only one."""
    host.directory.write_remote("output", b"a")
    with host.mount(timeout_s=30):
        fill_disk()
        with start_mapping_job(host.directory / "output", storing_process) as job:
            if storing_process == "main":
                job.communicate(b"\n")
            with expect_errno(errno.EIO):
                (host.directory / "done").mkdir()


@needs_root
def test_sync_of_the_mount_point_fails_if_a_full_disk_refuses_the_stores(host, fill_disk):
    host.directory.write_remote("output", b"a")
    with host.mount(timeout_s=30):
        fill_disk()
        with start_mapping_job(host.directory / "output"):
            assert sync_path(host.root / "mount") == "ENOSPC"


def test_marker_follows_the_stores_of_a_forked_worker(host):
    host.directory.write_remote("output", bytes(MIB))
    with host.mount(timeout_s=30), start_mapping_job(host.directory / "output", "worker"):
        (host.directory / "done").mkdir()
        assert host.directory.read_remote("output").count(b"x") == MIB


def test_change_in_an_outage_fails_and_leaves_a_running_mapping_alone(host):
    host.directory.write_remote("output", bytes(MIB))
    with host.mount(timeout_s=2), start_mapping_job(host.directory / "output", "worker"):
        # The index then answers lookups, but accepts no writes.
        with pause_processes(host.cluster.list_peer_process_ids()[:1]):
            assert run_local_call("mkdir", host.directory / "done") == "EIO"
            assert host.list_unsaved() == []
        path = host.directory / "later"
        wait_until(lambda: run_local_call("mkdir", path) is None, "the end of the outage")
        assert host.directory.read_remote("output").count(b"x") == MIB


def test_change_commits_no_stores_while_their_file_has_a_descriptor(host):
    host.directory.write_remote("output", b"a")
    with host.mount(timeout_s=30), LockProcess() as job:
        descriptor = job.open_file(host.directory / "output")
        assert job.run_call("close", job.run_call("dup", descriptor)) is None
        assert job.run_call("store_mapped_byte", descriptor, b"b") is None
        assert sync_path(host.root / "mount") is None
        (host.directory / "unrelated").mkdir()
        assert host.directory.read_remote("output") == b"a"


def test_truncating_open_waits_for_the_failing_commit_of_an_exited_job(host):
    directory = host.directory
    directory.write_remote("output", bytes(MIB))
    directory.write_remote("status", b"running")
    with host.mount(timeout_s=30), ThreadPoolExecutor(1) as pool:
        # A descriptor leads to the file without a lookup, which would wait for the index.
        status = os.open(directory / "status", os.O_PATH)
        with start_mapping_job(directory / "output") as job:
            directory.write_remote("output", b"remote")
            with pause_processes(host.cluster.list_peer_process_ids()[:1]):
                job.communicate(b"\n")
                host.wait_for_commit_record()
                marker = pool.submit(Path(f"/proc/self/fd/{status}").write_bytes, b"done")
                with suppress(TimeoutError):
                    marker.exception(1)
        with expect_errno(errno.EIO):
            marker.result()
        os.close(status)
    assert directory.read_remote("status") == b"running"


@pytest.mark.parametrize("recipient", ["file", "mount point", "session"])
def test_conflict_of_a_queued_commit_is_reported_once(host, recipient):
    directory = host.directory
    directory.write_remote("results/output", b"old")
    with host.mount(timeout_s=2):
        with queue_commit(host, host.write_file("results/output", os.O_TRUNC)):
            directory.write_remote("results/new", b"remote")
            directory.run("mv", "results/new", f"{directory.remote_path}/results/output")
        assert len(host.wait_for_queue()) == 1
        path = directory / "results/output" if recipient == "file" else host.root / "mount"
        if recipient == "session":
            results = [run_local_call("mkdir", directory / "done") for _ in range(2)]
            assert results == ["EIO", None]
        else:
            assert [sync_path(path), sync_path(path)] == ["ESTALE", None]


def test_sync_reports_a_queued_truncation_that_an_append_has_overtaken(host):
    directory = host.directory
    directory.write_remote("log", b"old")
    with host.mount(timeout_s=2), host.mount(name="other", timeout_s=30) as other:
        with (
            pause_processes([other.pid]),
            queue_commit(host, os.open(directory / "log", os.O_WRONLY | os.O_TRUNC)),
        ):
            os.kill(other.pid, signal.SIGCONT)
            with open(host.root / "other" / directory.remote_path[1:] / "log", "ab") as log:
                log.write(b" appended")
        host.wait_for_queue()
        assert sync_path(directory / "log") == "ESTALE"
    assert directory.read_remote("log") == b"old appended"


def test_append_whose_request_cannot_be_settled_is_stored_only_by_force(host, prefix):
    """Links keep the files as a kill between the commit and their removal would leave them."""
    credential = create_user(host, prefix, "user")
    host.directory.write_remote("log", b"saved")
    with host.mount("--credential", credential, timeout_s=30), ThreadPoolExecutor(1) as pool:
        descriptor = host.write_file("log", os.O_APPEND)
        with host.pause_peers():
            closing = pool.submit(os.close, descriptor)
            host.wait_for_commit_record()
            paths = [*host.cache.rglob("*.commit"), *host.cache.rglob("*.data")]
            for path in paths:
                os.link(path, host.root / path.name)
        closing.result()
    for path in paths:
        os.rename(host.root / path.name, path)
    with open(paths[0], "rb") as record:
        fcntl.flock(record, fcntl.LOCK_EX)
        with host.mount("--credential", credential):
            host.cluster.run("credential", "revoke", prefix)
            record.close()
            [failed] = host.wait_for_queue()
    assert host.run_recovery("store", failed["name"], check=False).returncode == 2
    assert host.directory.read_remote("log") == b"savednew"


def test_copy_of_a_purged_source_fails_and_is_not_queued(host):
    directory = host.directory
    directory.write_remote("source", os.urandom(5 * MIB))
    with host.mount(timeout_s=10):
        with open(directory / "source", "rb") as source:
            copy = os.open(directory / "copy", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            assert os.copy_file_range(source.fileno(), copy, 5 * MIB) == 5 * MIB
        os.pwrite(copy, b"header", 0)
        with queue_commit(host, copy):
            directory.run("rm", "source")
            directory.run("purge", "source")
        assert [it["state"] for it in host.wait_for_queue()] == ["failed"]


@pytest.mark.parametrize("change", ["write", "store"])
def test_stopping_mount_keeps_or_refuses_each_change(host, change):
    directory = host.directory
    directory.write_remote("table", bytes(MIB))
    directory.write_remote("result", b"a")
    with host.mount(timeout_s=30) as daemon, LockProcess() as job:
        table, result = host.write_file("table", 0), job.open_file(directory / "result")
        assert job.run_call(
            "store_mapped_byte" if change == "store" else "write", result, b"a"
        ) in (None, 1)
        assert job.run_call("fsync", result) is None
        # The recovery file of the edit waits for the unchanged bytes.
        with host.pause_peers():
            daemon.terminate()
            wait_until(
                lambda: any(host.cache.glob("heronfs-recovery-*/*table")), "the recovery file"
            )
            with pause_processes([daemon.pid]):
                job.start_call("store_mapped_byte" if change == "store" else "write", result, b"b")
                job.has_result(0.5)
            daemon.wait(TIMEOUT_S)
        with suppress(OSError):
            os.close(table)
        # A refused store ends the job with `SIGBUS`.
        assert job.stdout.readline().strip() not in ("1", "None")


@pytest.mark.parametrize("marker", ["mkdir done", "echo done > status"])
def test_marker_fails_if_a_shell_has_ignored_a_conflict(host, marker):
    directory = host.directory
    directory.write_remote("result", b"old")
    directory.write_remote("status", b"running")
    argv = ["sh", "-c", f"{{ echo new; read line; }} 1<> result; {marker}"]
    with host.mount(timeout_s=30):
        with subprocess.Popen(argv, cwd=directory.path, stdin=subprocess.PIPE) as shell:
            wait_until(lambda: (directory / "result").stat().st_size == 4, "the write")
            directory.write_remote("result", b"remote")
            shell.communicate(b"\n")
        assert shell.returncode != 0
        assert not directory.has_remote("done") and directory.read_remote("status") == b"running"


def test_marker_in_another_volume_fails_after_a_commit_that_the_job_has_not_asked_for(host, prefix):
    directory = host.directory
    host.cluster.run("volume", "create", prefix)
    directory.write_remote("output", b"old")
    with host.mount(timeout_s=30):
        with LockProcess() as job:
            assert job.run_call("write", job.open_file(directory / "output"), b"new") == 3
            directory.write_remote("output", b"remote")
            assert (directory / "output").read_bytes() == b"remote"
        marker_path = host.root / "mount" / prefix / "done"
        assert [run_local_call("mkdir", marker_path) for _ in range(2)] == ["EIO", None]


def test_marker_fails_after_a_crash_of_the_daemon_once_the_writer_has_exited(host):
    directory = host.directory
    with LockProcess() as job:
        with host.mount(timeout_s=30) as daemon:
            assert job.run_call("write", job.open_file(directory / "output"), b"new") == 3
            kill_daemon(daemon)
        with host.mount(timeout_s=30):
            (directory / "unrelated").mkdir()
            job.kill()
            job.wait()
            assert [run_local_call("mkdir", directory / "done") for _ in range(2)] == ["EIO", None]
