"""Processes on two mounts that append, edit, map, truncate and rename files, and check each byte.

`python3 concurrent_mounts.py SECONDS` runs them on a cluster of its own.
"""

import errno
import fcntl
import itertools
import mmap
import multiprocessing
import os
import random
import sys
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from multiprocessing.connection import wait
from pathlib import Path

from local_cluster import TIMEOUT_S, start_cluster

CONTEXT = multiprocessing.get_context("fork")
# Each log is used this long, so that its header and its end often share a page.
LOG_LIFETIME_S = 1
HEADER_BYTES, RECORD_BYTES, SLOT_BYTES = 64, 37, 8
SLOT_COUNT = HEADER_BYTES // SLOT_BYTES
INITIAL_HEADER = b"0" * HEADER_BYTES
PUBLISHED_BYTES = 10_000


def encode_counter(value: int) -> bytes:
    return b"%08d" % value


def encode_record(name: bytes) -> bytes:
    return name.ljust(RECORD_BYTES - 9) + b"%08x\n" % zlib.crc32(name)


def split_records(content: bytes) -> list[bytes]:
    """Check the part of a log that follows its header."""
    starts = range(0, len(content), RECORD_BYTES)
    records = [content[start : start + RECORD_BYTES] for start in starts]
    for record in records:
        assert record == encode_record(record[:-9].rstrip()), f"corrupt record {record!r}"
    return records


def get_slot(index: int) -> slice:
    return slice(index * SLOT_BYTES, (index + 1) * SLOT_BYTES)


@contextmanager
def ignore_stale_version() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise


