"""Writes that the kernel copies into its pages before the daemon sees them."""

import errno
import fcntl
import mmap
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import REPOSITORY, pause_processes, start_cluster, wait_until
from lock_helpers import LockProcess, run_local_call
from mount_helpers import (
    MIB,
    ByteReader,
    append_bytes,
    count_waiting_threads,
    expect_errno,
    find_watchdog,
    map_without_descriptor,
    repeat_in_thread,
    wait_for_request,
)
from test_mount_open_files import RWF_NOAPPEND
from test_mount_pinned_pages import start_read
from test_mount_replaced_files import send_bytes

PAGE_BYTES = mmap.PAGESIZE
LEASE_SECONDS = 9


def test_daemon_uses_no_interface_that_needs_the_right_to_trace():
    interfaces = r"/(?<!self/task/\{thread_id\}/)(syscall|mem|stack|personality)\b\""
    calls = r"\.(syscall|mem)\(\)|ptrace|process_vm_|pidfd_getfd"
    paths = list((REPOSITORY / "crates/heronfs-fuse/src").rglob("*.rs"))
    assert paths
    assert [
        path.name for path in paths if re.search(f"{interfaces}|{calls}", path.read_text())
    ] == []


def test_pages_that_are_loaded_again_during_a_write_have_its_bytes(tmp_path):
    content, path = b"b" * (2 * PAGE_BYTES + 8), tmp_path / "mount/data/file"
    with start_cluster(tmp_path / "cluster", peer_count=3) as cluster, ExitStack() as stack:
        cluster.run("put", "-", "/data/file", input=bytes(len(content)))
        stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        reader = stack.enter_context(open(path, "rb")).fileno()
        writer = stack.enter_context(open(os.open(path, os.O_WRONLY), "wb")).fileno()
        pool = stack.enter_context(ThreadPoolExecutor(1))
        os.pwrite(writer, b"a", 0)
        os.fsync(writer)
        offsets = range(0, len(content), PAGE_BYTES)
        assert [send_bytes(reader, offset)[0] for offset in offsets] == [ord("a"), 0, 0]
        # This recalls the directory's lease, which would confirm the version.
        cluster.run("mkdir", "/data/directory")
        # The first write to a version of this age waits up to 1 s for the index.
        time.sleep(1.1)
        with pause_processes(cluster.list_peer_process_ids()):
            write = start_read(pool, lambda: os.pwrite(writer, content, 0))
            # The kernel finds the time of the earlier write, and drops all pages.
            os.pread(reader, len(content), 0)
            assert write.result() == len(content)
        assert [send_bytes(reader, offset)[:8] for offset in offsets] == [content[:8]] * 3


