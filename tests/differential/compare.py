"""Replays a trace on a mount, and minimizes one that gives another result.

Only these differences from the local directory are accepted:
- The values of inode numbers. Which of them are equal must agree.
- The size and the link count of a directory, and the order of its entries.
- Timestamps and block counts.
- The length of one `sendfile` or `copy_file_range`. The total of repeated calls must agree.
"""

import errno
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from differential.reference import Step, Trace, describe_file, describe_tree, record_trace
from differential.workers import start_workers

# A release, which no process waits for, commits the changes that no close has acknowledged.
RELEASE_TIMEOUT_S = 10
# Such a commit can also replace a file while the second mount reads it.
MAX_STALE_READ_COUNT = 3


@dataclass
class Failure:
    # The steps up to the difference.
    steps: list[Step]
    # The name of the operation or of the check. A minimized failure has the same.
    kind: str
    message: str

    def __str__(self) -> str:
        lines = [f"{step.operation} -> {step.expected_result}" for step in self.steps]
        return "\n  ".join([f"{self.kind}: {self.message}", *lines])


def read_or_describe_error(read: Callable[[], object]) -> object:
    for _ in range(MAX_STALE_READ_COUNT):
        try:
            return read()
        except OSError as error:
            if error.errno != errno.ESTALE:
                return errno.errorcode[error.errno]
    return "ESTALE"


def find_tree_difference(root: Path, expected: dict[str, str], timeout_s: float) -> str | None:
    deadline = time.monotonic() + timeout_s
    while (actual := read_or_describe_error(partial(describe_tree, root))) != expected:
        if time.monotonic() >= deadline:
            return f"{actual}, expected {expected}"
        time.sleep(0.02)
    return None


def replay_trace(trace: Trace, volumes: list[Path]) -> Failure | None:
    """`volumes` are the paths of one volume on two mounts. The second is only read."""
    name = uuid.uuid4().hex
    root, second_root = (volume / name for volume in volumes)
    root.mkdir()
    with start_workers(root) as group:
        for count, step in enumerate(trace.steps, 1):
            actual = group.run_operation(step.operation)
            if actual != step.expected_result:
                message = f"{actual}, expected {step.expected_result}"
                return Failure(trace.steps[:count], step.operation.name, message)
            if step.saved_path:
                actual = read_or_describe_error(
                    partial(describe_file, second_root / step.saved_path, step.ignored_extents)
                )
                if actual not in step.saved_contents:
                    message = (
                        f"{step.saved_path} has {actual}, expected one of {step.saved_contents}"
                    )
                    return Failure(trace.steps[:count], "acknowledgement", message)
    for kind, path, timeout_s in [
        ("final tree", root, 0),
        ("saved tree", second_root, RELEASE_TIMEOUT_S),
    ]:
        if message := find_tree_difference(path, trace.final_tree, timeout_s):
            return Failure(trace.steps, kind, message)
    return None


def minimize_failure(failure: Failure, volumes: list[Path], timeout_s: float) -> Failure:
    """Remove ever shorter runs of steps for as long as the same kind of failure remains."""
    deadline, run_length = time.monotonic() + timeout_s, len(failure.steps) // 2
    while run_length > 0:
        end = len(failure.steps)
        while end > 0 and time.monotonic() < deadline:
            start = max(end - run_length, 0)
            operations = [step.operation for step in failure.steps[:start] + failure.steps[end:]]
            smaller = replay_trace(record_trace(operations), volumes)
            if smaller and smaller.kind == failure.kind:
                failure = smaller
            end = min(start, len(failure.steps))
        run_length //= 2
    return failure
