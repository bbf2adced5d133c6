"""Reads that the kernel ends at its own length, in a file that another client has replaced."""

import errno
import fcntl
import os
from contextlib import ExitStack

import pytest

from local_cluster import wait_until
from lock_helpers import run_local_call
from mount_helpers import create_directory
from test_mount_asynchronous_io import IORING_OP_READ, run_io_uring

OLD_CONTENT, NEW_CONTENT = b"old", b"longer"
OPEN_FLAGS = {
    "sendfile": os.O_RDONLY,
    "splice": os.O_RDONLY,
    "copy_file_range": os.O_RDONLY,
    "io_uring": os.O_RDONLY | os.O_DIRECT,
    "lock": os.O_RDONLY,
    "writer": os.O_RDWR,
}


def send_bytes(descriptor, offset):
    """Return up to 9 bytes at `offset`, or the name of the error."""
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
        result = run_local_call("sendfile", copy.fileno(), descriptor, offset, 9)
        return os.pread(copy.fileno(), result, 0) if isinstance(result, int) else result


@pytest.fixture(scope="module")
def stale_files(cluster, mount):
    """Yield a directory, and for each key of `OPEN_FLAGS` a descriptor whose lease has ended."""
    directory = create_directory(cluster, mount, "replaced-files")
    with ExitStack() as stack:
        descriptors = {}
        for name, flags in OPEN_FLAGS.items():
            directory.write_remote(name, OLD_CONTENT)
            descriptors[name] = os.open(directory / name, flags)
            stack.callback(os.close, descriptors[name])
            assert send_bytes(descriptors[name], 0) == OLD_CONTENT
        for name in OPEN_FLAGS:
            directory.write_remote(name, NEW_CONTENT)
        for descriptor in descriptors.values():
            wait_until(lambda it=descriptor: send_bytes(it, 0) == "ESTALE", "the end of the lease")
        yield directory, descriptors


@pytest.mark.parametrize("method", ["sendfile", "splice", "copy_file_range", "io_uring"])
def test_read_at_the_old_end_fails(stale_files, method):
    directory, descriptors = stale_files
    descriptor, pipe = descriptors[method], os.pipe()

    def read_at(offset):
        if method == "sendfile":
            return send_bytes(descriptor, offset) or 0
        if method == "splice":
            return run_local_call("splice", descriptor, pipe[1], 9, offset)
        if method == "copy_file_range":
            return run_local_call("copy_file_range", descriptor, copy.fileno(), 9, offset)
        result = run_io_uring(IORING_OP_READ, descriptor, bytearray(9), offset)
        return errno.errorcode.get(-result, result)

    with open(pipe[0]), open(pipe[1], "w"), open(directory / f"{method}-copy", "wb") as copy:
        wait_until(lambda: read_at(len(OLD_CONTENT)) != 0, "a result other than the end", 20)
        # The reply to `fstat` must not give the kernel the old length again.
        assert os.fstat(descriptor).st_size == len(OLD_CONTENT)
        assert [read_at(offset) for offset in range(9)] == ["ESTALE"] * 9
    assert run_local_call("lseek", descriptor, 0, os.SEEK_END) == "ESTALE"
    assert (directory / method).read_bytes() == NEW_CONTENT


def test_lock_gives_a_stale_reader_the_new_end(stale_files):
    descriptor = stale_files[1]["lock"]
    wait_until(lambda: send_bytes(descriptor, len(OLD_CONTENT)) == "ESTALE", "`ESTALE`", 20)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    assert send_bytes(descriptor, 0) == NEW_CONTENT
    assert os.lseek(descriptor, 0, os.SEEK_END) == len(NEW_CONTENT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a writer needs the kernel's length")
def test_sendfile_at_the_old_end_fails_for_a_writer(stale_files):
    descriptor = stale_files[1]["writer"]
    assert send_bytes(descriptor, len(OLD_CONTENT)) == "ESTALE"
