"""`fsck` awaits a holder whose disk is slow, and not one that is silent or whose disk hangs."""

import json
import os
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import pause_processes, start_cluster

# It exceeds the 3 s within which a peer must answer.
SLOW_READ_MS = 5000
HUNG_READ_MS = 20_000
FILE_COUNT = 16


def set_read_delay(cluster, delay_ms):
    # The peers map the file, so it must not be truncated.
    with (cluster.directory.parent / "delays").open("r+b") as file:
        file.write(struct.pack("4I", 0, 0, delay_ms, delay_ms + 1))


def run_fsck(cluster, path):
    """Return the chunks by copy count, and the duration in seconds."""
    start = time.monotonic()
    totals = json.loads(cluster.run("fsck", "--json", path, check=False).stdout.splitlines()[-1])
    return totals["chunks_by_copy_count"], time.monotonic() - start


@pytest.fixture
def cluster(tmp_path):
    """3 peers that have restarted, so they must read the hash of each chunk from its trailer."""
    library, source = tmp_path / "slow.so", tmp_path / "source"
    library_source = Path(__file__).with_name("slow_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, library_source], check=True)
    (tmp_path / "delays").write_bytes(bytes(16))
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / str(index)).write_bytes(os.urandom(100_000))
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run("put", "-r", source, "/data/tree")
    variables = {"LD_PRELOAD": str(library), "SLOW_DISK_SETTINGS": str(tmp_path / "delays")}
    with start_cluster(tmp_path / "cluster", 3, **variables) as cluster:
        assert run_fsck(cluster, "/data/tree")[0] == {"3": FILE_COUNT}
        yield cluster


def test_copies_on_slow_disks_are_counted(cluster):
    set_read_delay(cluster, SLOW_READ_MS // FILE_COUNT)
    copy_counts, duration_s = run_fsck(cluster, "/data/tree")
    assert copy_counts == {"3": FILE_COUNT}
    assert duration_s > 3, "the holders read no trailers"


def test_holders_with_hung_disks_are_not_awaited(cluster):
    set_read_delay(cluster, HUNG_READ_MS)
    copy_counts, _ = run_fsck(cluster, "/data/tree/0")
    assert copy_counts == {"0": 1}


def test_silent_holder_is_not_counted(cluster):
    with pause_processes(cluster.list_peer_process_ids()[:1]):
        assert run_fsck(cluster, "/data/tree")[0] == {"2": FILE_COUNT}


def test_holders_that_are_silent_one_at_a_time_are_counted(cluster):
    set_read_delay(cluster, SLOW_READ_MS // FILE_COUNT)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_fsck, cluster, "/data/tree")
        # Each round of calls takes SLOW_READ_MS, and one holder misses a probe in it.
        for process_id in cluster.list_peer_process_ids()[:2]:
            time.sleep(0.7)
            with pause_processes([process_id]):
                time.sleep(4)
        assert result.result()[0] == {"3": FILE_COUNT}


def test_repeated_put_stores_nothing_again_on_slow_disks(cluster, tmp_path):
    set_read_delay(cluster, SLOW_READ_MS // 2)
    result = cluster.run("put", "-r", "--json", tmp_path / "source", "/data/tree")
    assert json.loads(result.stdout)["skipped_count"] == FILE_COUNT
