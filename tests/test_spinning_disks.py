"""Holders whose disks need a seek for each chunk."""

import json
import os
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from test_known_issues import check_equal

CHUNK_BYTES = 64 << 10
CLUSTER_OPTIONS = ("--chunk-size", CHUNK_BYTES)
# A holder has then discarded the hashes of the first 1,024 chunks from its memory.
LARGE_CHUNK_COUNT = 2100
# The number of chunks that the confirmation of a shared file compares.
COMPARED_CHUNK_COUNT = 256
SEGMENT_CHUNK_COUNT = 64


def build_disk_variables(directory, seek_ms):
    library = directory / "chunk_seeks.so"
    library_source = Path(__file__).with_name("chunk_seeks.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, library_source], check=True)
    return {"LD_PRELOAD": str(library), "SEEK_MS": str(seek_ms)}


def list_chunk_files(directory):
    return list(directory.glob(f"peers/*/data/chunks/*.{CHUNK_BYTES}"))


def check_success(result):
    if result.returncode != 0:
        pytest.fail(f"exit code {result.returncode}: {result.stderr.decode()}")


@pytest.fixture
def cold_cluster(tmp_path):
    """3 restarted peers. /data/tree equals `tmp_path / "source"`, and its comparison takes 10 s."""
    (tmp_path / "source").mkdir()
    (tmp_path / "source/file").write_bytes(os.urandom(COMPARED_CHUNK_COUNT * CHUNK_BYTES))
    with start_cluster(tmp_path / "cluster", 3, *CLUSTER_OPTIONS) as cluster:
        cluster.run("put", "-r", tmp_path / "source", "/data/tree")
    variables = build_disk_variables(tmp_path, seek_ms=40)
    with start_cluster(tmp_path / "cluster", 3, **variables) as cluster:
        yield cluster


def test_file_is_committed_although_its_trailers_take_longer_than_the_timeout(tmp_path):
    (tmp_path / "file").write_bytes(bytes(LARGE_CHUNK_COUNT * CHUNK_BYTES))
    variables = build_disk_variables(tmp_path, seek_ms=15)
    with start_cluster(tmp_path / "cluster", 3, *CLUSTER_OPTIONS, **variables) as cluster:
        arguments = ("--timeout", "10s", tmp_path / "file", "/data/file")
        check_success(cluster.run("put", *arguments, check=False))


def test_repeated_tree_upload_skips_a_file_on_cold_disks(cold_cluster, tmp_path):
    result = cold_cluster.run("put", "--json", "-r", tmp_path / "source", "/data/tree")
    check_equal(json.loads(result.stdout.splitlines()[-1])["written_count"], 0)


def test_file_on_cold_disks_is_copied(cold_cluster):
    arguments = ("--timeout", "4s", "/data/tree/file", "/data/copy")
    check_success(cold_cluster.run("cp", *arguments, check=False))


def count_check_threads(cluster):
    count = 0
    for process_id in cluster.list_peer_process_ids():
        for path in Path(f"/proc/{process_id}/task").glob("*/comm"):
            with suppress(FileNotFoundError, ProcessLookupError):
                count += path.read_text() == "check\n"
    return count


def test_slow_checks_delay_no_write_and_end_with_their_callers(tmp_path):
    directory = tmp_path / "cluster"
    with start_cluster(directory, 3, *CLUSTER_OPTIONS) as cluster:
        cluster.run("put", "-", "/data/file", input=bytes(SEGMENT_CHUNK_COUNT * CHUNK_BYTES))
    # The checks of the copies would keep each disk busy for 200 s.
    variables = build_disk_variables(tmp_path, seek_ms=200) | {"SEEK_EVERY_READ": "1"}
    with start_cluster(directory, 3, **variables) as cluster:
        with ExitStack() as stack:
            for index in range(16):
                arguments = ("--timeout", "300s", "/data/file", f"/data/copy{index}")
                stack.enter_context(cluster.start("cp", *arguments))
            wait_until(lambda: count_check_threads(cluster) >= 3 * 4, "the checks")
            cluster.run("put", "-", "/data/other", input=bytes(2 * CHUNK_BYTES))
        wait_until(lambda: count_check_threads(cluster) == 0, "the end of the checks", 30)


def test_first_drop_on_busy_disks_removes_a_surplus_copy(tmp_path):
    directory = tmp_path / "cluster"
    with start_cluster(directory, 7, *CLUSTER_OPTIONS) as cluster:
        cluster.run("put", "-", "/data/file", input=bytes(SEGMENT_CHUNK_COUNT * CHUNK_BYTES))
        wait_until(lambda: len(list_chunk_files(directory)) >= 6 * SEGMENT_CHUNK_COUNT, "6 copies")
    for source in list_chunk_files(directory):
        for chunk_directory in directory.glob("peers/*/data/chunks"):
            if not (chunk_directory / source.name).exists():
                shutil.copy(source, chunk_directory)
    assert len(list_chunk_files(directory)) == 7 * SEGMENT_CHUNK_COUNT

    # A witness has 6 s, which suffices for several re-hashes but not for 16 trailers. If it read
    # the trailers first, the attempts with 64, 32 and 16 chunks would fail, which takes over 19 s.
    variables = build_disk_variables(tmp_path, seek_ms=400) | {"SEEK_EVERY_READ": "1"}
    deadline = time.monotonic() + 19
    with start_cluster(directory, 7, **variables):
        while time.monotonic() < deadline:
            time.sleep(0.2)
            chunk_count = len(list_chunk_files(directory))
            if chunk_count < 7 * SEGMENT_CHUNK_COUNT and time.monotonic() < deadline:
                return
        pytest.fail("every chunk still has 7 copies")
