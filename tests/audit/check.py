"""Checks a recorded history against the promises."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from audit.cluster import Record

STALENESS_BOUND_S = 10
ACCESS_BOUND_S = 60
# A lookup can be answered from a listing of this age.
LISTED_ENTRY_LIFETIME_S = 1
ALLOWED_COPY_COUNTS = range(3, 7)
MAX_NEIGHBOR_COUNT = 48
# An upload gets 4 copies on always-on peers, of which two can fail.
MIN_ALWAYS_ON_COPY_COUNT = 2
ERASING_FAULT_KINDS = [
    *("wipe", "rollback", "corrupt", "failed_disk", "power_cut"),
    *("missing_disk", "replaced_disk", "restored_disk"),
]


@dataclass
class Version:
    """A state of a path, and the longest interval in which it can have been current."""

    content: Record | None
    start: float
    # The interval in which the next acknowledged mutation ran.
    next_start: float = math.inf
    next_end: float = math.inf
    is_renamed: bool = False
    # The result of a rename or an append, which an open descriptor follows.
    successor: "Version | None" = None


def load_history(directory: Path) -> list[Record]:
    lines = (line for path in directory.glob("history-*") for line in path.read_text().splitlines())
    return sorted(map(json.loads, lines), key=lambda record: record["start"])


def build_versions(history: list[Record]) -> dict[str, list[Version]]:
    """A mutation with an unknown outcome is the last of its path, and ends no version."""
    versions: dict[str, list[Version]] = defaultdict(lambda: [Version(None, -math.inf)])
    for write in history:
        if write["type"] != "write" or write["outcome"] == "unavailable":
            continue
        results = {path: Version(it, write["start"]) for path, it in write["versions"].items()}
        for path, result in results.items():
            previous = versions[path][-1]
            previous.next_start = write["start"]
            previous.next_end = write["end"] if write["outcome"] == "ok" else math.inf
            previous.is_renamed = write["kind"] == "rename" and result.content is None
            if previous.is_renamed or write.get("is_append"):
                (previous.successor,) = (it for it in results.values() if it.content)
            versions[path].append(result)
    return versions


def list_successors(version: Version, end: float) -> Iterator[Version]:
    while version.successor and version.successor.start <= end:
        version = version.successor
        yield version


def matches_version(read: Record, content: Record | None) -> bool:
    if content is None or read["outcome"] == "absent":
        return content is None and read["outcome"] == "absent"
    if "digest" in read:
        return bool(content["digests"][read["range_index"]] == read["digest"])
    return bool(read.get("size", content["size"]) == content["size"])


def is_excused(request: Record, faults: list[Record]) -> bool:
    """Only a fault of over two peers, or of the client itself, excuses a failure.

    A mass shutdown does not, because it spares the always-on peers.
    """
    return any(
        fault["start"] <= request["end"]
        and request["start"] <= fault["end"]
        and (len(fault["targets"]) > 2 or request["interface"] == "reader-mount")
        and len(fault["targets"]) not in (1, 2)
        and fault["kind"] != "mass_shutdown"
        for fault in faults
    )


def count_erased_disks(request: Record, faults: list[Record]) -> int:
    """These disks can have lost a confirmed copy, or been unreadable, when `request` counted it."""
    return sum(
        len(fault["targets"])
        for fault in faults
        if fault["start"] <= request["end"]
        and request["start"] <= fault["end"]
        and fault["kind"] in ERASING_FAULT_KINDS
    )


def count_unrepaired_disks(sample: Record, faults: list[Record]) -> int:
    """A shortage can last until the repair after the round of its fault."""
    return sum(
        len(fault["targets"])
        for fault in faults
        if fault["start"] <= sample["end"]
        and sample["start"] <= fault["repaired_at"]
        and fault["kind"] in (*ERASING_FAULT_KINDS, "mass_shutdown")
    )


def check_read(
    read: Record, versions: dict[str, list[Version]], listings: list[Record], is_outage: bool
) -> str | None:
    opened_at: float = read["opened_at" if "opened_at" in read else "start"]
    if read["kind"] == "stat" and any(
        listing["start"] <= read["end"]
        and read["start"] <= listing["end"] + LISTED_ENTRY_LIFETIME_S
        for listing in listings
    ):
        opened_at -= LISTED_ENTRY_LIFETIME_S
    candidates = [
        version
        for version in versions[read["path"]]
        if version.start <= read["end"] and version.next_end >= opened_at
    ]
    if read["outcome"] not in ("ok", "absent"):
        # The retention is 0, so a replacement during a read can end it.
        is_replaced = any(version.next_start <= read["end"] for version in candidates)
        return None if is_replaced or is_outage else "availability"
    if read["kind"] == "descriptor":
        candidates += [it for version in candidates for it in list_successors(version, read["end"])]
    matches = [version for version in candidates if matches_version(read, version.content)]
    if not matches:
        is_old = any(matches_version(read, version.content) for version in versions[read["path"]])
        return "freshness" if is_old else "bytes"
    if read["kind"] != "descriptor":
        return None
    if any(version.is_renamed for version in matches):
        # A descriptor follows its version to the new name.
        directory = read["path"].rpartition("/")[0] + "/"
        siblings = (versions[path] for path in list(versions) if path.startswith(directory))
        matches = [v for sibling in siblings for v in sibling if matches_version(read, v.content)]
    is_fresh = any(read["start"] <= version.next_end + STALENESS_BOUND_S for version in matches)
    return None if is_fresh else "lease"


def check_log(log: Record, appends: list[Record]) -> Iterator[str]:
    counts = Counter[str](log["ids"])
    allowed_counts = {"ok": [1], "unknown": [0, 1]}
    for append in appends:
        if append["path"] == log["path"]:
            count = counts.pop(append["id"], 0)
            if count not in allowed_counts.get(append["outcome"], [0]):
                yield f"append: stored {count} times: {append}"
    yield from (f"append: {log['path']} has the unknown record {name}" for name in counts)


def check_fsck(record: Record) -> Iterator[str]:
    def list_counts(histogram: dict[str, int]) -> list[int]:
        return sorted(map(int, Counter(histogram).elements()))

    for path, file in record["files"].items():
        fewest, most = list_counts(file["fewest"]), list_counts(file["most"])
        reported = list_counts(file["reported"][0]) if len(file["reported"]) == 1 else []
        if len(reported) != len(most) or not all(
            lower - record["max_undercount"] <= count <= upper
            for lower, count, upper in zip(fewest, reported, most, strict=True)
        ):
            yield f"fsck: {record['options']} at {record['start']:.1f}: {path}: {file}"


def check_history(history: list[Record]) -> Iterator[str]:
    """Yield one description for each violation, which starts with the name of the promise."""
    versions = build_versions(history)
    faults, appends = ([r for r in history if r["type"] == name] for name in ("fault", "append"))
    listings = [record for record in history if record.get("kind") == "list"]
    for record in history:
        outcome = record.get("outcome", "ok")
        if outcome in ("invalid", "denied"):
            yield f"response: {record}"
        elif record["type"] == "read":
            if promise := check_read(record, versions, listings, is_excused(record, faults)):
                yield f"{promise}: {record}"
        elif outcome != "ok":
            is_conflict = record["type"] == "append" and outcome == "stale"
            if not is_conflict and not is_excused(record, faults):
                yield f"availability: {record}"
        elif record["type"] == "log":
            yield from check_log(record, appends)
        elif record["type"] == "upload":
            if record["copy_count"] + count_erased_disks(record, faults) < ALLOWED_COPY_COUNTS[0]:
                yield f"acknowledgement: {record}"
            is_misplaced = record.get("always_on_count", math.inf) < MIN_ALWAYS_ON_COPY_COUNT
            if is_misplaced and not is_excused(record, faults):
                yield f"placement: {record}"
        elif record["type"] == "sample":
            if (
                record["copy_count"] + count_unrepaired_disks(record, faults)
                < ALLOWED_COPY_COUNTS[0]
            ):
                yield f"drop: {record}"
        elif record["type"] == "fsck":
            yield from check_fsck(record)
        elif record["type"] == "result":
            if record["actual"] != record["expected"]:
                yield f"{record['promise']}: {record}"
        elif record["type"] == "stability":
            if not record["is_stable"] or record["neighbor_count"] > MAX_NEIGHBOR_COUNT:
                yield f"stability: {record}"
        elif record["type"] == "fault" and (record["repair_s"] is None or record["exited"]):
            yield f"recovery: {record}"
        elif record["type"] == "disks" and (
            record["missing_blobs"]
            or any(int(count) not in ALLOWED_COPY_COUNTS for count in record["copy_counts"])
        ):
            yield f"copies: {record}"


def print_report(history: list[Record]) -> int:
    """Return the number of violations."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for record in history:
        if "outcome" in record:
            interface = "mount" if "mount" in record["interface"] else record["interface"]
            counts[f"{record['kind']} {interface}"][record["outcome"]] += 1
        elif record["type"] in ("disks", "stability"):
            print(record)
    for label, outcomes in sorted(counts.items()):
        print(f"{label}: {dict(outcomes)}")
    faults = [record for record in history if record["type"] == "fault"]
    writes = [
        record
        for record in history
        if record["type"] in ("write", "append", "upload", "small_write")
    ]
    copy_counts = Counter(record["copy_count"] for record in writes if "copy_count" in record)
    print("uploads by their lowest copy count at the acknowledgement:", dict(copy_counts))
    counts_on_tier = Counter(it["always_on_count"] for it in writes if "always_on_count" in it)
    print("uploads by their lowest count of always-on copies:", dict(counts_on_tier))
    samples = Counter(record["copy_count"] for record in history if record["type"] == "sample")
    print("samples of the disks by their lowest copy count:", dict(samples))
    features = Counter(
        f"{it['interface']}_operations" for it in history if it.get("interface") == "python"
    )
    for record in history:
        features.update(record["counts"] if record["type"] == "features" else {})
    print("features:", dict(features))
    print("operations:", sum(outcomes.total() for outcomes in counts.values()))
    print("acknowledged mutations:", sum(write["outcome"] == "ok" for write in writes))
    print("faults:", len(faults), dict(Counter(fault["kind"] for fault in faults)))
    print(f"longest repair: {max((fault['repair_s'] or 0 for fault in faults), default=0):.1f} s")
    violations = list(check_history(history))
    print("violations:", len(violations), dict(Counter(v.split(":")[0] for v in violations)))
    print(*violations[:20], sep="\n")
    return len(violations)
