"""What the mount fetches for several readers of one file, and for a partly cached file."""

import os
import re
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_helpers import find_watchdog

MIB = 1 << 20
FILE_BYTES = 96 * MIB + 5


@pytest.fixture
def content(cluster, prefix) -> Iterator[bytes]:
    content = os.urandom(FILE_BYTES)
    cluster.run("put", "-", f"/data/{prefix}", input=content)
    yield content
    cluster.run("rm", f"/data/{prefix}")


@contextmanager
def mount_file(cluster, prefix: str, tmp_path: Path) -> Iterator[Path]:
    """Not a fixture, because `capfd` gets only the log of a process that the test itself starts."""
    with cluster.start_mount(tmp_path / "mount", "--log", "read_profile=debug"):
        yield tmp_path / "mount" / "data" / prefix


def list_fields(log: str, message: str, name: str) -> list[int]:
    return [int(value) for value in re.findall(rf"{message}.* {name}=(\d+)", log)]


def test_descriptors_that_take_turns_share_one_stream(cluster, prefix, content, tmp_path, capfd):
    with mount_file(cluster, prefix, tmp_path) as path, ExitStack() as stack:
        files = [stack.enter_context(path.open("rb", buffering=0)) for _ in range(4)]
        for index, offset in enumerate(range(0, FILE_BYTES, 3 * MIB)):
            actual = os.pread(files[index % 4].fileno(), 3 * MIB, offset)
            assert actual == content[offset : offset + 3 * MIB]
            if index == 20:
                # The run outlasts the descriptor that has started it.
                files[0].close()
                files[0] = files[1]
    stream_bytes = list_fields(capfd.readouterr().err, "a read has ended", "bytes")
    assert max(stream_bytes, default=0) > FILE_BYTES / 2 and sum(stream_bytes) < 1.5 * FILE_BYTES


@pytest.mark.parametrize("hole_bytes", [4096, 2 * MIB])
def test_reread_fetches_only_the_evicted_pages(
    cluster, prefix, content, tmp_path, capfd, hole_bytes
):
    offsets = range(5 * MIB, FILE_BYTES - 3 * MIB, 9 * MIB)

    def reread_file() -> bool:
        """The kernel can have evicted other pages too, and the answer can come after the scan."""
        assert path.read_bytes() == content
        with path.open("rb", buffering=0) as file:
            for offset in offsets:
                os.posix_fadvise(file.fileno(), offset, hole_bytes, os.POSIX_FADV_DONTNEED)
            capfd.readouterr()
            assert file.readall() == content
        byte_counts = list_fields(capfd.readouterr().err, "a scan fetches its holes", "bytes")
        return any(0 < count <= len(offsets) * max(hole_bytes, 64 << 10) for count in byte_counts)

    with mount_file(cluster, prefix, tmp_path) as path:
        wait_until(reread_file, "a run for the holes")


def test_no_page_can_be_modified_while_the_watchdog_lists_holes(cluster, prefix, content, tmp_path):
    path = tmp_path / "mount" / "data" / prefix
    with cluster.start_mount(tmp_path / "mount") as daemon, ThreadPoolExecutor() as executor:
        assert path.read_bytes() == content
        with path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 5 * MIB, MIB, os.POSIX_FADV_DONTNEED)
            os.kill(find_watchdog(daemon), signal.SIGSTOP)
            try:
                assert os.pread(file.fileno(), 1, 5 * MIB)[0] == content[5 * MIB]
                opening = executor.submit(os.open, path, os.O_RDWR)
                assert wait([opening], timeout=1).not_done
            finally:
                os.kill(find_watchdog(daemon), signal.SIGCONT)
            os.close(opening.result())
