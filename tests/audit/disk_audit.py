"""Evidence from the disks: moves, plaintext, duplicates, and the counts that `fsck` must give."""

import json
import random
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.archive import ARCHIVE_PATH
from audit.campus import Campus
from audit.clients import append_record
from audit.cluster import Cluster, Record
from audit.hosts import CLIENT_HOST_COUNT, HostCluster
from audit.record import list_files, list_live_blobs
from audit.uploads import Holders, find_holders, list_chunk_names, list_file_chunks

TARGET_COPY_COUNT = 6
CHUNKS_PER_SEGMENT = 64
PACK_MARK = 1 << 63
SAMPLE_INTERVAL_S = 2


def record_features(cluster: Cluster, counts: dict[str, int]) -> None:
    """`counts` is the evidence that the run has exercised each feature."""
    append_record(cluster, {"type": "features", "start": time.monotonic(), "counts": counts})


def is_packed(blob: str) -> bool:
    return int(blob.rpartition("-")[2], 16) >= PACK_MARK


def get_segment(chunk: str) -> tuple[str, int]:
    blob, index = chunk.split(".")
    if is_packed(blob):
        prefix, _, sequence = blob.rpartition("-")
        return prefix, int(sequence, 16) // CHUNKS_PER_SEGMENT
    return blob, int(index) // CHUNKS_PER_SEGMENT


def classify_moves(
    first: Holders, previous: Holders, current: Holders, always_on: set[int]
) -> Iterator[str]:
    """Yield the kind of move of each chunk that has exchanged one of its holders.

    A merge goes to a peer that got a part of the segment from its upload, which `first` shows.
    """
    segment_holders: dict[tuple[str, int], set[int]] = defaultdict(set)
    for chunk, indexes in first.items():
        segment_holders[get_segment(chunk)] |= indexes
    for chunk in previous.keys() & current.keys():
        movers, receivers = previous[chunk] - current[chunk], current[chunk] - previous[chunk]
        if len(movers) != 1 or len(receivers) != 1:
            continue
        if receivers <= always_on and not movers <= always_on:
            yield "urgent_moves" if len(previous[chunk] & always_on) <= 1 else "tier_moves"
        else:
            is_merge = receivers <= segment_holders[get_segment(chunk)] - first[chunk]
            yield "merges" if is_merge else "other_moves"


def run_move_monitor(campus: Campus, _: random.Random, stop: Event) -> None:
    """Record moves, and the lowest copy count of the chunks that have had 6 and outlast the run."""
    samples: list[tuple[Record, dict[str, int]]] = []
    first: Holders = {}
    previous: Holders = {}
    while not stop.wait(SAMPLE_INTERVAL_S):
        start, holders = time.monotonic(), find_holders(campus, range(campus.peer_count))
        sample = {"type": "sample", "start": start, "end": time.monotonic()}
        copy_counts = ((chunk, len(holders.get(chunk, ()))) for chunk in previous)
        samples.append(
            (sample, {it: count for it, count in copy_counts if count < TARGET_COPY_COUNT})
        )
        current = {chunk: it for chunk, it in holders.items() if len(it) == TARGET_COPY_COUNT}
        if counts := Counter(
            classify_moves(first, previous, current, campus.list_always_on_indexes())
        ):
            record_features(campus, counts)
        previous = {chunk: it for chunk, it in previous.items() if chunk in holders} | current
        first = {chunk: first.get(chunk, it) for chunk, it in previous.items()}
    live_blobs = list_live_blobs(campus)
    for sample, shortages in samples:
        live_counts = [it for chunk, it in shortages.items() if chunk.split(".")[0] in live_blobs]
        append_record(campus, sample | {"copy_count": min(live_counts, default=TARGET_COPY_COUNT)})


def count_cache_bytes_served(cluster: HostCluster) -> int:
    """Return what the running caches have sent to other hosts since their start."""
    total_bytes = 0
    for cluster.client_host in range(CLIENT_HOST_COUNT):
        total_bytes += sum(it["served_bytes"] for it in cluster.query_records("cache", "status"))
    cluster.client_host = None
    return total_bytes


def list_archive_chunks(cluster: Cluster) -> set[str]:
    files = list_files(cluster, ARCHIVE_PATH)
    return {chunk for entry in files for chunk in list_file_chunks(cluster, entry)}


def count_always_on_copies(campus: Campus) -> Counter[int]:
    """Return the number of the archive's chunks with each number of always-on copies."""
    # A chunk that is removed meanwhile must not count as one without copies.
    chunks = list_archive_chunks(campus)
    holders = find_holders(campus, filter(campus.is_always_on, range(campus.peer_count)))
    return Counter(len(holders.get(chunk, ())) for chunk in chunks & list_archive_chunks(campus))


def find_files_containing(text: bytes, directories: Iterable[Path]) -> list[str]:
    command = ["grep", "-rlsF", "--", text.decode(), *map(str, directories)]
    return subprocess.run(command, capture_output=True, text=True).stdout.splitlines()


def find_duplicates(cluster: Cluster) -> list[str]:
    """Return the chunks that one peer has on several of its disks."""
    directories = ((it, cluster.list_storage_directories(it)) for it in range(cluster.peer_count))
    counts = Counter(
        f"{name} on peer {index}"
        for index, paths in directories
        for path in paths
        for name in list_chunk_names(path)
    )
    return [name for name, count in counts.items() if count > 1]


def record_fsck(
    cluster: Cluster, indexes: Iterable[int], options: list[str], max_undercount: int
) -> None:
    """Record what `fsck` reports for the archive, beside the chunk files on the peers `indexes`.

    A copy whose file exists throughout the command must count, apart from `max_undercount` of each
    chunk. A copy whose file exists neither before nor after it must not.
    """
    indexes, entries = list(indexes), list_files(cluster, ARCHIVE_PATH)
    roots = {ARCHIVE_PATH} | {
        it["path"].partition("/.snap/")[0] + "/.snap" for it in entries if "/.snap/" in it["path"]
    }
    start, before = time.monotonic(), find_holders(cluster, indexes)
    reported, errors = defaultdict(list), []
    with ThreadPoolExecutor() as pool:
        results = pool.map(partial(cluster.run_command, "fsck", "--all", "--json", *options), roots)
    for root, result in zip(roots, results, strict=True):
        lines = [json.loads(line) for line in result.stdout.splitlines()]
        errors += [result.stderr.decode()] if result.returncode else []
        for line in lines:
            # The check of the archive also reports the versions that only a snapshot has.
            if "path" in line and ("/.snap/" in line["path"]) == (root != ARCHIVE_PATH):
                reported[line["path"]].append(line["chunks_by_copy_count"])
    after = find_holders(cluster, indexes)
    versions = {
        (it["path"], it["version"], *it["blobs"]) for it in list_files(cluster, ARCHIVE_PATH)
    }
    files = {}
    for entry in entries:
        if (entry["path"], entry["version"], *entry["blobs"]) in versions:
            chunks = list_file_chunks(cluster, entry)
            files[entry["path"]] = {
                "reported": reported[entry["path"]],
                "fewest": Counter(len(before[chunk] & after[chunk]) for chunk in chunks),
                "most": Counter(len(before[chunk] | after[chunk]) for chunk in chunks),
            }
    record = {"type": "fsck", "start": start, "end": time.monotonic(), "options": options}
    append_record(
        cluster, record | {"max_undercount": max_undercount, "errors": errors, "files": files}
    )
    record_features(cluster, {"fsck_comparisons": len(files)})
