#!/usr/bin/env python3
"""Run benchmark_many_files.py on several file systems in turn, and print the medians.

    compare_many_files.py target/release/heronfs moosefs cephfs

Each argument is a system of run_on_file_system.py or the path of a heronfs binary. The last column
is the time of the first over that of the better of MooseFS and CephFS. Requires root.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from run_on_file_system import SYSTEMS

DIRECTORY = Path(__file__).parent


def run_benchmark(
    system: str, arguments: argparse.Namespace, fixture_directory: str
) -> dict[str, float]:
    """Return the seconds of each row, which are infinite if it has failed."""
    argv = [sys.executable, str(DIRECTORY / "run_on_file_system.py")]
    argv += [system] if system in SYSTEMS else ["heronfs", "--heronfs", system]
    argv += [f"--round-trip-us={arguments.round_trip_us}"]
    argv += [f"--fsync-delay-ms={arguments.fsync_delay_ms}"]
    argv += ["--", sys.executable, str(DIRECTORY / "benchmark_many_files.py")]
    argv += ["{writer}", "{reader}", f"--fixture-directory={fixture_directory}"]
    argv += [f"--scale={arguments.scale}", *([f"--rows={arguments.rows}"] * bool(arguments.rows))]
    durations = {}
    for record in map(json.loads, subprocess.check_output(argv, text=True).splitlines()):
        is_correct = record["result"] == "ok" and not record.get("stale_count")
        if not is_correct:
            print(f"{system}: {record}", file=sys.stderr)
        durations[record["row"]] = record["duration_s"] if is_correct else math.inf
    return durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("systems", nargs="+")
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--round-trip-us", type=int, default=500, help="about 140 are added")
    parser.add_argument("--fsync-delay-ms", type=int, default=0)
    parser.add_argument("--scale", type=float, default=0.1, help="factor of all counts")
    parser.add_argument("--rows", help="comma-separated; by default all")
    arguments = parser.parse_args()
    durations: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as fixture_directory:
        for system in arguments.systems * arguments.run_count:
            for row, duration in run_benchmark(system, arguments, fixture_directory).items():
                durations[row][system].append(duration)
    print("| ms: median (slowest) |", " | ".join(arguments.systems), "| ratio |")
    for row, runs in durations.items():
        medians = {system: statistics.median(values) for system, values in runs.items()}
        cells = [f"{medians[system] * 1e3:.0f} ({max(runs[system]) * 1e3:.0f})" for system in runs]
        best = min(medians.get(system, math.inf) for system in ("moosefs", "cephfs"))
        ratio = f"{medians[arguments.systems[0]] / best:.2f}" if best < math.inf else ""
        print(f"| {row} |", " | ".join(cells), f"| {ratio} |")


if __name__ == "__main__":
    main()
