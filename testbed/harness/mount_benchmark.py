"""One thread writes through one mount, and reads and verifies through another."""

import argparse
import json
import mmap
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.adapter import load_adapter_class
from harness.cli import ADAPTER_DIRECTORY, exit_on_signal
from harness.cluster import TERMINATION_SIGNALS, create_cluster
from harness.workload import load_workload

Buffer = bytes | bytearray | memoryview

MIB = 1 << 20
PAGE_BYTES = 4096
RANDOM_OPERATION_COUNT = 2000
SMALL_FILE_COUNT = 500
# The attribute caches of the baseline systems expire within this time.
CACHE_EXPIRY_S = 2


class MountBenchmark:
    """Each read workload has a file of its own, so that it starts with cold client caches."""

    def __init__(self, writer: Path, reader: Path, file_mib: int) -> None:
        self.rates: dict[str, float] = {}
        self._writer, self._reader = writer, reader
        self._random = random.Random(1)
        self._content = memoryview(b"".join(self._random.randbytes(MIB) for _ in range(file_mib)))

    def run_workloads(self) -> None:
        with self._measure_rate("sequential_write_mb_s", len(self._content) / 1e6):
            self._write_file("sequential")
        for name in "random", "mapped":
            self._write_file(name)
        time.sleep(CACHE_EXPIRY_S)
        self._read_sequentially()
        self._read_mapping()
        self._read_randomly()
        self._write_randomly()
        self._use_small_files()

    @contextmanager
    def _measure_rate(self, name: str, amount: float) -> Iterator[None]:
        start = time.perf_counter()
        yield
        self.rates[name] = round(amount / (time.perf_counter() - start), 1)

    def _write_file(self, name: str) -> None:
        with open(self._writer / name, "wb", buffering=0) as file:
            for offset in range(0, len(self._content), MIB):
                file.write(self._content[offset : offset + MIB])
            os.fsync(file.fileno())

    def _verify_content(self, actual: Buffer, expected: Buffer) -> None:
        if bytes(actual) != bytes(expected):
            raise RuntimeError("a read returned wrong bytes")

    def _read_sequentially(self) -> None:
        buffer = bytearray(b"\1") * len(self._content)
        with (
            self._measure_rate("sequential_read_mb_s", len(buffer) / 1e6),
            open(self._reader / "sequential", "rb", buffering=0) as file,
        ):
            for offset in range(0, len(buffer), MIB):
                file.readinto(memoryview(buffer)[offset : offset + MIB])
        self._verify_content(buffer, self._content)

    def _read_mapping(self) -> None:
        buffer = bytearray(b"\1") * len(self._content)
        with (
            self._measure_rate("mmap_read_mb_s", len(buffer) / 1e6),
            open(self._reader / "mapped", "rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        ):
            memoryview(buffer)[:] = mapping
        self._verify_content(buffer, self._content)

    def _draw_offsets(self) -> list[int]:
        return self._random.sample(range(0, len(self._content), PAGE_BYTES), RANDOM_OPERATION_COUNT)

    def _read_randomly(self) -> None:
        offsets = self._draw_offsets()
        with (
            self._measure_rate("random_reads_s", len(offsets)),
            open(self._reader / "random", "rb", buffering=0) as file,
        ):
            pages = [os.pread(file.fileno(), PAGE_BYTES, offset) for offset in offsets]
        for offset, page in zip(offsets, pages, strict=True):
            self._verify_content(page, self._content[offset : offset + PAGE_BYTES])

    def _write_randomly(self) -> None:
        offsets, page = self._draw_offsets(), self._random.randbytes(PAGE_BYTES)
        with (
            self._measure_rate("random_writes_s", len(offsets)),
            open(self._writer / "sequential", "r+b", buffering=0) as file,
        ):
            for offset in offsets:
                os.pwrite(file.fileno(), page, offset)
            os.fsync(file.fileno())
        expected = bytearray(self._content)
        for offset in offsets:
            expected[offset : offset + PAGE_BYTES] = page
        self._verify_content((self._writer / "sequential").read_bytes(), expected)

    def _use_small_files(self) -> None:
        files = {f"small/{i}": self._random.randbytes(PAGE_BYTES) for i in range(SMALL_FILE_COUNT)}
        (self._writer / "small").mkdir()
        with self._measure_rate("small_creates_s", len(files)):
            for name, content in files.items():
                with open(self._writer / name, "wb", buffering=0) as file:
                    file.write(content)
                    os.fsync(file.fileno())
        time.sleep(CACHE_EXPIRY_S)
        with self._measure_rate("small_reads_s", len(files)):
            for name, content in files.items():
                self._verify_content((self._reader / name).read_bytes(), content)
        time.sleep(CACHE_EXPIRY_S)
        with self._measure_rate("list_and_stats_s", len(files)):
            for entry in os.scandir(self._reader / "small"):
                entry.stat()
        with self._measure_rate("small_deletes_s", len(files)):
            for name in files:
                (self._writer / name).unlink()


def main() -> int:
    parser = argparse.ArgumentParser(prog="benchmark-mount", description=__doc__)
    parser.add_argument("--system", required=True, help="heronfs_mount, moosefs or seaweedfs")
    parser.add_argument("--binary", type=Path, help="executable of the system")
    parser.add_argument("--file-mib", type=int, default=512, help="size of each large file")
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, exit_on_signal)
    workload = load_workload(ADAPTER_DIRECTORY.parent / "workloads/mount.toml")
    adapter_class = load_adapter_class(ADAPTER_DIRECTORY / f"{arguments.system}.py")
    adapter = adapter_class(arguments.binary and arguments.binary.resolve())
    version, server_count = adapter.check_installation(), adapter.infrastructure_host_count
    with create_cluster(workload, server_count, arguments.state_dir, None) as cluster:
        adapter.cluster = cluster
        adapter.start_cluster()
        writer, reader = map(adapter.get_mounted_directory, cluster.readers)
        benchmark = MountBenchmark(writer, reader, arguments.file_mib)
        benchmark.run_workloads()
    print(json.dumps({"system": version, **benchmark.rates}))
    return 0
