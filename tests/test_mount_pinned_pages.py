"""A read into a shared mapping, whose pages the kernel drops while the read waits for a daemon."""

import mmap
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import pytest

from local_cluster import BINARY, Cluster, pause_processes, start_cluster, wait_until
from mount_helpers import (
    LEASE_BOUND_S,
    MIB,
    map_without_descriptor,
    repeat_in_thread,
    run_asynchronous_io,
)

CONTENT = b"a" * mmap.PAGESIZE
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
SOURCE_FLAGS = {
    "read-only": os.O_RDONLY,
    "read-write": os.O_RDWR,
    "append": os.O_RDWR | os.O_APPEND,
    "direct": os.O_RDONLY | os.O_DIRECT,
}


def start_read(pool: ThreadPoolExecutor, read: Callable[[], int]) -> Future[int]:
    """Return once `read` waits for a daemon, on the only thread of `pool`."""
    thread_id = pool.submit(threading.get_native_id).result()
    wait_channel, result = Path(f"/proc/self/task/{thread_id}/wchan"), pool.submit(read)
    function_pattern = "request_wait_answer|folio_wait|read_events|io_getevents"
    wait_until(lambda: re.search(function_pattern, wait_channel.read_text()), "the read")
    return result


def map_file(path: Path, mode: str = "r+b") -> None:
    with open(path, mode) as file:
        access = mmap.ACCESS_READ if mode == "rb" else mmap.ACCESS_WRITE
        mmap.mmap(file.fileno(), 0, access=access).close()


@pytest.fixture
def read_from_second_mount(cluster, directory, prefix, tmp_path):
    """Fill `output/file` from a paused second mount, and call the argument during that read."""

    def run_read(interfere: Callable[[], object]) -> None:
        directory.write_remote("input", CONTENT)
        directory.write_remote("output/file", bytes(len(CONTENT)))
        with (
            cluster.start_mount(tmp_path / "mount") as daemon,
            open(tmp_path / "mount/data" / prefix / "input", "rb", buffering=0) as source,
            open(directory / "output/file", "r+b") as output,
            mmap.mmap(output.fileno(), 0) as mapping,
            ThreadPoolExecutor(1) as pool,
        ):
            mapping[0] = 1
            with pause_processes([daemon.pid]):
                read = start_read(pool, lambda: source.readinto(mapping))
                interfere()
            assert read.result() == len(CONTENT)

    return run_read


def test_writeback_for_a_rename_keeps_the_destination_of_a_read(directory, read_from_second_mount):
    read_from_second_mount(lambda: os.rename(directory / "output", directory / "moved"))
    assert directory.read_remote("moved/file").startswith(CONTENT)


def test_stat_after_a_change_keeps_the_destination_of_a_read(directory, read_from_second_mount):
    def change_time() -> None:
        os.rename(directory / "output", directory / "moved")
        os.stat(directory / "moved/file")

    read_from_second_mount(change_time)
    assert directory.read_remote("moved/file").startswith(CONTENT)


def test_second_mapping_keeps_the_destination_of_a_read_from_another_mount(
    directory, read_from_second_mount
):
    read_from_second_mount(lambda: map_file(directory / "output/file"))
    assert directory.read_remote("output/file").startswith(CONTENT)


@pytest.mark.parametrize(
    "extend", [os.posix_fallocate, lambda file, _, end: os.write(file, bytes(end))]
)
def test_stat_after_an_extension_keeps_the_destination_of_a_read(
    cluster, directory, prefix, tmp_path, extend
):
    directory.write_remote("input", CONTENT)
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        daemon = stack.enter_context(cluster.start_mount(tmp_path))
        source = stack.enter_context(open(tmp_path / "data" / prefix / "input", "rb", buffering=0))
        output = stack.enter_context(open(directory / "output", "w+b")).fileno()
        extend(output, 0, len(CONTENT))
        destination = stack.enter_context(map_without_descriptor(output, len(CONTENT)))
        with pause_processes([daemon.pid]):
            read = start_read(pool, lambda: source.readinto(destination))
            os.stat(directory / "output")
        assert read.result() == len(CONTENT)
    assert directory.read_remote("output") == CONTENT


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    """A cluster whose peers may be paused."""
    with start_cluster(tmp_path_factory.mktemp("cluster"), peer_count=3) as cluster:
        cluster.run("put", "-", "/data/input", input=os.urandom(8 * MIB) + CONTENT)
        yield cluster


