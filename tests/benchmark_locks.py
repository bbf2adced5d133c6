"""Measures what file locks cost on one mount. The binaries alternate, each with a new cluster."""

import argparse
import os
import sqlite3
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import h5py

import local_cluster


def measure_mean_ms(operation: Callable[[], object], duration_s: float) -> float:
    started_at, count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - started_at) < duration_s:
        operation()
        count += 1
    return 1000 * elapsed_s / count


def measure_operations(volume: Path, duration_s: float) -> dict[str, float]:
    paths = [volume / f"{index}.h5" for index in range(20)]
    for path in paths:
        with h5py.File(path, "w") as file:
            file["value"] = 7

    def open_next_file() -> None:
        paths.append(paths.pop(0))
        h5py.File(paths[0]).close()

    with closing(sqlite3.connect(volume / "database", isolation_level=None)) as connection:
        connection.execute("create table sample (value)")
        operations = {
            "open and close, no lock": lambda: os.close(os.open(paths[0], os.O_RDONLY)),
            "h5py open and close, one file": lambda: h5py.File(paths[0]).close(),
            "h5py open and close, 20 files": open_next_file,
            "SQLite insert": lambda: connection.execute("insert into sample values (1)"),
            "SQLite select": lambda: connection.execute("select max(rowid) from sample").fetchall(),
        }
        return {name: measure_mean_ms(item, duration_s) for name, item in operations.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--duration-s", type=float, default=1.5, help="for each operation")
    options = parser.parse_args()
    samples = defaultdict(list)
    for binary in options.binaries * options.rounds:
        local_cluster.BINARY = binary.resolve()
        with (
            tempfile.TemporaryDirectory() as directory,
            local_cluster.start_cluster(Path(directory)) as cluster,
            cluster.start_mount(cluster.directory / "mount"),
        ):
            results = measure_operations(cluster.directory / "mount/data", options.duration_s)
        for name, mean_ms in results.items():
            samples[name, binary].append(mean_ms)
    for (name, binary), values in sorted(samples.items()):
        median = statistics.median(values)
        print(f"{name}, {binary}: {median:.2f} ms ({min(values):.2f} to {max(values):.2f})")


if __name__ == "__main__":
    main()
