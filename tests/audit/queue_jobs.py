"""Jobs that ignore the errors of `close`, as a shell does, and the promises of the commit queue."""

import errno
import itertools
import json
import os
import random
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.cluster import Record

# One for each mount. Each has a directory with its name.
BATCH_JOB_NAMES = ["batch-0", "batch-1"]
ERROR_DELAY_S = 0.1
CHECKPOINT_BOUND_S = 30
# The daemon was alive at the end of a `close` with one of these results, and so has its bytes.
PROMISING_RESULTS = (None, "EIO")


def build_content(name: str, number: int) -> bytes:
    return f"{name} {number} {'x' * (number % 3 * 3000)}\n".encode()


def close_descriptor(descriptor: int) -> str | None:
    """Return the name of the error, if any."""
    try:
        os.close(descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def log_record(history_path: Path, record: Record) -> None:
    with history_path.open("a") as history:
        print(json.dumps(record | {"time": time.monotonic()}), file=history)


def run_step(directory: Path, number: int, delay_s: float, history_path: Path) -> None:
    """Write `out-N`, append to `log`, and create the marker `done-N`."""
    content = build_content(directory.name, number)
    # The name is that of a file whose write has succeeded.
    descriptors: dict[int, str | None] = {}
    try:
        for name, flags in (f"out-{number}", os.O_TRUNC), ("log", os.O_APPEND):
            descriptor = os.open(directory / name, os.O_WRONLY | os.O_CREAT | flags)
            descriptors[descriptor] = None
            assert os.write(descriptor, content) == len(content)
            descriptors[descriptor] = name
        time.sleep(delay_s)
    finally:
        for descriptor, written_name in descriptors.items():
            error = close_descriptor(descriptor)
            record = {"kind": "close", "name": written_name, "number": number, "error": error}
            log_record(history_path, record)
    # A marker is most likely to overtake its data just after the fault.
    for _ in range(200):
        with suppress(OSError):
            (directory / f"done-{number}").mkdir(exist_ok=True)
            return
        time.sleep(ERROR_DELAY_S)


def run_batch_job(directory: Path, history_path: Path, seed: int, stop: Event) -> None:
    """Run steps beside a file `open-N` that stays open until its daemon is killed."""
    generator, open_descriptor = random.Random(f"{seed} {directory.name}"), None
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        try:
            directory.mkdir(exist_ok=True)
            if open_descriptor is None:
                open_descriptor = os.open(directory / f"open-{number}", os.O_WRONLY | os.O_CREAT)
            try:
                os.write(open_descriptor, build_content(f"open {directory.name}", number))
            except OSError:
                close_descriptor(open_descriptor)
                open_descriptor = None
                raise
            log_record(history_path, {"kind": "write", "number": number})
            run_step(directory, number, generator.choice([0, 0.1, 0.5]), history_path)
        except OSError:
            time.sleep(ERROR_DELAY_S)
    if open_descriptor is not None:
        close_descriptor(open_descriptor)


def check_closed_files(
    name: str, records: list[Record], files: dict[str, bytes], versions: dict[str, int]
) -> Iterator[tuple[str, str]]:
    """`files` and `versions` are those of the final directory of the job `name`, by file name."""
    log_lines = files.get("log", b"").splitlines(keepends=True)
    line_counts, numbers = Counter(log_lines), [int(line.split()[1]) for line in log_lines]
    if numbers != sorted(set(numbers)):
        yield "repeated or reordered queued append", f"{name}/log has the steps {numbers}"
    for record in (it for it in records if it["kind"] == "close" and it["name"]):
        number, path = record["number"], f"{name}/{record['name']}"
        content, is_promised = build_content(name, number), record["error"] in PROMISING_RESULTS
        if record["name"] == "log":
            if is_promised and not line_counts[content]:
                yield "lost append of a closed file", f"{path} lacks step {number}"
        elif record["name"] not in files:
            if is_promised:
                yield "lost closed file", path
        elif files[record["name"]] != content:
            yield "wrong closed file", path
        elif versions[record["name"]] > versions.get(f"done-{number}", 1 << 64):
            yield "marker before its data", path


def check_open_files(
    name: str, records: list[Record], kill_times: list[float], kept_bytes: bytes
) -> Iterator[tuple[str, str]]:
    """`kept_bytes` are all the files `open-N`, in the volume and in the recovery directory."""
    kept_lines = set(kept_bytes.splitlines(keepends=True))
    for record in (it for it in records if it["kind"] == "write"):
        kill_time = min((it for it in kill_times if it > record["time"] - 1), default=None)
        is_promised = kill_time is None or kill_time - record["time"] > CHECKPOINT_BOUND_S
        if is_promised and build_content(f"open {name}", record["number"]) not in kept_lines:
            yield "lost write to an open file", f"{name} at step {record['number']}"
