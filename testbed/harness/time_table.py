"""Prints where the reads' time went, pooled over the runs of each system, version and workload."""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from harness.history import Operation, select_operations
from harness.metrics import compute_slowdown, select_first_reads, summarize_values

# The durations of a profile that add up to its `total_ms`.
TIME_PARTS = ("link", "shared", "start", "consumer", "head", "disk", "uplink")


@dataclass(frozen=True)
class TimedRead:
    """`start_s` counts from the start of the load. `profiles` are the fetches that it ended."""

    operation: Operation
    seed: int
    start_s: float
    slowdown: float
    is_first: bool
    is_after_fault: bool
    profiles: list[dict[str, float]]


def load_reads(result: dict[str, Any]) -> list[TimedRead]:
    history = [Operation(**each) for each in result["history"]]
    reads = select_operations(history, "cat", phase="load")
    first_read_ids = set(map(id, select_first_reads(reads)))
    fault_times_s = [fault["at_s"] for fault in result["workload"]["faults"]]
    origin_s = result["load_start_s"]
    return [
        TimedRead(
            read,
            result["workload"]["seed"],
            read.start_s - origin_s,
            compute_slowdown(read, result["roofline_mbit"] * 1e6 / 8),
            id(read) in first_read_ids,
            any(at_s < read.end_s - origin_s for at_s in fault_times_s),
            [
                profile
                for profile in result["fetch_profiles"]
                if profile["host_index"] == read.host_index
                and read.start_s <= profile["end_s"] - profile["total_ms"] / 2000 <= read.end_s
            ],
        )
        for read in reads
    ]


def sum_profiles(reads: list[TimedRead], key: str) -> float:
    return sum(profile.get(key, 0) for read in reads for profile in read.profiles)


def format_percentiles(values: list[float], digit_count: int = 3) -> str:
    cells = (f"{key}={value:.{digit_count}f}" for key, value in summarize_values(values).items())
    return f"n={len(values)} {' '.join(cells)}"


def format_shares(reads: list[TimedRead]) -> str:
    if not (total_ms := sum_profiles(reads, "total_ms")):
        return "no profile"
    shares = {part: sum_profiles(reads, f"{part}_ms") / total_ms for part in TIME_PARTS}
    byte_count = max(1, sum(read.operation.byte_count for read in reads))
    for source in ("reader", "cached", "duplicate"):
        shares[f"{source}_bytes"] = sum_profiles(reads, f"{source}_bytes") / byte_count
    return " ".join(f"{part}={share:.1%}" for part, share in shares.items() if abs(share) >= 0.005)


def print_table(results: list[dict[str, Any]], slowest_count: int) -> None:
    reads = [read for result in results for read in load_reads(result)]
    for label, selected in {
        "all": reads,
        "before the faults": [read for read in reads if not read.is_after_fault],
        "from the first fault": [read for read in reads if read.is_after_fault],
        "first reads": [read for read in reads if read.is_first],
    }.items():
        if selected:
            print(f"  {label}: {format_percentiles([read.slowdown for read in selected])}")
    operations = [read.operation for read in reads]
    delays_ms = [1e3 * (it.first_byte_s - it.start_s) for it in operations if it.first_byte_s]
    if delays_ms:
        print(f"  first byte, ms: {format_percentiles(delays_ms, 0)}")
    print(f"  fetches: {format_shares(reads)}")
    busy, stolen = (
        fmean(result["resources"][f"machine_{kind}_cores"] for result in results)
        for kind in ("busy", "steal")
    )
    failed_count = sum(operation.result != "ok" for operation in operations)
    print(f"  failed={failed_count} busy_cores={busy:.1f} stolen_cores={stolen:.1f}")
    for read in sorted(reads, key=lambda read: -read.slowdown)[:slowest_count]:
        print(
            f"  {read.slowdown:.2f} seed={read.seed} at={read.start_s:.1f}s "
            f"{read.operation.byte_count / 1e9:.1f}GB {'first' if read.is_first else 'reread'}: "
            f"{format_shares([read])}"
        )


def main() -> int:
    parser = argparse.ArgumentParser(prog="time-table", description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="files from `run --output`")
    parser.add_argument("--slowest", type=int, default=5, help="number of reads to list")
    arguments = parser.parse_args()
    groups = defaultdict(list)
    for result in (json.loads(path.read_text()) for path in arguments.results):
        groups[result["system"], result["version"], result["workload"]["name"]].append(result)
    for labels, results in sorted(groups.items()):
        print(f"{', '.join(labels)}: {len(results)} runs")
        print_table(results, arguments.slowest)
    return 0
