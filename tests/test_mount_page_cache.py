"""The kernel's pages and length of a file, while its content changes without them."""

import ctypes
import errno
import fcntl
import mmap
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest

from concurrent_mounts import run_workload
from local_cluster import pause_processes, wait_until
from mount_helpers import (
    LEASE_BOUND_S,
    MIB,
    append_bytes,
    expect_errno,
    map_without_descriptor,
    repeat_in_thread,
    run_asynchronous_io,
)
from test_mount_pinned_pages import start_read

LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def test_cached_last_page_never_shows_zeros_for_an_append(directory, second_directory):
    initial_length = 16 * MIB + 5
    directory.write_remote("log", b"a" * initial_length)
    (directory / "log").read_bytes()
    with open(directory / "log", "rb", buffering=0) as follower:

        def read_tail() -> bytes:
            tail = os.pread(follower.fileno(), 100, initial_length)
            assert tail == b"b" * len(tail)
            return tail

        with repeat_in_thread(read_tail):
            for append_count in range(1, 11):
                (directory / "log").read_bytes()
                append_bytes(second_directory / "log", b"b")
                os.stat(directory / "log")
                assert len(read_tail()) == append_count


def test_modified_mapping_keeps_the_append_of_another_mount(directory, second_directory):
    directory.write_remote("file", b"a" * 1000)
    with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"A"
        append_bytes(second_directory / "file", b"appended")
        assert os.stat(directory / "file").st_size == 1008
        mapping.flush()
    assert directory.read_remote("file") == b"A" + b"a" * 999 + b"appended"


def test_open_during_a_listing_has_the_length_of_the_last_append(directory, second_directory):
    directory.write_remote("log", b"a")
    for length in range(2, 12):
        with os.scandir(directory.path) as listing:
            next(listing)
            append_bytes(second_directory / "log", b"a")
            with open(directory / "log", "rb") as file:
                assert file.read() == b"a" * length


def test_open_beside_a_polling_reader_has_the_length_of_the_last_append(
    directory, second_directory
):
    directory.write_remote("log", b"")
    with open(directory / "log", "rb") as reader:
        # The kernel discards the reply to a lookup if another reply overtakes it.
        def refresh_attributes() -> None:
            at_empty_path, at_statx_force_sync, statx_size = 0x1000, 0x2000, 0x200
            flags, output = at_empty_path | at_statx_force_sync, ctypes.create_string_buffer(256)
            assert LIBC.statx(reader.fileno(), b"", flags, statx_size, output) == 0

        with repeat_in_thread(refresh_attributes):
            for length in range(1, 31):
                append_bytes(second_directory / "log", b"a")
                with open(directory / "log", "rb", buffering=0) as file:
                    assert file.seek(0, os.SEEK_END) == length


STORER_SOURCE = """
import itertools, mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(flush=True)
for count in itertools.count():
    mapping[0] = count % 256
"""


