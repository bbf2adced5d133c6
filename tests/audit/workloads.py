"""The client processes. Each is single-threaded, so no child inherits a writable descriptor."""

import itertools
import os
import random
import signal
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from multiprocessing.synchronize import Event
from typing import Any

from audit.clients import (
    EXIT_OUTCOMES,
    RANGES,
    RequestError,
    compute_digest,
    get_file_system,
    list_tools,
    open_descriptor,
    read_descriptor,
    record_read,
    record_request,
)
from audit.cluster import Cluster, Record
from audit.editor import NAMES, Editor
from audit.faults import READER_MOUNT

LARGE_PATH = "/data/large/a"
APPEND_BYTES = 150_000
LOG_PERIOD_S = 15
# Descriptors are kept for longer than the staleness bound.
DESCRIPTOR_LIFETIME_S = 25


def run_editor(cluster: Cluster, generator: random.Random, stop: Event, index: int) -> None:
    for number in itertools.count():
        if stop.is_set():
            return
        directory = f"/data/{index}-{number}"
        if cluster.run_command("mkdir", directory).returncode == 0:
            (cluster.directory / f"directory-{index}").write_text(directory)
            Editor(cluster, generator, directory).run_directory(stop)


def generate_paths(cluster: Cluster, generator: random.Random, stop: Event) -> Iterator[str]:
    """Yield files in the directories that editors are changing."""
    while not stop.is_set():
        time.sleep(0.03)
        directories = [path.read_text() for path in cluster.directory.glob("directory-*")]
        if directories and (directory := generator.choice(directories)):
            yield f"{directory}/{generator.choice(NAMES)}"


def get_size(cluster: Cluster, path: str, is_listing: bool) -> Record:
    local = f"{cluster.directory / READER_MOUNT}{path}"
    if is_listing and os.path.basename(path) not in os.listdir(os.path.dirname(local)):
        raise RequestError("absent", "not listed")
    return {} if is_listing else {"size": os.stat(local).st_size}


def run_reader(cluster: Cluster, generator: random.Random, stop: Event) -> None:
    for path in generate_paths(cluster, generator, stop):
        interface = generator.choice([*list_tools(), READER_MOUNT])
        record_read(cluster, interface, path, generator.randrange(len(RANGES)))


def run_attribute_reader(cluster: Cluster, generator: random.Random, stop: Event) -> None:
    """Repeat `stat` within the kernel's attribute timeout. A listing permits a stale `stat`."""
    for path in generate_paths(cluster, generator, stop):
        for kind in ["stat"] * 4 + ["list"] * (generator.random() < 0.05):
            record = {"type": "read", "kind": kind, "interface": READER_MOUNT, "path": path}
            record_request(cluster, record, partial(get_size, cluster, path, kind == "list"))
            time.sleep(0.01)


def run_descriptor_reader(
    cluster: Cluster, generator: random.Random, stop: Event, interface: str
) -> None:
    """Keep files open while their versions are replaced, and read them repeatedly."""
    files: list[tuple[float, str, Any]] = []

    def open_file(path: str) -> Any:
        if interface == "python":
            return get_file_system(cluster).open(path)
        return open(f"{cluster.directory / interface}{path}", "rb", buffering=0)

    def read_digest(file: Any) -> Record:
        if interface == "python":
            file.seek(RANGES[2][0])
            return {"digest": compute_digest(file.read(RANGES[2][1]))}
        return {"digest": compute_digest(read_descriptor(file.fileno(), *RANGES[2]))}

    for path in generate_paths(cluster, generator, stop):
        time.sleep(0.3)
        with suppress(OSError):
            files.append((time.monotonic(), path, open_file(path)))
        while files and files[0][0] + DESCRIPTOR_LIFETIME_S < time.monotonic():
            files.pop(0)[2].close()
        for opened_at, path, file in generator.sample(files, min(8, len(files))):
            record = {"type": "read", "kind": "descriptor", "interface": interface}
            details = {"path": path, "opened_at": opened_at, "range_index": 2}
            record_request(cluster, record | details, partial(read_digest, file))


def build_log_record(record_id: str) -> bytes:
    return record_id.encode().ljust(32) + random.Random(record_id).randbytes(APPEND_BYTES - 32)


def run_appender(cluster: Cluster, generator: random.Random, stop: Event, interface: str) -> None:
    """Append to the log that the other clients append to at the same time."""

    def append_to_log(path: str, record_id: str) -> None:
        if interface == "python":
            with get_file_system(cluster).open(path, "ab") as file:
                file.write(build_log_record(record_id))
            return
        local_path = f"{cluster.directory / interface}{path}"
        with open_descriptor(local_path, os.O_WRONLY | os.O_APPEND) as descriptor:
            os.write(descriptor, build_log_record(record_id))

    for number in itertools.count():
        if stop.is_set():
            return
        path, record_id = (
            f"/data/logs/{time.monotonic() // LOG_PERIOD_S:.0f}",
            f"{interface}-{number}",
        )
        if cluster.run_command("put", "-", path, "--if-absent").returncode in (0, 7):
            record = {"type": "append", "kind": "append", "interface": interface, "path": path}
            request = partial(append_to_log, path, record_id)
            record_request(cluster, record | {"id": record_id}, request)
        # All appenders wake at the same instant, so that their commits conflict.
        time.sleep(0.5 - time.monotonic() % 0.5 + generator.choice([0, 0, 0.1]))


def run_large_reader(
    cluster: Cluster, generator: random.Random, stop: Event, expected: bytes
) -> None:
    """Stream the large file, sharing its blocks. Some readers are paused, then killed."""

    def stream_file(stop_offset: int) -> Record:
        with cluster.start_process("cat", "cat", LARGE_PATH, has_pipe=True) as process:
            offset = 0
            while process.stdout and (piece := process.stdout.read(1 << 20)):
                if piece != expected[offset : offset + len(piece)]:
                    process.kill()
                    raise RequestError("invalid", f"wrong bytes at offset {offset}")
                offset += len(piece)
                if offset > stop_offset:
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(generator.choice([0, 3]))
                    process.kill()
                    return {"kind": "killed_stream"}
                time.sleep(0.05)
            if process.wait() or offset != len(expected):
                outcome = EXIT_OUTCOMES.get(process.returncode, "invalid")
                raise RequestError(outcome, f"exit code {process.returncode} at offset {offset}")
        return {}

    while not stop.is_set():
        if generator.random() < 0.1:
            record_read(cluster, generator.choice(["s3", READER_MOUNT]), LARGE_PATH)
        record = {"type": "read", "kind": "stream", "interface": "cli", "path": LARGE_PATH}
        record_request(
            cluster, record, partial(stream_file, generator.randrange(3 * len(expected)))
        )