@dataclass
class Workload:
    """Each method that takes a `directory` is one process. `acknowledged` is on a local disk."""

    acknowledged: Path
    started_at: float
    duration_s: float

    def iterate_steps(self) -> Iterator[int]:
        for step in itertools.count(1):
            yield step
            if time.monotonic() > self.started_at + self.duration_s:
                return

    def get_log_name(self) -> str:
        elapsed_s = min(time.monotonic() - self.started_at, self.duration_s)
        return f"log-{int(elapsed_s / LOG_LIFETIME_S)}"

    def list_log_names(self) -> list[str]:
        return [f"log-{index}" for index in range(int(self.duration_s / LOG_LIFETIME_S) + 1)]

    def store_expectation(self, name: str, content: bytes) -> None:
        temporary_path = self.acknowledged / f"temporary-{os.getpid()}"
        temporary_path.write_bytes(content)
        temporary_path.rename(self.acknowledged / name)

    def load_expectation(self, name: str) -> bytes:
        with suppress(FileNotFoundError):
            return (self.acknowledged / name).read_bytes()
        return b""

    def append_records(self, directory: Path) -> None:
        for step in self.iterate_steps():
            name, record = self.get_log_name(), encode_record(b"%d-%d" % (os.getpid(), step))
            # An edit on the same mount makes the draft conflict with other appends.
            with ignore_stale_version():
                for path in directory / name, self.acknowledged / name:
                    with open(path, "ab", buffering=0) as file:
                        file.write(record)
            time.sleep(random.uniform(0, 0.03))

    def follow_logs(self, directory: Path) -> None:
        for _ in self.iterate_steps():
            name = self.get_log_name()
            min_length, tail = len(self.load_expectation(name)), b""
            with ignore_stale_version(), open(directory / name, "rb", buffering=0) as file:
                for _ in range(random.choice([1, 2000])):
                    previous_tail, tail = tail, os.pread(file.fileno(), 1 << 20, HEADER_BYTES)
                    assert len(tail) >= min_length, f"{name} lacks an acknowledged append"
                    if tail != previous_tail:
                        split_records(tail)

    def edit_log_headers(self, directory: Path) -> None:
        """Keep the last page of a log modified while others append to it."""
        for step in self.iterate_steps():
            name = self.get_log_name()
            with (
                ignore_stale_version(),
                open(directory / name, "r+b", buffering=0) as file,
                mmap.mmap(file.fileno(), HEADER_BYTES) as mapping,
            ):
                # Unlike a store by this process, `read` fails without SIGBUS.
                if not copy_into_mapping(mapping, encode_counter(step)):
                    continue
                time.sleep(0.02)
                mapping.flush()
                self.store_expectation(f"{name}-header", encode_counter(step))
            time.sleep(random.uniform(0, 0.2))

    def update_slot(self, directory: Path, index: int) -> None:
        """Change one slot of a page that other processes of this mount change too."""
        slot = get_slot(index)
        with (
            open(directory / "array", "r+b", buffering=0) as file,
            mmap.mmap(file.fileno(), HEADER_BYTES) as mapping,
        ):
            expected = encode_counter(0)
            for step in self.iterate_steps():
                assert mapping[slot] == expected, (mapping[slot], expected)
                if random.random() < 0.1:
                    assert os.pread(file.fileno(), SLOT_BYTES, slot.start) == expected
                expected = encode_counter(step)
                if random.random() < (0.001, 0.5, 1)[index]:
                    os.pwrite(file.fileno(), expected, slot.start)
                else:
                    mapping[slot] = expected
                if random.random() < 0.002:
                    os.fsync(file.fileno())
                    self.store_expectation(f"array-{index}", expected)
                time.sleep(0.0005)
        self.store_expectation(f"array-{index}", expected)

    def resize_array(self, directory: Path) -> None:
        with open(directory / "array", "r+b", buffering=0) as file:
            tail = b""
            for _ in self.iterate_steps():
                tail = change_content(file.fileno(), tail, HEADER_BYTES)
                time.sleep(0.002)

    def rotate_file(self, directory: Path) -> None:
        path = directory / "rotated"
        for _ in self.iterate_steps():
            time.sleep(0.01)
            with open(path, "ab", buffering=0) as file:
                file.write(b"x" * random.randint(1, 20_000))
                # On any file system, a read can see the kernel zero the rest of a truncated page.
                length = random.randrange(0, path.stat().st_size, mmap.PAGESIZE)
                match random.randrange(6):
                    case 0:
                        file.truncate(length)
                    case 1:
                        os.truncate(path, length)
                    case 2:
                        open(path, "wb").close()

    def follow_rotated_file(self, directory: Path) -> None:
        for _ in self.iterate_steps():
            with open(directory / "rotated", "rb", buffering=0) as file:
                for _ in range(2000):
                    content = os.pread(file.fileno(), 1 << 20, 0)
                    assert content.count(b"x") == len(content), (content.count(b"x"), len(content))

    def check_array(self, directory: Path) -> None:
        minimums = [self.load_expectation(f"array-{index}") for index in range(SLOT_COUNT)]
        with open(directory / "array", "rb", buffering=0) as file:
            header = file.read(HEADER_BYTES)
        assert header.isdigit(), header
        assert len(header) == HEADER_BYTES
        for index, minimum in enumerate(minimums):
            assert header[get_slot(index)] >= minimum, (header, minimums)

    def change_locked_file(self, directory: Path) -> None:
        with open(directory / "locked", "r+b", buffering=0) as file:
            for _ in self.iterate_steps():
                fcntl.flock(file, fcntl.LOCK_EX)
                content = change_content(file.fileno(), self.load_expectation("locked"), 0)
                self.store_expectation("locked", content)
                fcntl.flock(file, fcntl.LOCK_UN)
                time.sleep(random.uniform(0, 0.03))

    def publish_files(self, directory: Path) -> None:
        for step in self.iterate_steps():
            with open(directory / "temporary", "w+b", buffering=0) as file:
                file.truncate(PUBLISHED_BYTES)
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[:] = encode_counter(step) * (PUBLISHED_BYTES // SLOT_BYTES)
                    os.rename(directory / "temporary", directory / "published")
                    self.store_expectation("published", encode_counter(step))
                    time.sleep(0.05)

    def check_published_file(self, directory: Path) -> None:
        if minimum := self.load_expectation("published"):
            content = (directory / "published").read_bytes()
            assert content == content[:SLOT_BYTES] * (PUBLISHED_BYTES // SLOT_BYTES)
            assert content[:SLOT_BYTES] >= minimum, (content[:SLOT_BYTES], minimum)

    def repeat_checks(self, directory: Path) -> None:
        for _ in self.iterate_steps():
            for check in self.check_array, self.check_published_file:
                with ignore_stale_version():
                    check(directory)
            time.sleep(0.01)

    def poll_attributes(self, directory: Path) -> None:
        for _ in self.iterate_steps():
            names = {self.get_log_name(), "array", "locked"}
            with os.scandir(directory) as listing:
                assert names <= {entry.name for entry in listing}
            with os.scandir(directory) as listing:
                next(listing)
                for name in [*names] * 5:
                    with ignore_stale_version():
                        os.stat(directory / name)

    def check_final_content(self, directory: Path) -> int:
        """Return the number of acknowledged appends."""
        self.check_array(directory)
        self.check_published_file(directory)
        assert (directory / "locked").read_bytes() == self.load_expectation("locked")
        append_count = 0
        for name in self.list_log_names():
            content = (directory / name).read_bytes()
            assert content[:SLOT_BYTES] >= self.load_expectation(f"{name}-header"), name
            assert content[SLOT_BYTES:HEADER_BYTES] == INITIAL_HEADER[SLOT_BYTES:], name
            records = split_records(content[HEADER_BYTES:])
            expected = split_records(self.load_expectation(name))
            assert len(set(records)) == len(records), f"{name} repeats a record"
            assert set(expected) <= set(records), f"{name} lacks {set(expected) - set(records)}"
            append_count += len(expected)
        return append_count


def copy_into_mapping(mapping: mmap.mmap, content: bytes) -> bool:
    """Store `content` at the start of `mapping`, and return whether its page was available."""
    reader, writer = os.pipe()
    try:
        os.write(writer, content)
        return os.readv(reader, [mapping]) == len(content)
    except OSError as error:
        assert error.errno == errno.EFAULT
        return False
    finally:
        os.close(reader)
        os.close(writer)


def change_content(descriptor: int, content: bytes, start: int) -> bytes:
    """Make a random change to the `content` that follows `start`, check it, and return it."""
    data, result = random.randbytes(random.randint(1, 3000)), bytearray(content)
    offset = random.randint(0, len(content))
    match operation := random.choice(["append", "edit", "store", "truncate", "allocate"]):
        case "append":
            os.pwritev(descriptor, [data], 0, os.RWF_APPEND)
            result += data
        case "edit":
            os.pwrite(descriptor, data, start + offset)
            result[offset : offset + len(data)] = data
        case "store" if offset < len(content):
            with mmap.mmap(descriptor, 0) as mapping:
                assert mapping[start:] == content
                mapping[start + offset] = result[offset] = data[0]
        case "truncate":
            length = random.randint(0, len(content) + 1000)
            os.ftruncate(descriptor, start + length)
            result = result.ljust(length, b"\0")[:length]
        case "allocate":
            os.posix_fallocate(descriptor, start + offset, len(data))
            result = result.ljust(offset + len(data), b"\0")
    actual = os.pread(descriptor, 1 << 20, start)
    assert actual == result, f"{operation} gave {len(actual)} bytes for {len(result)}"
    return bytes(result)


def run_workload(first: Path, second: Path, acknowledged: Path, duration_s: float) -> int:
    """Use one empty directory through two mounts. Return the number of acknowledged appends."""
    workload = Workload(acknowledged, 0, duration_s)
    for name in *workload.list_log_names(), "array":
        (first / name).write_bytes(INITIAL_HEADER)
    for name in "locked", "rotated":
        (first / name).write_bytes(b"")
    on_both = [
        workload.append_records,
        workload.follow_logs,
        workload.follow_logs,
        workload.change_locked_file,
        workload.repeat_checks,
        workload.poll_attributes,
    ]
    calls: list[tuple[Callable, ...]] = [*itertools.product(on_both, [first, second])]
    calls += [(workload.update_slot, first, index) for index in range(3)]
    calls += [(workload.resize_array, first), (workload.edit_log_headers, second)]
    calls += [(workload.publish_files, second)]
    calls += [(workload.rotate_file, first), (workload.follow_rotated_file, first)]
    processes = [
        CONTEXT.Process(target=function, args=arguments, name=f"{function.__name__}{arguments}")
        for function, *arguments in calls
    ]
    workload.started_at = time.monotonic()
    running = {}
    try:
        for process in processes:
            process.start()
            running[process.sentinel] = process
        while running:
            timeout_s = workload.started_at + duration_s + TIMEOUT_S - time.monotonic()
            sentinels = wait(running, timeout_s)
            assert sentinels, f"hang of {[*running.values()]}"
            for process in map(running.pop, sentinels):
                process.join()
                assert process.exitcode == 0, process
    finally:
        for process in running.values():
            process.kill()
    return min(map(workload.check_final_content, [first, second]))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name)) as cluster:
        mount_points = [Path(name) / "first", Path(name) / "second"]
        (Path(name) / "acknowledged").mkdir()
        with cluster.start_mount(mount_points[0]), cluster.start_mount(mount_points[1]):
            volumes = [mount_point / "data" for mount_point in mount_points]
            count = run_workload(*volumes, Path(name) / "acknowledged", float(sys.argv[1]))
    print(f"passed with {count} acknowledged appends")