def test_mapping_does_not_undo_writes_to_other_bytes_of_its_page(directory):
    directory.write_remote("file", b"." * 2000)
    argv = [sys.executable, "-c", STORER_SOURCE, directory / "file"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as storer:
        try:
            storer.stdout.readline()
            with open(directory / "file", "r+b", buffering=0) as file:
                for offset in range(1000, 3000):
                    os.pwrite(file.fileno(), b"w", offset)
            assert storer.poll() is None
        finally:
            storer.kill()
    assert directory.read_remote("file")[1:] == b"." * 999 + b"w" * 2000


def test_writeback_of_the_last_page_shows_no_zeros_for_an_append(directory):
    directory.write_remote("file", b"a")
    (directory / "file").read_bytes()
    with (
        open(directory / "file", "rb", buffering=0) as reader,
        open(directory / "file", "r+b", buffering=0) as editor,
        open(directory / "file", "ab", buffering=0) as appender,
        mmap.mmap(editor.fileno(), 0) as mapping,
        open(os.memfd_create("copy"), "r+b", buffering=0) as copy,
    ):

        def write_back_page() -> None:
            # Unlike a store, this lets other threads run during the page fault.
            os.preadv(copy.fileno(), [mapping], 0)
            offset, sync_file_range_write = ctypes.c_long(0), 2
            assert LIBC.sync_file_range(editor.fileno(), offset, offset, sync_file_range_write) == 0

        def read_page() -> None:
            copy.seek(1)
            length = os.sendfile(copy.fileno(), reader.fileno(), 0, mmap.PAGESIZE)
            assert os.pread(copy.fileno(), length, 1) == b"a" * length

        copy.write(b"a")
        with repeat_in_thread(write_back_page), repeat_in_thread(read_page):
            for _ in range(300):
                appender.write(b"a")
    assert directory.read_remote("file") == b"a" * 301


def test_writeback_during_an_unfinished_append_keeps_its_bytes(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("file", b"a")
    directory.write_remote("source", b"c")
    with (
        cluster.start_mount(tmp_path) as source_daemon,
        open(tmp_path / "data" / prefix / "source", "rb") as source_file,
        mmap.mmap(source_file.fileno(), 0, access=mmap.ACCESS_COPY) as source,
        open(directory / "file", "r+b", buffering=0) as editor,
        open(directory / "file", "ab", buffering=0) as appender,
        open(os.memfd_create("edit"), "r+b", buffering=0) as edit,
        map_without_descriptor(editor.fileno(), 1) as mapping,
        ThreadPoolExecutor(1) as pool,
    ):
        edit.write(b"A")
        # A request takes 256 buffers. The page fault for the next one delays the new length.
        buffers = [b"b" * 32] * 256 + [source]
        thread_id = pool.submit(threading.get_native_id).result()
        with pause_processes([source_daemon.pid]):
            append = pool.submit(os.writev, appender.fileno(), buffers)
            wait_channel = Path(f"/proc/self/task/{thread_id}/wchan")
            wait_until(lambda: "folio_wait" in wait_channel.read_text(), "the page fault")
            os.preadv(edit.fileno(), [mapping], 0)
            offset, write_and_wait = ctypes.c_long(0), 7
            assert LIBC.sync_file_range(editor.fileno(), offset, offset, write_and_wait) == 0
            os.preadv(edit.fileno(), [mapping], 0)
        assert append.result() == 256 * 32 + 1
    assert directory.read_remote("file") == b"A" + b"b" * 256 * 32 + b"c"


@pytest.mark.parametrize(
    "mount_name",
    [
        "mount",
        pytest.param(
            "isolated_mount",
            marks=pytest.mark.xfail(strict=True, reason="the request names no thread"),
        ),
    ],
)
def test_append_waits_for_a_reader_that_may_hold_the_old_last_page(
    cluster, directory, prefix, tmp_path, request, mount_name
):
    directory.write_remote("log", b"a")
    directory.write_remote("other", bytes(3 * MIB))
    path = request.getfixturevalue(mount_name) / "data" / prefix / "log"
    durations_s = []
    with (
        cluster.start_mount(tmp_path) as other_daemon,
        open(tmp_path / "data" / prefix / "other", "rb") as other,
        open(path, "rb") as reader,
        open(path, "ab", buffering=0) as appender,
        open(os.memfd_create("copy"), "wb") as copy,
        ThreadPoolExecutor(1) as pool,
    ):
        for offset in range(0, 3 * MIB, MIB):
            assert pool.submit(os.sendfile, copy.fileno(), reader.fileno(), 0, 4096).result() > 0
            # No call holds a reader between its page and the length. In `/proc`, a sleep for any
            # page looks the same.
            with pause_processes([other_daemon.pid]):
                start_read(pool, partial(os.sendfile, copy.fileno(), other.fileno(), offset, 1))
                start_time = time.monotonic()
                appender.write(b"b")
                durations_s.append(time.monotonic() - start_time)
    # These are the timeouts for a sleeping reader and for a runnable one.
    assert 0.25 <= min(durations_s) < 10


@contextmanager
def lock_after_change(directory, second_directory, flags: int, length: int) -> Iterator[int]:
    """Open a file of 10 bytes, let the second mount give it `length` bytes, and lock it."""
    directory.write_remote("file", b"a" * 10)
    descriptor = os.open(directory / "file", flags)
    try:
        if length > 10:
            append_bytes(second_directory / "file", b"b" * (length - 10))
        else:
            os.truncate(second_directory / "file", length)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.parametrize("length", [3, 20, 4097])
def test_lock_gives_appends_the_current_end(directory, second_directory, length):
    with lock_after_change(directory, second_directory, os.O_WRONLY, length) as descriptor:
        os.pwritev(descriptor, [b"c"], 0, os.RWF_APPEND)
    assert directory.read_remote("file") == (b"a" * 10).ljust(length, b"b")[:length] + b"c"
    flags = os.O_WRONLY | os.O_APPEND
    with lock_after_change(directory, second_directory, flags, length) as descriptor:
        os.write(descriptor, b"c")
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == length + 1


def test_lock_moves_a_descriptor_that_has_appended_to_a_rewritten_file(directory, second_directory):
    directory.write_remote("log", b"old")
    with open(directory / "log", "ab", buffering=0) as file:
        (second_directory / "log").write_bytes(b"new")
        file.write(b"a")
        os.fsync(file.fileno())
        append_bytes(second_directory / "log", b"b")
        fcntl.flock(file, fcntl.LOCK_EX)
        assert file.seek(0, os.SEEK_END) == len(b"newab")


def test_lock_lets_a_mapping_store_into_appended_bytes(directory, second_directory):
    with lock_after_change(directory, second_directory, os.O_RDWR, 20) as descriptor:
        # Python's `mmap` would call `fstat`, which gives the kernel the length.
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = LIBC.mmap(None, 20, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        assert ctypes.string_at(address, 20) == b"a" * 10 + b"b" * 10
        ctypes.memmove(address + 15, b"ccc", 3)
        assert LIBC.munmap(ctypes.c_void_p(address), 20) == 0
    assert directory.read_remote("file") == b"a" * 10 + b"bbbbbcccbb"


def test_rename_publishes_the_stores_of_a_mapping(directory, second_directory):
    with open(directory / "temporary", "w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"a" * MIB
            os.rename(directory / "temporary", directory / "result")
            # A child process would close the descriptor, and so commit the file.
            assert (second_directory / "result").read_bytes().count(b"a") == MIB


def test_rename_of_a_directory_publishes_its_open_files(directory, second_directory):
    (directory / "temporary/part").mkdir(parents=True)
    with open(directory / "temporary/part/file", "wb", buffering=0) as file:
        file.write(b"content")
        os.rename(directory / "temporary", directory / "result")
        assert (second_directory / "result/part/file").read_bytes() == b"content"


def test_fallocate_does_not_rely_on_an_outdated_length(directory, second_directory):
    directory.write_remote("file", b"a" * 1000)
    with open(directory / "file", "r+b") as file:
        os.truncate(second_directory / "file", 0)
        with expect_errno(errno.ESTALE):
            os.posix_fallocate(file.fileno(), 0, 500)


def test_asynchronous_append_keeps_its_parts_in_order(directory):
    content = b"".join(bytes([index]) * MIB for index in range(32))
    descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
    assert run_asynchronous_io("pwrite", descriptor, bytearray(content)) == len(content)
    os.close(descriptor)
    assert directory.read_remote("file")[::MIB] == bytes(range(32))


def test_copy_file_range_sees_an_append_without_another_call(directory, second_directory):
    for name in "source", "edited":
        directory.write_remote(name, b"a")
    with (
        open(directory / "source", "rb") as source,
        open(directory / "edited", "r+b", buffering=0) as edited,
        open(directory / "copy", "wb") as copy,
    ):
        for name in "edited", "source":
            append_bytes(second_directory / name, b"b")
        wait_until(
            lambda: os.copy_file_range(source.fileno(), copy.fileno(), 1, 1, 0) == 1,
            "the appended byte",
            3 * LEASE_BOUND_S,
        )
        # No call has shown that append, so a write at the old end must not replace it.
        with expect_errno(errno.ESTALE):
            os.pwrite(edited.fileno(), b"c", 1)
            os.fsync(edited.fileno())
        with suppress(OSError):
            edited.close()
    assert [directory.read_remote(name) for name in ("copy", "edited")] == [b"b", b"ab"]


def test_concurrent_programs_on_two_mounts_see_and_keep_every_byte(
    directory, second_directory, tmp_path
):
    assert run_workload(directory.path, second_directory, tmp_path, duration_s=10) > 0


def test_truncating_open_beside_appends_shows_no_zeros(directory):
    directory.write_remote("log", b"a")
    (directory / "log").read_bytes()
    with (
        open(directory / "log", "rb", buffering=0) as reader,
        open(directory / "log", "ab", buffering=0) as appender,
        open(os.memfd_create("copy"), "r+b", buffering=0) as copy,
    ):

        def read_page() -> None:
            copy.seek(0)
            length = os.sendfile(copy.fileno(), reader.fileno(), 0, mmap.PAGESIZE)
            assert os.pread(copy.fileno(), length, 0) == b"a" * length

        with repeat_in_thread(lambda: appender.write(b"a")), repeat_in_thread(read_page):
            for _ in range(300):
                open(directory / "log", "wb").close()


def test_cached_reader_never_sees_zeros_for_truncated_bytes(directory):
    length = 16 * mmap.PAGESIZE
    directory.write_remote("file", b"a" * length)
    (directory / "file").read_bytes()
    with open(directory / "file", "rb", buffering=0) as reader:

        def read_file() -> None:
            assert b"\0" not in os.pread(reader.fileno(), length, 0)

        def truncate_file() -> None:
            # The reader then runs first when both get their replies.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            for new_length in reversed(range(0, length, mmap.PAGESIZE)):
                os.truncate(directory / "file", new_length)

        with repeat_in_thread(read_file), ThreadPoolExecutor(1) as pool:
            pool.submit(truncate_file).result()
