"""No change is visible before the data of a process that has already exited."""

import errno
import json
import os
import socket
import subprocess
import sys

import pytest

from local_cluster import pause_processes
from mount_helpers import MIB, append_bytes, expect_errno, wait_for_request

OUTPUT_BYTES = 32 * MIB
PRODUCER_SOURCE = f"""
import ctypes, os, sys
from mount_helpers import map_without_descriptor
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, {OUTPUT_BYTES})
with map_without_descriptor(descriptor, {OUTPUT_BYTES}) as mapping:
    os.close(descriptor)
    ctypes.memset(mapping, ord("x"), {OUTPUT_BYTES})
    os._exit(0)
"""


def append_synchronously(path) -> None:
    with open(path, "ab", buffering=0) as file:
        os.pwritev(file.fileno(), [b"done"], -1, os.RWF_DSYNC)


CHANGES = {
    "create": lambda path: path.with_name("done").touch(),
    "mkdir": lambda path: path.with_name("done").mkdir(),
    "append": lambda path: append_bytes(path, b"done"),
    "synchronous append": append_synchronously,
    "truncate": lambda path: os.truncate(path, 0),
    "rename": lambda path: path.rename(path.with_name("done")),
    "unlink": lambda path: path.unlink(),
    "chmod": lambda path: path.chmod(0o400),
}


def run_producer(output_path) -> None:
    argv = [sys.executable, "-c", PRODUCER_SOURCE, output_path]
    subprocess.run(argv, cwd=os.path.dirname(__file__), check=True)


@pytest.mark.parametrize("change", CHANGES)
def test_change_follows_the_stores_into_a_mapping_without_a_descriptor(directory, change):
    directory.write_remote("state", b"running")
    run_producer(directory / "output")
    CHANGES[change](directory / "state")
    assert directory.read_remote("output").count(b"x") == OUTPUT_BYTES


def test_markers_follow_the_stores_of_many_short_jobs(cluster, directory):
    """Before Linux 6.16, the release of each job races with its marker."""
    job_count = 50
    source = f"""
import ctypes, os, sys
from mount_helpers import map_without_descriptor
for index in range({job_count}):
    if os.fork() == 0:
        descriptor = os.open(f"{{sys.argv[1]}}/{{index}}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 65536)
        with map_without_descriptor(descriptor, 65536) as mapping:
            os.close(descriptor)
            ctypes.memset(mapping, 1, 65536)
            os._exit(0)
    assert os.wait()[1] == 0
    os.mkdir(f"{{sys.argv[1]}}/{{index}}.done")
"""
    argv = [sys.executable, "-c", source, directory.path]
    subprocess.run(argv, cwd=os.path.dirname(__file__), check=True)
    entries = map(
        json.loads, cluster.run("ls", "--json", directory.remote_path).stdout.splitlines()
    )
    versions = {os.path.basename(entry["path"]): int(entry["version"]) for entry in entries}
    assert [it for it in range(job_count) if versions[f"{it}.done"] < versions[str(it)]] == []


def test_marker_fails_once_if_the_stores_of_its_job_are_refused(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, OUTPUT_BYTES * 3 // 2)
    run_producer(mount / prefix / "output")
    with expect_errno(errno.EIO):
        (mount / prefix / "done").mkdir()
    (mount / prefix / "later").mkdir()


def test_change_follows_the_close_of_a_killed_process(cluster, directory):
    directory.write_remote("output", b"")
    source = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
os.write(descriptor, b"x" * {OUTPUT_BYTES})
input("written\\n")
os.close(descriptor)
"""
    argv = [sys.executable, "-c", source, directory / "output"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as job:
        job.stdout.readline()
        with pause_processes(cluster.list_peer_process_ids()):
            job.stdin.write(b"\n")
            wait_for_request(job)
            job.kill()
            job.wait()
    (directory / "done").mkdir()
    entries = [cluster.get_entry(f"{directory.remote_path}/{it}") for it in ("output", "done")]
    assert entries[0]["size"] == OUTPUT_BYTES and entries[0]["version"] < entries[1]["version"]


@pytest.mark.parametrize("change", [*CHANGES, "other directory", "other session"])
def test_marker_fails_once_if_the_output_conflicts_at_the_exit_of_its_job(directory, change):
    directory.write_remote("state", b"running")
    directory.write_remote("output", b"old")
    (directory / "markers").mkdir()
    source = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'x'); input('written')"
    argv = [sys.executable, "-c", source, directory / "output"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        job.stdout.read(1)
        directory.write_remote("output", b"remote")
        job.communicate(b"\n")
    assert job.returncode == 0
    if change == "other session":
        assert subprocess.run(["mkdir", directory / "done"], start_new_session=True).returncode == 1
    with expect_errno(errno.EIO):
        CHANGES.get(change, lambda _: (directory / "markers/done").mkdir())(directory / "state")
    (directory / "later").mkdir()


@pytest.mark.parametrize("is_closed", [True, False])
def test_conflict_at_the_release_of_another_descriptor_is_reported_once(directory, is_closed):
    """The job's `close` reports it. The marker does if the job exits instead."""
    directory.write_remote("output", b"old")
    source = """
import ctypes, mmap, os, sys
descriptor, libc, zero = os.open(sys.argv[1], os.O_RDWR), ctypes.CDLL(None), ctypes.c_long(0)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(3), 3, mmap.MAP_SHARED, descriptor, zero)
ctypes.memmove(address, b"new", 3)
assert libc.sync_file_range(descriptor, zero, zero, 7) == 0
if input("stored"):
    os.close(descriptor)
"""
    # The end of a socket releases the descriptors in it without a flush.
    sender, receiver = socket.socketpair()
    with sender, receiver:
        with open(directory / "output", "ab") as file:
            socket.send_fds(sender, [b"."], [file.fileno()])
        argv = [sys.executable, "-c", source, directory / "output"]
        job = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.read(1)
        directory.write_remote("output", b"remote")
    with job:
        (directory / "unrelated").mkdir()
        job.communicate(b"close\n" if is_closed else b"\n")
    assert job.returncode == is_closed
    if not is_closed:
        with expect_errno(errno.EIO):
            (directory / "done").mkdir()
    (directory / "done").mkdir()
