"""Merges the machines' records into a table of where the time went."""

import gzip
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from harness.campus.plan import Plan
from harness.campus.samples import HOST_COLUMNS
from harness.fault_plan import plan_faults
from harness.metrics import compute_percentile

SLOWEST_READ_COUNT = 12
# A link or a disk that is this busy in one second counts as saturated.
SATURATED_FRACTION = 0.9


@dataclass
class Read:
    """Times are seconds from the origin. `limit_s` is the time at an equal share of the link."""

    host_index: int
    start_s: float
    end_s: float
    record: dict[str, Any]
    is_reread: bool = False
    limit_s: float = 0

    @property
    def slowdown(self) -> float:
        return math.inf if "outcome" in self.record else (self.end_s - self.start_s) / self.limit_s


class Samples:
    """The rows of every machine, as fractions of each resource's limit."""

    def __init__(self, plan: Plan, directory: Path, prefix: str) -> None:
        self.usage: dict[int, dict[str, list[float]]] = {}
        spec = plan.workload.cluster
        for path in directory.rglob(f"{prefix}-*.json.gz"):
            content = json.loads(gzip.decompress(path.read_bytes()))
            machine_rows, core_ms = content["rows"].pop("machine"), 1000 * content["core_count"]
            for index, rows in ((int(name), rows) for name, rows in content["rows"].items()):
                columns = dict(zip(HOST_COLUMNS, zip(*rows, strict=True), strict=True))
                link_kib = plan.workload.get_link_mbit(index) * 1e6 / 8 / 1024
                factor = spec.disk_factors[index % len(spec.disk_factors)]
                self.usage[index] = {
                    "receiving": [each / link_kib for each in columns["received_kib"]],
                    "sending": [each / link_kib for each in columns["sent_kib"]],
                    "disk": [
                        max(count / spec.disk_iops, kib / 1024 / spec.disk_mib_s) / factor
                        for count, kib in zip(
                            columns["disk_reads"], columns["disk_kib"], strict=True
                        )
                    ],
                    "peer's core": [each / 100 for each in columns["peer_cpu_ticks"]],
                    "machine's cores": [row[0] / core_ms for row in machine_rows],
                    "stolen": [row[1] / core_ms for row in machine_rows],
                }

    def format_usage(self, indexes: Iterable[int], start_s: float, end_s: float) -> str:
        """For each resource: the mean, and the fraction of host-seconds at saturation."""
        values: dict[str, list[float]] = defaultdict(list)
        for index in self.usage.keys() & set(indexes):
            for name, series in self.usage[index].items():
                values[name] += series[math.ceil(start_s) : math.floor(end_s)]
        return ", ".join(
            f"{name} {fmean(each):.1%} ({fmean(it >= SATURATED_FRACTION for it in each):.1%})"
            for name, each in values.items()
            if each
        )


def load_reads(plan: Plan, origin: float, directory: Path) -> list[Read]:
    by_host = defaultdict(list)
    for path in directory.rglob("reads-*.jsonl"):
        for line in map(json.loads, read_lines(path)):
            record, host_index = line["read"], line["host"] % len(plan.hosts)
            start_s = record["start"] - origin
            if 0 <= start_s + 1 <= plan.workload.duration_s + 2:
                read = Read(host_index, start_s, start_s + record["seconds"], record)
                by_host[host_index].append(read)
    for host_index, reads in by_host.items():
        link_rate = plan.workload.get_link_mbit(host_index) * 1e6 / 8
        for read in reads:
            read.limit_s = read.record["bytes"] / (link_rate * compute_share(read, reads))
            read.is_reread = any(
                other.record["path"] == read.record["path"] and other.start_s < read.start_s
                for other in reads
            )
    return [read for reads in by_host.values() for read in reads]


def read_lines(path: Path) -> list[str]:
    return [line for line in path.read_text().splitlines() if line]


def compute_share(read: Read, reads: list[Read]) -> float:
    """Return the mean of 1 / (the number of running `reads`) during `read`."""
    times = {time for other in reads for time in (other.start_s, other.end_s)}
    intervals = itertools.pairwise(sorted(it for it in times if read.start_s <= it <= read.end_s))
    share_s = sum(
        (end - start) / sum(other.start_s <= start < other.end_s for other in reads)
        for start, end in intervals
    )
    return share_s / (read.end_s - read.start_s)