def test_refused_write_leaves_no_bytes_in_a_mapping(directory):
    directory.write_remote("file", b"a" * 10)
    with (
        open(directory / "file", "a+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        mapping[:1] = b"A"
        with expect_errno(errno.EOPNOTSUPP):
            os.pwritev(file.fileno(), [b"b"], 5, RWF_NOAPPEND)
        assert mapping[:] == os.pread(file.fileno(), 99, 0) == b"A" + b"a" * 9
    assert directory.read_remote("file") == b"A" + b"a" * 9


def test_mapping_keeps_its_stores_into_a_page_that_a_write_has_filled(directory):
    directory.write_remote("file", b"a" * PAGE_BYTES)
    with open(directory / "file", "r+b", buffering=0) as file:
        assert file.read(1) == b"a"
        # This bypasses the page cache, so the daemon takes the page for outdated.
        with open(os.open(directory / "file", os.O_WRONLY | os.O_DIRECT), "wb") as direct:
            os.pwrite(direct.fileno(), b"x" * PAGE_BYTES, 0)
        os.pwrite(file.fileno(), b"b" * PAGE_BYTES, 0)
        with map_without_descriptor(file.fileno(), 1) as mapping:
            mapping[0] = b"c"
    assert directory.read_remote("file") == b"c" + b"b" * (PAGE_BYTES - 1)


def test_written_page_of_a_failed_draft_is_not_read_again(directory):
    directory.write_remote("file", b"a" * PAGE_BYTES)
    writer = os.open(directory / "file", os.O_RDWR)
    os.write(writer, b"b" * PAGE_BYTES)
    with open(directory / "file", "rb", buffering=0) as reader:
        assert reader.read(1) == b"b"
        directory.write_remote("file", b"c")
        assert run_local_call("close", writer) == "ESTALE"
        assert run_local_call("read", reader.fileno(), 1) == "ESTALE"


@pytest.mark.parametrize("flags", [0, os.O_DSYNC], ids=["plain", "O_DSYNC"])
def test_append_across_a_page_boundary_is_not_split_by_another_host(
    directory, second_directory, flags
):
    record_bytes, record_count = 3000, 100
    directory.write_remote("log", b"")

    def append_records(path, letter):
        with (
            open(os.open(path, os.O_RDWR | os.O_APPEND | flags), "r+b", buffering=0) as file,
            # Each of these lookups commits the draft if the other host has appended.
            repeat_in_thread(path.stat),
            repeat_in_thread(lambda: append_bytes(path, b"c" * record_bytes)),
        ):
            for _ in range(record_count):
                assert file.write(letter * record_bytes) == record_bytes

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(append_records, [directory / "log", second_directory / "log"], [b"a", b"b"]))
    content = directory.read_remote("log")
    records = [content[start:][:record_bytes] for start in range(0, len(content), record_bytes)]
    assert [len(set(record)) for record in records] == [1] * len(records)
    assert [content.count(letter) for letter in (b"a", b"b")] == [record_bytes * record_count] * 2
    assert (directory / "log").read_bytes() == (second_directory / "log").read_bytes() == content


def test_thread_reads_no_zeros_while_another_truncates_through_the_same_descriptor(directory):
    contents = set()

    def read_content():
        contents.add(os.pread(file.fileno(), 4 * PAGE_BYTES, 0))

    with (
        open(directory / "file", "w+b", buffering=0) as file,
        repeat_in_thread(read_content),
        repeat_in_thread(read_content),
    ):
        for _ in range(300):
            os.pwrite(file.fileno(), b"a" * (3 * PAGE_BYTES + 1), 0)
            # Within a page, the kernel itself zeroes bytes under a reader, also on a local disk.
            file.truncate(PAGE_BYTES)
    assert [len(content) for content in contents if 0 in content] == []


@pytest.mark.parametrize("mode", ["a+b", "ab"])
@pytest.mark.parametrize("record_bytes", [300_000, 3_000_000])
def test_full_spool_does_not_split_an_append(
    cluster, directory, prefix, tmp_path, mode, record_bytes
):
    directory.write_remote("log", b"")
    with (
        cluster.start_mount(tmp_path / "mount", "--spool-limit", "2MiB", "--cache-dir", tmp_path),
        open(tmp_path / "mount/data" / prefix / "log", mode, buffering=0) as file,
    ):
        for _ in range(8):
            assert file.write(b"a" * record_bytes) == record_bytes
            assert len(directory.read_remote("log")) % record_bytes == 0
        wait_until(lambda: directory.read_remote("log"), "a commit that frees the spool")


@pytest.mark.xfail(
    strict=True, raises=OSError, reason="`sendfile` may have used the appended bytes in that page"
)
def test_reader_of_only_the_old_bytes_of_a_page_follows_a_moved_append(directory, second_directory):
    directory.write_remote("log", b"a")
    with open(directory / "log", "a+b", buffering=0) as file:
        assert os.pread(file.fileno(), 1, 0) == b"a"
        file.write(b"c")
        append_bytes(second_directory / "log", b"b")
        os.fsync(file.fileno())
        assert os.pread(file.fileno(), 9, 0) == b"abc"


def test_outdated_mapping_does_not_show_the_pages_that_a_holder_has_written(directory):
    directory.write_remote("file", b"a" * 2 * PAGE_BYTES)
    with ByteReader(directory / "file", "mmap") as reader, open(directory / "file", "r+b") as file:
        assert reader.read_byte() == "a"
        directory.write_remote("file", b"b" * 2 * PAGE_BYTES)
        fcntl.flock(file, fcntl.LOCK_EX)
        # The first write drops its page in any case, because another thread has read that.
        for _ in range(2):
            os.pwrite(file.fileno(), b"c" * PAGE_BYTES, PAGE_BYTES)
        assert reader.read_byte(PAGE_BYTES) == "SIGBUS"
    assert directory.read_remote("file") == b"b" * PAGE_BYTES + b"c" * PAGE_BYTES


def test_unfinished_read_does_not_continue_in_the_pages_of_a_holder(
    cluster, directory, prefix, tmp_path
):
    length, first_page = 64 * PAGE_BYTES, bytearray(PAGE_BYTES)
    directory.write_remote("file", b"a" * length)
    directory.write_remote("output", bytes(length - PAGE_BYTES))
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(tmp_path / "data" / prefix / "output", "rb") as output,
        mmap.mmap(output.fileno(), 0, access=mmap.ACCESS_COPY) as mapping,
        open(directory / "file", "rb", buffering=0) as reader,
        LockProcess() as holder,
        ThreadPoolExecutor(1) as pool,
    ):
        descriptor = holder.open_file(directory / "file", os.O_RDONLY)
        assert reader.read() == b"a" * length
        # The kernel asks for the attributes again after 50 ms.
        time.sleep(0.1)
        with pause_processes([daemon.pid]):
            read = pool.submit(os.preadv, reader.fileno(), [first_page, mapping], 0)
            wait_until(lambda: first_page[-1], "the first page")
            wait_until(lambda: count_waiting_threads(os.getpid(), "folio_wait"), "the page fault")
            directory.write_remote("file", b"b" * length)
            assert holder.run_call("wait_for_lock", descriptor, "flock", "SH") is None
            assert holder.run_call("pread", descriptor, length, 0) in (b"b" * length, "ESTALE")
        byte_count = read.result()
        assert set((first_page + mapping[:])[:byte_count]) == {ord("a")}


