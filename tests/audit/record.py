"""One run: clients under faults, then the final reads and the copies on disk."""

import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing.synchronize import Event
from typing import Any

from audit import workloads
from audit.check import ALLOWED_COPY_COUNTS, build_versions, load_history
from audit.clients import (
    append_record,
    get_file_system,
    list_tools,
    record_read,
    record_request,
    send_command,
)
from audit.cluster import Cluster, Record, wait_until
from audit.editor import WRITER_MOUNTS, Editor, run_steps
from audit.faults import READER_MOUNT, READER_MOUNT_GROUP_ID
from audit.uploads import find_holders, run_small_writer, run_uploader

LARGE_FILE_BYTES = 48 << 20
EDITOR_COUNT = 3
UPLOADER_COUNT = 2
LARGE_READER_COUNT = 8
FINAL_READER_COUNT = 4
CONVERGENCE_TIMEOUT_S = 900
STABLE_PERIOD_S = 30
# It gets the cluster, its own generator and the event that stops it.
Client = Callable[[Any, random.Random, Event], None]


def create_large_file(cluster: Cluster, generator: random.Random) -> bytes:
    """Return the content of a file whose first version is replaced by an edit."""
    path, content = workloads.LARGE_PATH, generator.randbytes(LARGE_FILE_BYTES)
    cluster.run_checked("put", "-", path, input=content)
    patch, offset = generator.randbytes(5_000_001), 9_999_999
    content = content[:offset] + patch + content[offset + len(patch) :]
    editor, mount = Editor(cluster, generator, os.path.dirname(path)), WRITER_MOUNTS[0]
    steps = [(("write", offset, patch), content)]
    request = partial(run_steps, editor.get_mounted_path(mount, path), os.O_RDWR, "", steps)
    assert editor.mutate("edit", mount, {path: content}, request)
    return content


def read_log(cluster: Cluster, path: str) -> Record:
    data, length = send_command(cluster, "cat", path), workloads.APPEND_BYTES
    records = [data[offset : offset + length] for offset in range(0, len(data), length)]
    ids = [record[:32].decode(errors="replace").strip() for record in records]
    pairs = zip(ids, records, strict=True)
    return {"ids": [i if workloads.build_log_record(i) == data else "corrupt" for i, data in pairs]}


def list_files(cluster: Cluster, directory: str) -> list[Record]:
    """Return the current files below `directory`, and those of its snapshots."""
    snapshots = cluster.query_records("snapshot", "list", "-r", directory)
    roots = [directory, *(snapshot["path"] for snapshot in snapshots)]
    with ThreadPoolExecutor() as pool:
        listings = pool.map(partial(cluster.query_records, "ls", "-R"), roots)
    return [entry for listing in listings for entry in listing if entry.get("blobs")]


def list_live_blobs(cluster: Cluster) -> set[str]:
    return {blob for entry in list_files(cluster, "/data") for blob in entry["blobs"]}


def count_copies(cluster: Cluster) -> Record:
    live_blobs = list_live_blobs(cluster)
    copies = Counter(cluster.list_stored_chunks(cluster.peers))
    stored_blobs = {chunk.split("/")[0] for chunk in copies}
    counts = Counter(count for chunk, count in copies.items() if chunk.split("/")[0] in live_blobs)
    return {
        "type": "disks",
        "start": time.monotonic(),
        "copy_counts": dict(counts),
        "live_blob_count": len(live_blobs),
        "unreclaimed_blob_count": len(stored_blobs - live_blobs),
        "missing_blobs": sorted(live_blobs - stored_blobs),
    }


def wait_for_reclaim(cluster: Cluster) -> None:
    is_reclaimed = wait_until(lambda: not count_copies(cluster)["unreclaimed_blob_count"], 180)
    assert is_reclaimed, f"dead blobs remain: {count_copies(cluster)}"


