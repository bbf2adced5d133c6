"""Checks a two-mount history against the final tree."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from audit.cluster import Record
from audit.mount_history import MOUNT_GROUP_IDS
from audit.mount_jobs import ID_PREFIX, INITIAL_STATE, JOB_NAMES, LOG_NAME
from audit.queue_jobs import BATCH_JOB_NAMES, check_closed_files, check_open_files

# The kind of a violation, and its details.
Violation = tuple[str, str]

FRESHNESS_BOUND_S = 10
MAX_PRINTED_PER_KIND = 3
# Without a fault, a read can meet a missing or replaced log, and two creations can conflict.
FALLIBLE_KINDS = {"read", "create_and_append"}


def remove_padding(line: str | None) -> str:
    return str(line).rstrip("x\n")


def check_log(lines: list[str], records: list[Record]) -> Iterator[Violation]:
    """`lines` are the final log of a directory, and `records` all operations in that directory."""
    appends = {record["content"]: record for record in records if "append" in record["kind"]}
    acknowledged = {line: record for line, record in appends.items() if not record["error"]}
    for line, count in Counter(lines).items():
        if line not in appends:
            yield "line that no job appended here", remove_padding(line)
        elif count > 1:
            yield "repeated append", remove_padding(line)
    for line in acknowledged.keys() - set(lines):
        yield "lost append", remove_padding(line)

    latest_start = -math.inf
    for line in filter(appends.__contains__, lines):
        if line in acknowledged and appends[line]["end"] < latest_start:
            yield "append after a later one", remove_padding(line)
        latest_start = max(latest_start, appends[line]["start"])

    # A read can include its own mount's unacknowledged lines, so it may be no prefix of `lines`.
    appends_by_short_line = {remove_padding(line): record for line, record in appends.items()}
    for read in (record for record in records if record["kind"] == "read" and not record["error"]):
        read_lines, description = set(read["content"]), f"{read['job']} at {read['start']}"
        if len(read_lines & appends_by_short_line.keys()) < len(read["content"]):
            yield "read of a wrong or repeated line", description
        missing = (it for line, it in appends_by_short_line.items() if line not in read_lines)
        if any(not it["error"] and it["end"] < read["start"] - FRESHNESS_BOUND_S for it in missing):
            yield "stale read", description


def check_state(content: str | None, records: list[Record]) -> Iterator[Violation]:
    """`content` is that of a job's own file, or None, and `records` are that job's operations."""
    expected: set[str | None] = {INITIAL_STATE}
    for record in records:
        if record["kind"] in ("overwrite", "replace", "remove"):
            if not record["error"]:
                expected.clear()
            elif record["kind"] == "overwrite":
                expected.add("")
            expected.add(record["content"])
    if content not in expected:
        yield (
            "wrong file",
            f"{remove_padding(content)!r}, expected one of {sorted(map(remove_padding, expected))}",
        )


def read_optional_text(path: Path) -> str | None:
    return path.read_text() if path.exists() else None


def check_history(
    records: list[Record], final_root: Path, first_fault_time: float
) -> Iterator[Violation]:
    directories = {path.name: path.parent for path in final_root.rglob(f"{ID_PREFIX}*")}
    records_by_directory = defaultdict(list)
    for record in records:
        records_by_directory[record["directory"]].append(record)
        if (
            record["error"]
            and record["end"] < first_fault_time
            and record["kind"] not in FALLIBLE_KINDS
        ):
            yield (
                "error without a fault",
                f"{record['kind']} {remove_padding(record['content'])}: {record['error']}",
            )
    for directory_id in records_by_directory.keys() - directories.keys():
        yield "lost directory", directory_id
    for directory_id, path in directories.items():
        directory_records = records_by_directory[directory_id]
        log = read_optional_text(path / LOG_NAME) or ""
        yield from check_log(log.splitlines(keepends=True), directory_records)
        for name in JOB_NAMES:
            job_records = [record for record in directory_records if record["job"] == name]
            for kind, details in check_state(read_optional_text(path / name), job_records):
                yield kind, f"{directory_id}/{name} has {details}"


def load_records(path: Path) -> list[Record]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def check_batch_jobs(directory: Path) -> Iterator[Violation]:
    """Check the promises of the commit queue for the history in `directory`."""
    listing, kills = (load_records(directory / f"{it}.jsonl") for it in ("listing", "kills"))
    for name, mount in zip(BATCH_JOB_NAMES, MOUNT_GROUP_IDS, strict=True):
        records, final = load_records(directory / f"{name}.jsonl"), directory / "final" / name
        files = {path.name: path.read_bytes() for path in final.iterdir() if path.is_file()}
        entries = (it for it in listing if it["path"].startswith(f"/data/{name}/"))
        versions = {Path(entry["path"]).name: int(entry["version"]) for entry in entries}
        yield from check_closed_files(name, records, files, versions)
        paths = [*final.glob("open-*"), *directory.glob("heronfs-recovery-*/*-open-*")]
        kill_times = [kill["time"] for kill in kills if kill["mount"] == mount]
        yield from check_open_files(
            name, records, kill_times, b"".join(map(Path.read_bytes, paths))
        )
        results = Counter(it["error"] or "succeeded" for it in records if it["kind"] == "close")
        print(f"{name}: results of close {dict(results)}")


def print_mount_report(directory: Path) -> int:
    """Check the history in `directory`, and return the number of violations."""
    records = [it for name in JOB_NAMES for it in load_records(directory / f"{name}.jsonl")]
    faults = load_records(directory / "faults.jsonl")
    outcomes = Counter((record["kind"], record["error"] or "succeeded") for record in records)
    for (kind, outcome), count in sorted(outcomes.items()):
        print(f"{count:7} {kind} {outcome}")
    violations = list(check_history(records, directory / "final", faults[0]["start"]))
    violations += check_batch_jobs(directory)
    if not outcomes["append", "succeeded"]:
        violations.append(("no progress", "no append was acknowledged"))
    counts = Counter[str]()
    for kind, details in violations:
        counts[kind] += 1
        if counts[kind] <= MAX_PRINTED_PER_KIND:
            print(f"{kind}: {details}")
    directory_count = len({record["directory"] for record in records})
    print(f"{directory_count} directories, {len(faults)} faults")
    print(f"{len(violations)} violations {dict(counts)}")
    return len(violations)