@pytest.mark.parametrize("trigger", ["stat", "close", "lock"])
@pytest.mark.parametrize(
    ("flags", "first_buffers"),
    [
        (os.O_RDWR, [b"a" * (PAGE_BYTES - 1)]),
        (os.O_WRONLY | os.O_DSYNC, [b"a" * (PAGE_BYTES - 1)]),
        (os.O_WRONLY, [b"a"] * 256),
    ],
    ids=["readable", "synchronous", "direct"],
)
def test_append_whose_buffer_is_not_resident_is_not_split(
    cluster, directory, second_directory, prefix, tmp_path, flags, first_buffers, trigger
):
    directory.write_remote("log", b"c")
    directory.write_remote("source", b"a" * PAGE_BYTES)
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(tmp_path / "data" / prefix / "source", "rb") as source,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        open(os.open(directory / "log", flags | os.O_APPEND), "wb", buffering=0) as log,
        open(directory / "log", "rb") as reader,
        ThreadPoolExecutor(2) as pool,
    ):
        start_commit = {
            "stat": (directory / "log").stat,
            "close": lambda: os.close(os.dup(log.fileno())),
            "lock": lambda: fcntl.flock(reader, fcntl.LOCK_SH),
        }[trigger]
        with pause_processes([daemon.pid]):
            write = pool.submit(os.writev, log.fileno(), [*first_buffers, mapping])
            wait_until(lambda: count_waiting_threads(os.getpid(), "folio_wait"), "the page fault")
            append_bytes(second_directory / "log", b"b")
            commit = pool.submit(start_commit)
            time.sleep(0.3)
            append_bytes(second_directory / "log", b"b")
        byte_count = write.result()
        commit.result()
    assert byte_count == sum(map(len, first_buffers)) + PAGE_BYTES
    assert directory.read_remote("log") == b"cbb" + b"a" * byte_count