@contextmanager
def start_isolated_mount(cluster: Cluster, mount_point: Path) -> Iterator[None]:
    """Run a mount whose daemon cannot see its callers in `/proc`."""
    mount_point.mkdir(exist_ok=True)
    argv = ["unshare", "--pid", "--fork", "--kill-child", BINARY, "mount", mount_point]
    with subprocess.Popen(argv, env=cluster.environment) as process:
        try:
            wait_until(mount_point.is_mount, "the mount")
            yield
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)
            process.kill()


@dataclass
class MappedRead:
    """A read of `CONTENT` that needs the peers, and a mapping of a file with two pages of zeros."""

    source: BinaryIO
    output: int
    mapping: mmap.mmap
    pool: ThreadPoolExecutor

    def start(self, destination: object) -> Future[int]:
        return start_read(self.pool, lambda: self.source.readinto(destination))


@contextmanager
def prepare_read(
    output_path: Path, mode: str = "w+b", flags: int = os.O_RDONLY
) -> Iterator[MappedRead]:
    with (
        open(os.open(output_path.with_name("input"), flags), "rb", buffering=0) as source,
        open(output_path, mode, buffering=0) as output,
        ThreadPoolExecutor(1) as pool,
    ):
        output.truncate(2 * len(CONTENT))
        with mmap.mmap(output.fileno(), 0) as mapping:
            assert mapping[:] == bytes(len(mapping))
            source.seek(-len(CONTENT), os.SEEK_END)
            yield MappedRead(source, output.fileno(), mapping, pool)


@pytest.mark.parametrize(
    ("interfere", "expected_rest"),
    [
        (lambda output: mmap.mmap(output, 0), bytes(2 * len(CONTENT) - 100)),
        (lambda output: os.ftruncate(output, 200), bytes(100)),
        (lambda output: os.pwrite(output, b"b", 100), b"b" + bytes(2 * len(CONTENT) - 101)),
    ],
    ids=["mmap", "ftruncate", "pwrite"],
)
@NEEDS_ROOT
@pytest.mark.parametrize("flags", SOURCE_FLAGS.values(), ids=SOURCE_FLAGS)
def test_kernel_invalidation_keeps_the_destination_of_a_read(
    own_cluster, tmp_path, prefix, interfere, expected_rest, flags
):
    path = tmp_path / "data" / prefix
    with start_isolated_mount(own_cluster, tmp_path), prepare_read(path, flags=flags) as read:
        with pause_processes(own_cluster.list_peer_process_ids()):
            result = read.start(memoryview(read.mapping)[:100])
            # The `close` of a second mapping would wait for the peers.
            interference = interfere(read.output)
        del interference
        assert result.result() == 100
        read.pool.shutdown()
    assert own_cluster.run("cat", f"/data/{prefix}").stdout == CONTENT[:100] + expected_rest


def test_second_mapping_keeps_the_destination_of_an_asynchronous_read(
    own_cluster, tmp_path, prefix
):
    with own_cluster.start_mount(tmp_path), ExitStack() as stack:
        read = stack.enter_context(prepare_read(tmp_path / "data" / prefix))
        arguments = "pread", read.source.fileno(), read.mapping, read.source.tell()
        with pause_processes(own_cluster.list_peer_process_ids()):
            result = start_read(read.pool, lambda: run_asynchronous_io(*arguments))
            stack.enter_context(mmap.mmap(read.output, 0))
        assert result.result() == len(CONTENT)
    assert own_cluster.run("cat", f"/data/{prefix}").stdout.startswith(CONTENT)


