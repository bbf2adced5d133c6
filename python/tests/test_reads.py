"""Reads return the bytes of one version, and nothing that is older than its lease."""

import asyncio
import errno
import io
import json
import os
import pickle
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import numpy
import pytest

from local_cluster import start_cluster, wait_until

CONTENT = random.Random(1).randbytes((40 << 20) + 12345)
LENGTHS = [0, 1, 100, 65535, 65536, 65537, 300_000, 5 << 20, 33 << 20]
FRESHNESS_S = 10


@pytest.fixture(scope="module")
def large_path(cluster):
    cluster.run("put", "-", "/data/large", input=CONTENT)
    return "data/large"


def test_random_calls_on_a_file_equal_those_on_its_bytes(fs, large_path):
    generator, expected = random.Random(2), io.BytesIO(CONTENT)
    with fs.open(f"heronfs://{large_path}") as file:
        assert file.size == len(CONTENT)
        for _ in range(400):
            length = generator.choice(LENGTHS)
            match generator.choice(["seek", "seek_end", "read", "readinto", "readline"]):
                case "seek":
                    offset = generator.randrange(len(CONTENT) + 100)
                    assert file.seek(offset) == expected.seek(offset)
                case "seek_end":
                    assert file.seek(-length, 2) == expected.seek(-length, 2)
                case "read":
                    assert file.read(length) == expected.read(length)
                case "readline":
                    assert file.readline(length) == expected.readline(length)
                case "readinto":
                    buffers = bytearray(length), bytearray(length)
                    assert file.readinto(buffers[0]) == expected.readinto(buffers[1])
                    assert buffers[0] == buffers[1]
            assert file.tell() == expected.tell()
        file.seek(0)
        assert file.read() == CONTENT
    with pytest.raises(ValueError, match="closed"):
        file.read()


def test_lines_span_blocks_and_text_is_decoded(fs, path):
    lines = [b"\n", b"a" * 65534 + b"\n", "é".encode() * 100_000 + b"\n", b"last"]
    fs.pipe_file(path, b"".join(lines))
    with fs.open(path) as file, fs.open(path, "r", encoding="utf-8") as text_file:
        assert list(file) == lines
        assert list(text_file) == [line.decode() for line in lines]


def test_readinto_fills_an_array_and_refuses_a_read_only_buffer(fs, large_path):
    array = numpy.empty((100, 1000), "<u4")
    with fs.open(large_path) as file:
        assert file.readinto(array) == array.nbytes
        with pytest.raises(TypeError, match="writable"):
            file.readinto(b"constant")
    assert array.tobytes() == CONTENT[: array.nbytes]


@pytest.mark.parametrize("dtype", [object, [("number", "i8"), ("object", object)]])
def test_readinto_refuses_an_array_of_objects(fs, path, dtype):
    fs.pipe_file(path, b"")
    with fs.open(path) as file:
        assert file.readinto(numpy.zeros(2, [("Offset", "i8")])) == 0
        with pytest.raises(TypeError, match="objects"):
            file.readinto(numpy.zeros(2, dtype))


def test_pickled_text_file_continues_at_its_position(fs, path):
    fs.pipe_file(path, "é\nsecond\n".encode("utf-16"))
    with fs.open(path, "r", encoding="utf-16") as file:
        assert file.readline() == "é\n"
        assert pickle.loads(pickle.dumps(file)).read() == file.read() == "second\n"


def test_ranges_follow_the_rules_of_a_slice(fs, large_path):
    size = len(CONTENT)
    starts = [None, 0, 70_000, -100, -2 * size, size, size + 1]
    bounds = [(start, end) for start in starts for end in [0, 5, 400_000, -size + 9, -2 * size]]
    bounds += [(None, None), (-100, None), (size - 5, size + 5), (size, None), (-9, -3)]
    expected = [CONTENT[start:end] for start, end in bounds]
    assert [fs.cat_file(large_path, start, end) for start, end in bounds] == expected
    assert fs.cat_ranges([large_path] * len(bounds), *zip(*bounds, strict=True)) == expected


def test_failed_range_is_returned_or_raised(fs, large_path, path):
    results = fs.cat_ranges([path, large_path], 0, 3)
    assert [type(results[0]), results[1]] == [FileNotFoundError, CONTENT[:3]]
    with pytest.raises(FileNotFoundError):
        fs.cat_ranges([path, large_path], 0, 3, on_error="raise")


def test_ranges_of_one_call_are_from_one_version(fs, path):
    fs.pipe_file(path, bytes(1000))
    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(lambda: [fs.pipe(path, bytes([it]) * 1000) for it in range(60)])
        seen_values = set()
        while not writer.done():
            values = set(fs.cat_ranges([path] * 500, range(500), range(1, 501)))
            assert len(values) == 1
            seen_values |= values
        writer.result()
    assert len(seen_values) > 1


def test_threads_read_one_file_at_their_own_offsets(fs, large_path):
    offsets = range(0, len(CONTENT), 999_983)
    with fs.open(large_path) as file, ThreadPoolExecutor(8) as executor:
        pieces = list(executor.map(lambda offset: file.read_at(200_000, offset), offsets))
    assert pieces == [CONTENT[offset : offset + 200_000] for offset in offsets]