def test_append_from_a_mapping_of_its_own_file_needs_no_commit(
    cluster, directory, second_directory, prefix, tmp_path
):
    old_bytes = b"c" * 64 * PAGE_BYTES
    directory.write_remote("log", old_bytes)
    directory.write_remote("source", b"a" * PAGE_BYTES)
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(tmp_path / "data" / prefix / "source", "rb") as source,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        open(directory / "log", "rb") as reader,
        mmap.mmap(reader.fileno(), PAGE_BYTES, prot=mmap.PROT_READ) as own_mapping,
        open(directory / "log", "ab", buffering=0) as log,
        ThreadPoolExecutor(1) as pool,
    ):
        with pause_processes([daemon.pid]):
            write = pool.submit(os.writev, log.fileno(), [*[b"a"] * 256, mapping, own_mapping])
            wait_until(lambda: count_waiting_threads(os.getpid(), "folio_wait"), "the page fault")
            append_bytes(second_directory / "log", b"b")
            # The page of `own_mapping` is then read after the lease of the known version.
            time.sleep(LEASE_SECONDS)
        assert write.result(timeout=10) == 256 + 2 * PAGE_BYTES
    record = b"a" * (256 + PAGE_BYTES) + b"c" * PAGE_BYTES
    assert directory.read_remote("log") == old_bytes + b"b" + record


@pytest.mark.parametrize("call", ["fsync", "fchmod", "rename", "unlink", "ftruncate"])
def test_call_that_locks_the_inode_does_not_wait_for_the_append_of_another_thread(directory, call):
    directory.write_remote("log", b"c")
    with open(directory / "log", "a+b", buffering=0) as log, ThreadPoolExecutor(1) as pool:
        log.write(b"a")
        run_call = {
            "fsync": lambda: os.fsync(log.fileno()),
            "fchmod": lambda: os.fchmod(log.fileno(), 0o600),
            "rename": lambda: (directory / "log").rename(directory / "rotated"),
            "unlink": (directory / "log").unlink,
            "ftruncate": lambda: log.truncate(2),
        }[call]
        pool.submit(run_call).result(timeout=10)
        assert os.pread(log.fileno(), 9, 0) == b"ca"


def test_reader_of_moved_appends_does_not_get_the_pages_of_a_new_reader(
    directory, second_directory
):
    directory.write_remote("log", b"a")
    with (
        open(directory / "log", "ab", buffering=0) as log,
        ByteReader(directory / "log", "sendfile") as reader,
    ):
        log.write(b"c")
        assert reader.read_byte(1) == "c"
        append_bytes(second_directory / "log", b"b")
        os.fsync(log.fileno())
        assert (directory / "log").read_bytes() == b"abc"
        assert reader.read_byte(1) == "ESTALE"


def test_reader_of_lost_stores_does_not_continue_without_them(directory, second_directory):
    directory.write_remote("file", b"a")
    with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        with ByteReader(directory / "file", "pread") as reader:
            mapping[:1] = b"c"
            assert reader.read_byte() == "c"
            append_bytes(second_directory / "file", b"b")
            with expect_errno(errno.ESTALE):
                mapping.flush()
            assert reader.read_byte() == "ESTALE"
        mapping.close()
        with expect_errno(errno.ESTALE):
            file.close()
    assert (directory / "file").read_bytes() == b"ab"


def test_store_that_a_refused_write_has_replaced_is_not_acknowledged(directory):
    directory.write_remote("file", b"a")
    with LockProcess() as outdated, LockProcess() as holder:
        descriptor = outdated.open_file(directory / "file", os.O_WRONLY)
        lock = holder.open_file(directory / "file")
        assert outdated.run_call("pwrite", descriptor, b"a", 0) == 1
        assert outdated.run_call("fsync", descriptor) is None
        directory.write_remote("file", b"b")
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        assert holder.run_call("store_mapped_byte", lock, b"c") is None
        assert outdated.run_call("pwrite", descriptor, b"d", 0) == "ESTALE"
        assert holder.run_call("fsync", lock) == "ESTALE"
    assert directory.read_remote("file") == b"b"


def fail_descriptor(process: LockProcess, descriptor: int, remote_path: Path) -> None:
    """Fail the commit of a write to the last of `MIB` bytes, whose page is not cached."""
    assert process.run_call("pwrite", descriptor, b"x", MIB - 1) == 1
    append_bytes(remote_path, b"b")
    assert process.run_call("fsync", descriptor) == "ESTALE"


