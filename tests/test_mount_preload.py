"""The pages that the watchdog loads ahead of a fast reader."""

import os
import random
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_helpers import find_watchdog

MIB = 1 << 20
# The mount keeps this much in memory, so a reread does not depend on the speed of the peers.
FILE_BYTES = 120 * MIB + 5

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="a loader needs 4 cores")


class PreloadedFile:
    def __init__(self, path: Path, content: bytes, watchdog_id: int) -> None:
        self.path, self.content, self.watchdog_id = path, bytearray(content), watchdog_id
        self.descriptor = os.open(path, os.O_RDONLY)
        self.buffer = bytearray(FILE_BYTES)

    def has_loader(self) -> bool:
        for link in Path(f"/proc/{self.watchdog_id}/fd").iterdir():
            with suppress(FileNotFoundError):
                if ".writeback-" in os.readlink(link):
                    return True
        return False

    def read_range(self, start: int, end: int) -> None:
        view = memoryview(self.buffer)[start:end]
        assert os.preadv(self.descriptor, [view], start) == len(view)

    def read_until_preloaded(self) -> None:
        """Read the first 64 MiB without cached pages, until a loader runs at their end."""

        def read_prefix() -> bool:
            os.close(self.descriptor)
            self.descriptor = os.open(self.path, os.O_RDONLY)
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            self.read_range(0, 64 * MIB)
            return self.has_loader()

        wait_until(read_prefix, "a loader")


@pytest.fixture
def file(cluster, prefix, tmp_path) -> Iterator[PreloadedFile]:
    content, mount_point = os.urandom(FILE_BYTES), tmp_path / "mount"
    cluster.run("put", "-", f"/data/{prefix}", input=content)
    with cluster.start_mount(mount_point) as daemon:
        file = PreloadedFile(mount_point / "data" / prefix, content, find_watchdog(daemon))
        yield file
        os.close(file.descriptor)
    cluster.run("rm", f"/data/{prefix}")


def test_fast_reader_gets_every_byte_and_its_loaders_end_when_it_pauses(file):
    file.read_until_preloaded()
    file.read_range(64 * MIB, FILE_BYTES)
    assert file.buffer == file.content
    file.read_until_preloaded()
    wait_until(lambda: not file.has_loader(), "the end of the loaders")
    file.read_range(64 * MIB, FILE_BYTES)
    assert file.buffer == file.content


def test_reader_sees_writes_to_the_range_of_its_loaders(file):
    file.read_until_preloaded()
    with file.path.open("r+b", buffering=0) as writer:
        for offset in random.Random(1).sample(range(64 * MIB, 100 * MIB), 50):
            file.content[offset : offset + 5000] = os.urandom(5000)
            os.pwrite(writer.fileno(), file.content[offset : offset + 5000], offset)
        file.read_range(64 * MIB, FILE_BYTES)
        assert file.buffer == file.content