def record_stability(cluster: Cluster) -> None:
    """Wait for a whole period in which no peer adds or removes a chunk of a live blob."""
    live_blobs = list_live_blobs(cluster)

    def find_live_holders() -> dict[str, set[int]]:
        holders = find_holders(cluster, cluster.peers)
        return {name: holders[name] for name in holders if name.split(".")[0] in live_blobs}

    def is_stable() -> bool:
        holders = find_live_holders()
        return not wait_until(lambda: find_live_holders() != holders, STABLE_PERIOD_S)

    start = time.monotonic()
    record = {"type": "stability", "is_stable": wait_until(is_stable, CONVERGENCE_TIMEOUT_S)}
    statuses = cluster.list_statuses(cluster.peers)
    assert len(statuses) == cluster.peer_count, f"only {len(statuses)} peers report their status"
    record["neighbor_count"] = max(status["neighbor_count"] for status in statuses)
    append_record(cluster, record | {"start": start, "end": time.monotonic()})


def record_final_state(cluster: Cluster) -> None:
    wait_until(
        lambda: set(count_copies(cluster)["copy_counts"]) <= set(ALLOWED_COPY_COUNTS),
        CONVERGENCE_TIMEOUT_S,
    )
    record_stability(cluster)
    history = load_history(cluster.directory)
    with ThreadPoolExecutor(FINAL_READER_COUNT) as pool:
        list(pool.map(partial(record_read, cluster, "cli"), build_versions(history)))
    for path in {record["path"] for record in history if record["type"] == "append"}:
        record = {"type": "log", "kind": "log", "interface": "cli", "path": path}
        record_request(cluster, record, partial(read_log, cluster, path))
    append_record(cluster, count_copies(cluster))
    for log in cluster.directory.glob("*.log"):
        assert b"panicked" not in log.read_bytes(), f"{log} reports a panic"


def start_front_ends(cluster: Cluster) -> None:
    cluster.run_checked("volume", "retention", "data", "0s")
    cluster.start_s3()
    if "python" in list_tools():
        # The client processes are then forked from one whose client is running.
        get_file_system(cluster).info("/data")
    for mount in WRITER_MOUNTS:
        cluster.start_mount(mount)
    cluster.start_mount(READER_MOUNT, group_id=READER_MOUNT_GROUP_ID)


def list_clients(large_content: bytes, large_reader_count: int) -> list[Client]:
    python = ["python"] * ("python" in list_tools())
    return [
        *(partial(workloads.run_editor, index=index) for index in range(EDITOR_COUNT)),
        *(partial(run_uploader, index=index) for index in range(UPLOADER_COUNT)),
        *(partial(workloads.run_appender, interface=it) for it in [*WRITER_MOUNTS, *python]),
        *[partial(workloads.run_large_reader, expected=large_content)] * large_reader_count,
        *[workloads.run_reader] * 2,
        *[run_small_writer] * 2,
        workloads.run_attribute_reader,
        *(partial(workloads.run_descriptor_reader, interface=it) for it in [READER_MOUNT, *python]),
    ]


@contextmanager
def run_clients(cluster: Cluster, seed: int, clients: list[Client]) -> Iterator[None]:
    context = multiprocessing.get_context("fork")
    stop = context.Event()
    processes = [
        context.Process(
            target=client, args=(cluster, random.Random(f"{seed}/{index}"), stop), daemon=True
        )
        for index, client in enumerate(clients)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop.set()
    for process in processes:
        process.join()
        assert process.exitcode == 0, f"a client process exited with {process.exitcode}"


def record_faults(cluster: Cluster, faults: list[Record]) -> None:
    for fault in faults:
        print("{start:.1f} to {end:.1f}: {kind} of {targets}".format(**fault), flush=True)
        append_record(cluster, fault)


def record_history(
    cluster: Cluster,
    seed: int,
    duration_s: float,
    generate_faults: Callable[[random.Random], Iterator[list[Record]]],
) -> None:
    """Each step of `generate_faults` injects faults, undoes them and waits for the repair."""
    generator = random.Random(seed)
    start_front_ends(cluster)
    clients = list_clients(create_large_file(cluster, generator), LARGE_READER_COUNT)
    deadline, rounds = time.monotonic() + duration_s, generate_faults(generator)
    with run_clients(cluster, seed, clients):
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(0, 2))
            record_faults(cluster, next(rounds))
    record_final_state(cluster)
