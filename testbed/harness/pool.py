"""Pools the reads of several runs. Prints one line for each system, workload and interface."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from harness.history import Operation, select_operations
from harness.metrics import (
    compute_percentile,
    compute_slowdown,
    select_first_reads,
    select_rereads,
)

READ_SELECTORS = {"first": select_first_reads, "reread": select_rereads}
# The label of a line, and the slowdowns of its first reads and its rereads.
Groups = dict[str, dict[str, list[float]]]


def pool_slowdowns(results: list[dict[str, Any]]) -> Groups:
    groups: Groups = defaultdict(lambda: defaultdict(list))
    for result in results:
        history = [Operation(**each) for each in result["history"]]
        reads = select_operations(history, "cat", phase="load")
        for kind, select_reads in READ_SELECTORS.items():
            for read in select_reads(reads):
                label = f"{result['version']} {result['workload']['name']} {read.interface}"
                slowdown = compute_slowdown(read, result["roofline_mbit"] * 1e6 / 8)
                groups[label.strip()][kind].append(slowdown)
    return groups


def format_slowdowns(kind: str, slowdowns: list[float]) -> str:
    p50, p99 = (compute_percentile(slowdowns, percent) for percent in (50, 99))
    return f"{kind} n={len(slowdowns)} p50={p50:.3f} p99={p99:.3f}"


def main() -> int:
    parser = argparse.ArgumentParser(prog="pool", description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="files from `run --output`")
    results = [json.loads(path.read_text()) for path in parser.parse_args().results]
    for label, kinds in sorted(pool_slowdowns(results).items()):
        print(f"{label}: " + "; ".join(format_slowdowns(*each) for each in kinds.items()))
    return 0