def test_reader_of_a_refused_writeback_does_not_continue_without_it(directory, second_directory):
    directory.write_remote("file", b"a" * MIB)
    with LockProcess() as failed, ByteReader(directory / "file", "pread") as reader:
        assert reader.read_byte() == "a"
        descriptor = failed.open_file(directory / "file")
        fail_descriptor(failed, descriptor, second_directory / "file")
        assert failed.run_call("create_writable_mapping", descriptor) is None
        # The reader loads the page, which the failed descriptor could not.
        assert reader.read_byte() == "a"
        assert failed.run_call("store_mapped_byte", descriptor, b"c") is None
        assert failed.run_call("fsync", descriptor) == "ESTALE"
        assert reader.read_byte() == "ESTALE"
    assert (directory / "file").read_bytes() == b"a" * MIB + b"b"


def test_failed_mapping_does_not_fail_the_stores_of_a_new_one(directory, second_directory):
    directory.write_remote("file", b"a" * MIB)
    with LockProcess() as failed, LockProcess() as writer:
        failed_descriptor = failed.open_file(directory / "file")
        fail_descriptor(failed, failed_descriptor, second_directory / "file")
        descriptor = writer.open_file(directory / "file")
        assert writer.run_call("store_mapped_byte", descriptor, b"c") is None
        # The kernel writes the pages of an inode back through its latest mapping.
        assert failed.run_call("create_writable_mapping", failed_descriptor) is None
        assert writer.run_call("store_mapped_byte", descriptor, b"d") is None
        assert writer.run_call("fsync", descriptor) is None
    assert directory.read_remote("file") == b"d" + b"a" * (MIB - 1) + b"b"


def test_sync_of_the_mount_point_does_not_block_the_commit_that_it_awaits(
    cluster, directory, prefix, tmp_path
):
    """The kernel locks the root during its `fsync`, and the release needs the watchdog."""
    directory.write_remote("log", b"a")
    root_path = tmp_path / "mount"
    path = root_path / "data" / prefix / "log"
    with cluster.start_mount(root_path) as daemon, LockProcess() as syncer, LockProcess() as writer:
        root = syncer.open_file(root_path, os.O_RDONLY)
        log = writer.open_file(path, os.O_WRONLY | os.O_APPEND)
        with ExitStack() as stack:
            with open(path, "r+b") as file:
                mapping = stack.enter_context(map_without_descriptor(file.fileno(), 1))
            mapping[0] = b"b"
            assert writer.run_call("write", log, b"c") == 1
            with pause_processes([find_watchdog(daemon)]):
                stack.close()
                syncer.start_call("fsync", root)
                wait_for_request(syncer)
        if not syncer.has_result(10):
            daemon.kill()
        assert syncer.receive_result() is None
        assert directory.read_remote("log") == b"bc"


def test_rename_does_not_wait_for_its_own_lock_after_the_name_gets_another_inode(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("log", b"old")
    directory.write_remote("source", b"a")
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(tmp_path / "data" / prefix / "source", "rb") as source,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        open(directory / "log", "ab", buffering=0) as log,
        LockProcess() as renamer,
        ThreadPoolExecutor(2) as pool,
    ):
        with pause_processes([daemon.pid]):
            write = pool.submit(os.writev, log.fileno(), [*[b"a"] * 256, mapping])
            wait_until(lambda: count_waiting_threads(os.getpid(), "folio_wait"), "the page fault")
            renamer.start_call("rename", str(directory / "log"), str(directory / "rotated"))
            wait_until(
                lambda: count_waiting_threads(renamer.pid, "vfs_rename|lock_two"), "the lock"
            )
            directory.write_remote("log", b"new")
            pool.submit(os.path.exists, directory / "log")
            time.sleep(0.5)
        assert write.result() == 257
        assert renamer.has_result(10)
        assert renamer.receive_result() is None
    assert directory.read_remote("rotated") == b"new" + b"a" * 257
