"""Reads and writes by io_uring and AIO."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import TIMEOUT_S, pause_processes, start_cluster, wait_until
from mount_helpers import (
    MIB,
    append_bytes,
    count_waiting_threads,
    repeat_in_thread,
    run_asynchronous_io,
)
from test_mount_concurrent_reads import kill_on_failure
from test_mount_pinned_pages import SOURCE_FLAGS

IORING_OP_READ, IORING_OP_WRITE = 22, 23
CURRENT_POSITION = -1


def run_io_uring(opcode, descriptor, buffer, offset):
    """Run one operation, and return its result."""
    io_uring_setup, io_uring_enter, entries_offset = 425, 426, 0x10000000
    libc, parameters = ctypes.CDLL(None), (ctypes.c_uint32 * 30)()
    ring_descriptor = libc.syscall(io_uring_setup, 1, parameters)
    if ring_descriptor < 0:
        pytest.skip("the kernel refuses io_uring")
    tail_offset, completions_offset = parameters[11], parameters[25]
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    with (
        open(ring_descriptor, "rb", buffering=0),
        mmap.mmap(ring_descriptor, mmap.PAGESIZE) as ring,
        mmap.mmap(ring_descriptor, 64, offset=entries_offset) as entry,
    ):
        struct.pack_into("B3xiqQI", entry, 0, opcode, descriptor, offset, address, len(buffer))
        struct.pack_into("I", ring, tail_offset, 1)
        assert libc.syscall(io_uring_enter, ring_descriptor, 1, 1, 1, None, None) == 1
        return struct.unpack_from("8xi", ring, completions_offset)[0]


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR | os.O_DIRECT])
def test_io_uring_read_stops_at_the_end_of_the_file(directory, flags):
    directory.write_remote("file", b"abc")
    buffer = bytearray(8)
    with open(os.open(directory / "file", flags), "rb") as file:
        byte_count = run_io_uring(IORING_OP_READ, file.fileno(), buffer, 0)
    assert buffer[:byte_count] == b"abc"


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_DIRECT])
def test_io_uring_writes_at_the_current_position_follow_each_other(directory, flags):
    directory.write_remote("file", b"xx")
    with open(os.open(directory / "file", flags), "wb") as file:
        for content in b"a", b"b":
            run_io_uring(IORING_OP_WRITE, file.fileno(), bytearray(content), CURRENT_POSITION)
    assert directory.read_remote("file") == b"ab"


@pytest.mark.parametrize("flags", SOURCE_FLAGS.values(), ids=SOURCE_FLAGS)
def test_io_uring_reads_at_the_current_position_follow_each_other(directory, flags):
    directory.write_remote("file", b"ab")
    buffers = [bytearray(1), bytearray(1)]
    with open(os.open(directory / "file", flags), "rb") as file:
        for buffer in buffers:
            assert run_io_uring(IORING_OP_READ, file.fileno(), buffer, CURRENT_POSITION) == 1
    assert b"".join(buffers) == b"ab"


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR | os.O_DIRECT])
def test_failed_io_uring_write_keeps_the_append_of_another_host(directory, second_directory, flags):
    directory.write_remote("file", b"a")
    with open(os.open(directory / "file", flags), "wb", 0) as file:
        append_bytes(second_directory / "file", b"b")
        assert run_io_uring(IORING_OP_WRITE, file.fileno(), bytearray(1), 1 << 62) == -errno.EFBIG
    assert directory.read_remote("file") == b"ab"


@pytest.mark.parametrize("error", [errno.EFBIG, errno.EFAULT], ids=errno.errorcode.get)
@pytest.mark.parametrize("interface", ["aio", "io_uring"])
@pytest.mark.parametrize("flag", [os.O_DIRECT, os.O_APPEND], ids=["O_DIRECT", "O_APPEND"])
def test_failed_direct_write_keeps_the_append_of_another_host(
    directory, second_directory, interface, error, flag
):
    directory.write_remote("file", b"a")
    # The kernel refuses an unmapped buffer without a request.
    unmapped_buffer = (ctypes.c_char * 1).from_address(1)
    buffer, offset = (bytearray(1), 1 << 62) if error == errno.EFBIG else (unmapped_buffer, 1)
    with open(os.open(directory / "file", os.O_WRONLY | flag & os.O_APPEND), "wb", 0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, flag & os.O_DIRECT)
        append_bytes(second_directory / "file", b"b")
        if interface == "aio":
            assert run_asynchronous_io("pwrite", file.fileno(), buffer, offset) == -error
        else:
            assert run_io_uring(IORING_OP_WRITE, file.fileno(), buffer, offset) == -error
    assert directory.read_remote("file") == b"ab"


@pytest.mark.parametrize("flags", [0, os.O_APPEND], ids=["write", "append"])
def test_extension_in_over_64_parts_completes_beside_a_modified_mapping(
    cluster, directory, prefix, tmp_path, flags
):
    directory.write_remote("file", b"a")
    content = b"".join(bytes([index]) * MIB for index in range(1, 81))
    path = tmp_path / "data" / prefix / "file"
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(os.open(path, os.O_RDWR | os.O_DIRECT | flags), "r+b", buffering=0) as file,
        open(os.memfd_create("edit"), "r+b", buffering=0) as edit,
        mmap.mmap(file.fileno(), 0) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):
        edit.write(b"A")
        # Unlike a store, this lets other threads run during the page fault.
        with (
            repeat_in_thread(lambda: os.preadv(edit.fileno(), [mapping], 0)),
            kill_on_failure(daemon),
        ):
            write = pool.submit(run_asynchronous_io, "pwrite", file.fileno(), bytearray(content), 1)
            assert write.result(TIMEOUT_S) == len(content)
    is_intact = directory.read_remote("file") == b"A" + content
    assert is_intact


def test_signal_ends_a_direct_read_in_an_outage(tmp_path):
    path = tmp_path / "mount/data/file"
    with start_cluster(tmp_path / "cluster", peer_count=3) as cluster:
        cluster.run("put", "-", "/data/file", input=os.urandom(8 * MIB))
        with (
            cluster.start_mount(tmp_path / "mount"),
            open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb") as source,
            pause_processes(cluster.list_peer_process_ids()),
            subprocess.Popen(["dd", "bs=8M", "of=/dev/null"], stdin=source) as reader,
        ):
            pattern = "request_wait_answer|fuse|folio_wait"
            wait_until(lambda: count_waiting_threads(reader.pid, pattern), "the read")
            reader.kill()
            assert reader.wait(20) == -signal.SIGKILL
