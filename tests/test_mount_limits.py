"""A mount with many open files, many locks or few tasks."""

import os
import re
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, wait_until
from lock_helpers import LockProcess
from mount_helpers import MIB, ByteReader, find_watchdog

MAPPER_SOURCE = """
import mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
mappings = []
for name in os.listdir(sys.argv[1]):
    with open(f"{sys.argv[1]}/{name}", "r+b") as file:
        mappings.append(mmap.mmap(file.fileno(), 0))
    assert mappings[-1][:1] == b"a"
print("ready", flush=True)
sys.stdin.read()
"""


@contextmanager
def limit_tasks(process_ids, spare_count):
    """Let the processes start `spare_count` more threads."""
    parent = next(it for it in map(Path, ["/sys/fs/cgroup/pids", "/sys/fs/cgroup"]) if it.is_dir())
    group = parent / f"heronfs-test-{os.getpid()}"
    if not os.access(parent, os.W_OK):
        pytest.skip("a task limit needs a cgroup")
    group.mkdir()
    try:
        if not (group / "pids.max").exists():
            pytest.skip("a task limit needs the pids controller")
        for process_id in process_ids:
            (group / "cgroup.procs").write_text(str(process_id))
        task_count = int((group / "pids.current").read_text())
        (group / "pids.max").write_text(str(task_count + spare_count))
        yield
    finally:
        for process_id in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(process_id)
        group.rmdir()


def put_files(directory, source_directory, file_count):
    source_directory.mkdir()
    for index in range(file_count):
        (source_directory / str(index)).write_bytes(b"a")
    directory.cluster.run("put", "-r", source_directory, f"{directory.remote_path}/files")


def read_process_field(process_id, file_name, field):
    text = Path(f"/proc/{process_id}/{file_name}").read_text()
    return int(re.search(rf"^{field}:\s*(\d+)", text, re.MULTILINE)[1])


@pytest.mark.parametrize("spare_count", [0, 64])
def test_mount_with_more_mappings_than_tasks_answers_and_ends_leases(
    cluster, directory, prefix, tmp_path, spare_count
):
    put_files(directory, tmp_path / "source", 800)
    directory.write_remote("file", b"a")
    mount_point, path = tmp_path / "mount", tmp_path / "mount/data" / prefix
    argv = [sys.executable, "-c", MAPPER_SOURCE, path / "files"]
    with (
        cluster.start_mount(mount_point) as daemon,
        subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mapper,
        ByteReader(path / "file", "mmap") as reader,
    ):
        assert mapper.stdout.readline() == b"ready\n"
        assert reader.read_byte() == "a"
        with limit_tasks([daemon.pid, find_watchdog(daemon)], spare_count):
            directory.write_remote("file", b"b")
            # `run` would wait for a blocked call, which only the end of the limit releases.
            assert subprocess.Popen(["sync", mount_point]).wait(TIMEOUT_S) == 0
            assert subprocess.check_output(["cat", path / "file"], timeout=TIMEOUT_S) == b"b"
            wait_until(lambda: reader.read_byte() == "SIGBUS", "the end of the lease")


def test_mapping_loses_a_replaced_version_before_the_end_of_its_lease(directory):
    lease_s = 9

    # A busy machine can delay the renewal that finds the replacement.
    def is_dropped_early() -> bool:
        directory.write_remote("file", b"a" * 2 * MIB)
        started_at = time.monotonic()
        # Without a writer, the poll for appends can drop the pages too.
        with open(directory / "file", "r+b") as file, ByteReader(file.name, "mmap") as reader:
            assert (file.read(), reader.read_byte()) == (b"a" * 2 * MIB, "a")
            directory.write_remote("file", b"b")
            wait_until(lambda: reader.read_byte() == "SIGBUS", "the end of the lease")
            return time.monotonic() - started_at < lease_s - 0.5

    wait_until(is_dropped_early, "a drop before the end of the lease")


def test_locks_add_no_system_calls_to_the_files_of_another_process(
    cluster, directory, prefix, tmp_path
):
    lock_count, file_count, path = 200, 10, tmp_path / "mount/data" / prefix
    put_files(directory, tmp_path / "source", lock_count)
    with cluster.start_mount(tmp_path / "mount") as daemon, LockProcess() as holder:
        for index in range(lock_count):
            descriptor = holder.open_file(path / f"files/{index}")
            assert holder.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        initial_count = read_process_field(daemon.pid, "io", "syscr")
        for index in range(file_count):
            (path / str(index)).write_bytes(b"content")
        read_count = read_process_field(daemon.pid, "io", "syscr") - initial_count
    # One walk through `/proc` for each lock would take at least 10 times as many.
    assert read_count < 2 * lock_count * file_count


def test_exit_of_a_holder_writes_its_files_back_once_for_all_locks(
    cluster, directory, prefix, tmp_path
):
    lock_count, path = 100, tmp_path / "mount/data" / prefix
    put_files(directory, tmp_path / "source", lock_count)
    with cluster.start_mount(tmp_path / "mount") as daemon:
        with LockProcess() as holder:
            descriptors = [holder.open_file(path / f"files/{it}") for it in range(lock_count)]
            for descriptor in descriptors:
                assert holder.run_call("wait_for_lock", descriptor, "flock", "EX") is None
            for descriptor in descriptors:
                assert holder.run_call("pread", descriptor, 1, 0) == b"a"
            watchdog_id = find_watchdog(daemon)
            initial_count = read_process_field(watchdog_id, "io", "syscw")
        for index in range(lock_count):
            subprocess.run(["flock", "--shared", path / f"files/{index}", "true"], check=True)
        notification_count = read_process_field(watchdog_id, "io", "syscw") - initial_count
    # Each writeback takes two. One for each pair of files would give `lock_count ** 2`.
    assert notification_count < lock_count**2 / 3


@pytest.mark.parametrize("is_read", [False, True])
def test_closed_temporary_files_free_their_spool(cluster, prefix, tmp_path, is_read):
    options = "--spool-limit", "4MiB", "--cache-dir", tmp_path
    with cluster.start_mount(tmp_path / "mount", *options):
        for _ in range(20):
            with open(tmp_path / "mount/data" / prefix, "w+b", buffering=0) as file:
                os.unlink(file.name)
                assert file.write(b"a" * MIB) == MIB
                assert not is_read or os.pread(file.fileno(), MIB, 0) == b"a" * MIB


def test_open_output_files_keep_their_bytes_in_the_spool(cluster, directory, prefix, tmp_path):
    chunk_bytes, file_count, piece_count = 4 * MIB, 64, 11
    pieces = [os.urandom(400_000) for _ in range(piece_count)]
    with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path) as daemon:
        paths = [tmp_path / "mount/data" / prefix / str(index) for index in range(file_count)]
        descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
        initial_kib = read_process_field(daemon.pid, "status", "RssAnon")
        for piece in pieces[:-1]:
            for descriptor in descriptors:
                os.write(descriptor, piece)
        added_kib = read_process_field(daemon.pid, "status", "RssAnon") - initial_kib
        # The last file completes a chunk whose start is only in the spool, and then changes it.
        os.write(descriptors[-1], pieces[-1])
        os.pwrite(descriptors[-1], b"header", 0)
        for path in paths[:-1]:
            path.unlink()
        for descriptor in descriptors:
            os.close(descriptor)
    assert added_kib * 1024 < file_count * chunk_bytes / 2
    assert directory.read_remote(paths[-1].name) == b"header" + b"".join(pieces)[6:]