def test_read_into_a_page_keeps_the_bytes_that_another_mount_reads_into_it(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("input", CONTENT)
    with (
        cluster.start_mount(tmp_path) as daemon,
        open(tmp_path / "data" / prefix / "input", "rb", buffering=0) as other_source,
        prepare_read(directory / "output") as read,
    ):
        with pause_processes([daemon.pid]):
            result = start_read(
                read.pool, lambda: other_source.readinto(memoryview(read.mapping)[:9])
            )
            read.source.readinto(memoryview(read.mapping)[9:])
        assert result.result() == 9
    assert directory.read_remote("output").startswith(CONTENT)


@NEEDS_ROOT
def test_end_of_a_lease_loses_no_read(own_cluster, tmp_path):
    with ExitStack() as stack:
        daemons = [stack.enter_context(own_cluster.start_mount(tmp_path / name)) for name in "abc"]
        stack.enter_context(start_isolated_mount(own_cluster, tmp_path / "d"))
        reads = []
        for name in "abcd":
            own_cluster.run("put", "-", f"/data/{name}", input=bytes(2 * len(CONTENT)))
            reads.append(stack.enter_context(prepare_read(tmp_path / name / "data" / name, "r+b")))
        paused, waiting, unrelated, invisible = reads
        with pause_processes(own_cluster.list_peer_process_ids()):
            results = [read.start(read.mapping) for read in (paused, waiting)]
            results.append(unrelated.start(bytearray(len(CONTENT))))
            results.append(invisible.start(invisible.mapping))
            with pause_processes([daemons[0].pid]):
                time.sleep(LEASE_BOUND_S)
        assert [result.result() for result in results] == [len(CONTENT)] * 4
    for name in "abd":
        assert own_cluster.run("cat", f"/data/{name}").stdout == CONTENT + bytes(len(CONTENT))


@NEEDS_ROOT
@pytest.mark.parametrize("case", ["output first", "source first", "source with a writer"])
def test_second_mapping_keeps_the_destination_of_an_invisible_process(
    own_cluster, tmp_path, prefix, case
):
    with start_isolated_mount(own_cluster, tmp_path), ExitStack() as stack:
        if case != "source first":
            stack.enter_context(open(tmp_path / "data" / prefix, "w+b"))
        if case == "source with a writer":
            stack.enter_context(open(tmp_path / "data/input", "ab"))
        read = stack.enter_context(prepare_read(tmp_path / "data" / prefix))
        with pause_processes(own_cluster.list_peer_process_ids()):
            result = read.start(read.mapping)
            stack.enter_context(mmap.mmap(read.output, 0))
        assert result.result() == len(CONTENT)
    assert own_cluster.run("cat", f"/data/{prefix}").stdout == CONTENT + bytes(len(CONTENT))


@pytest.mark.parametrize("call", ["read", "readv", "preadv"])
def test_reads_into_a_mapping_survive_concurrent_mappings(directory, call):
    content, first_offset = os.urandom(3 * MIB + 5), 7
    directory.write_remote("input", content)
    header = bytearray(11)
    with (
        open(directory / "input", "rb", buffering=0) as source,
        open(directory / "output", "w+b") as output,
    ):
        output.truncate(4 * MIB)
        with (
            mmap.mmap(output.fileno(), 0, offset=mmap.PAGESIZE) as mapping,
            memoryview(mapping)[3:] as destination,
            repeat_in_thread(lambda: map_file(directory / "output", "rb")),
        ):
            source.seek(first_offset + len(header) * (call == "read"))
            if call == "read":
                source.readinto(destination)
            elif call == "readv":
                os.readv(source.fileno(), [header, destination])
            else:
                os.preadv(source.fileno(), [header, destination], source.seek(0) + first_offset)
    expected = bytes(mmap.PAGESIZE + 3) + content[first_offset + len(header) :]
    assert directory.read_remote("output") == expected.ljust(4 * MIB, b"\0")