def format_percentiles(values: list[float]) -> str:
    cells = [f"p{each}={compute_percentile(values, each):.3f}" for each in (50, 90, 99)]
    return f"n={len(values)} {' '.join(cells)} max={max(values):.3f}"


def print_slowdowns(label: str, plan: Plan, reads: list[Read]) -> None:
    groups = defaultdict(list)
    for read in reads:
        kind = "reread" if read.is_reread else "first"
        groups["all"].append(read.slowdown)
        groups[f"{plan.get_interface_name(read.host_index)} {kind}"].append(read.slowdown)
    for name, slowdowns in sorted(groups.items()):
        print(f"slowdown, {label}, {name}: {format_percentiles(slowdowns)}")


def print_phases(reads: list[Read]) -> None:
    """The time of each part of a read, over the limit for that part."""
    whole = [read for read in reads if len(read.record.get("progress", [])) == 10]
    print(f"first byte, s: {format_percentiles([it.record['first_byte'] for it in whole])}")
    for first, last in ((0, 1), (1, 5), (5, 9), (9, 10)):
        ratios = []
        for read in whole:
            times = [0, *read.record["progress"]]
            ratios.append((times[last] - times[first]) / (read.limit_s * (last - first) / 10))
        print(f"bytes {10 * first}% to {10 * last}%: {format_percentiles(ratios)}")


def print_slowest_read(plan: Plan, read: Read, reads: list[Read], samples: Samples) -> None:
    record, middle_s = read.record, (read.start_s + read.end_s) / 2
    reader_count = sum(
        other.record["path"] == record["path"] and other.start_s <= middle_s <= other.end_s
        for other in reads
    )
    tenths = [b - a for a, b in itertools.pairwise([0, *record.get("progress", [])])]
    print(
        f"{read.slowdown:.2f} host {read.host_index} {plan.get_interface_name(read.host_index)} "
        f"{record['path']} {record['bytes'] / 1e9:.1f} GB {read.start_s:.0f}..{read.end_s:.0f} s "
        f"reread={read.is_reread} readers={reader_count} {record.get('outcome', '')} "
        f"{record.get('sources', '')}\n  tenths: {' '.join(f'{it:.1f}' for it in tenths)}\n"
        f"  {samples.format_usage([read.host_index], read.start_s, read.end_s)}"
    )


def print_report(plan: Plan, origin: float, directory: Path) -> int:
    """Return 1 if a read failed."""
    workload, readers = plan.workload, set(plan.reader_indexes)
    reads, samples = load_reads(plan, origin, directory), Samples(plan, directory, "load")
    failed_count = sum("outcome" in read.record for read in reads)
    host_count = len({read.host_index for read in reads})
    print(f"{len(reads)} reads on {host_count} of {len(readers)} hosts, {failed_count} failed")
    if tcp := Samples(plan, directory, "tcp").usage:
        slowdowns = [1 / fmean(tcp[index]["receiving"][3:-1]) for index in readers & tcp.keys()]
        print(f"slowdown, plain TCP with its headers: {format_percentiles(slowdowns)}")
    print_slowdowns("all", plan, reads)
    events = plan_faults(workload, set(workload.client_indexes))
    events = [event for event in events if event.action == "power_off"]
    if events:
        start_s, end_s = events[0].at_s, events[-1].at_s
        during = [read for read in reads if read.end_s > start_s and read.start_s < end_s]
        print_slowdowns("shutdown", plan, during)
    print_phases(reads)
    victims = {index for event in events for index in event.host_indexes}
    times = [workload.readers.start_spread_s, *(it.at_s for it in events[:1] + events[-1:])]
    for start_s, end_s in itertools.pairwise([*times, workload.duration_s]):
        for name, indexes in (
            ("readers", readers),
            ("holders that stay", set(range(len(plan.hosts))) - readers - victims),
        ):
            usage = samples.format_usage(indexes, start_s, end_s)
            print(f"{name}, {start_s:.0f}..{end_s:.0f} s, mean (saturated): {usage}")
    for read in sorted(reads, key=lambda read: -read.slowdown)[:SLOWEST_READ_COUNT]:
        print_slowest_read(plan, read, reads, samples)
    return int(failed_count > 0)