def test_coroutines_run_in_any_event_loop(large_path):
    async def read_pieces():
        fs = fsspec.filesystem("heronfs", asynchronous=True)
        return await asyncio.gather(*(fs._cat_file(large_path, it, it + 9) for it in range(2000)))

    for _ in range(2):
        assert asyncio.run(read_pieces()) == [CONTENT[it : it + 9] for it in range(2000)]


def test_open_file_keeps_its_version_until_its_lease_ends(cluster, fs, path):
    old_content = b"old\n" * 100_000
    fs.pipe_file(path, old_content)
    old_version = fs.info(path)["version"]
    with fs.open(path) as file, fs.open(path, version=old_version) as pinned_file:
        assert file.read(4) == pinned_file.read(4) == b"old\n"
        pickled_file = pickle.dumps(file)
        cluster.run("put", "-", f"/{path}", input=b"new")
        deadline = time.monotonic() + FRESHNESS_S
        assert file.read_at(4, 300_000) == b"old\n"
        with pytest.raises(OSError, match="replaced"):
            pickle.loads(pickled_file).read()
        time.sleep(deadline - time.monotonic())
        calls = [file.readline, file.read, lambda: file.read(1), lambda: file.read_at(1, 1 << 30)]
        for call in [*calls, lambda: file.readinto(bytearray(1))]:
            with pytest.raises(OSError) as failure:
                call()
            assert failure.value.errno == errno.ESTALE
        assert pickle.loads(pickle.dumps(pinned_file)).read() == old_content[4:]
        assert pinned_file.read(4) + pinned_file.read() == old_content[4:]
    assert fs.cat_file(path, version=old_version) == old_content


def test_change_by_another_client_is_seen_at_once(cluster, fs, directory, path):
    for content in [b"a", b"bb", b"ccc"]:
        assert (fs.exists(path), fs.ls(directory), fs.find(directory)) == (False, [], [])
        for stored in [content, content * 2]:
            cluster.run("put", "-", f"/{path}", input=stored)
            assert fs.size(path) == fs.du(directory) == fs.ls(directory)[0]["size"] == len(stored)
            assert fs.cat_file(path) == fs.open(path).read() == stored
        cluster.run("rm", f"/{path}")


def test_failed_download_keeps_the_older_file(fs, large_path, tmp_path):
    class FailingCallback(fsspec.Callback):
        def relative_update(self, inc=1):
            raise RuntimeError("stopped")

    destination = tmp_path / "file"
    destination.write_bytes(b"older")
    with pytest.raises(RuntimeError, match="stopped"):
        fs.get_file(large_path, destination, callback=FailingCallback())
    assert [it.read_bytes() for it in tmp_path.iterdir()] == [b"older"]
    (tmp_path / "link").symlink_to(destination)
    fs.get_file(large_path, tmp_path / "link")
    assert destination.read_bytes() == CONTENT


def test_reads_use_the_cache_of_the_peer_on_this_host():
    """The peers use tmpfs, because a cache admits nothing while other tests keep its disk busy."""
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_cluster(Path(directory), HERONFS_CACHE_SIZE="64MiB") as cluster,
    ):
        settings = cluster.environment
        options = {"credential": settings["HERONFS_CREDENTIAL"], "seeds": settings["HERONFS_SEEDS"]}
        fs, content = fsspec.filesystem("heronfs", **options), CONTENT[: 3 << 20]
        fs.pipe({"data/opened": content, "data/whole": content})

        def count_cached_bytes():
            report = cluster.run("cache", "status", "--json", "/data").stdout.splitlines()
            return sum(json.loads(line)["cached_bytes"] for line in report)

        assert count_cached_bytes() == 0
        assert fs.open("data/opened").read() == fs.cat_file("data/whole") == content
        wait_until(lambda: count_cached_bytes() == 2 * len(content), "both files in the cache")


def test_download_keeps_the_mode_of_the_file_that_it_replaces(fs, path, tmp_path):
    fs.pipe_file(path, b"content")
    destination = tmp_path / "private"
    destination.touch(0o600)
    fs.get_file(path, destination)
    assert (destination.read_bytes(), destination.stat().st_mode) == (b"content", 0o100600)


def test_download_onto_a_directory_raises_the_error_of_open(fs, path, tmp_path):
    fs.pipe_file(path, b"content")
    with pytest.raises(IsADirectoryError) as failure:
        fs.get_file(path, tmp_path)
    assert failure.value.filename == str(tmp_path)


def test_large_download_is_right_on_tmpfs_and_on_a_disk(fs, path, tmp_path):
    content = os.urandom((40 << 20) + 5)
    fs.pipe_file(path, content)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        for destination in (Path(directory, "file"), tmp_path / "file"):
            callback = fsspec.Callback()
            fs.get_file(path, destination, callback=callback)
            is_equal = destination.read_bytes() == content
            assert is_equal and callback.value == len(content)


def test_download_reaches_a_pipe_through_its_descriptor_path(fs, path):
    fs.pipe_file(path, b"content")
    reader, writer = os.pipe()
    with open(reader, "rb") as source, open(writer, "wb"):
        fs.get_file(path, f"/dev/fd/{writer}")
        assert source.read(7) == b"content"
