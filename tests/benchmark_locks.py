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
from functools import partial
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
    paths = [volume / f"{index}.h5" for index in range(100)]
    for path in paths:
        with h5py.File(path, "w") as file:
            file["value"] = 7

    def open_next_file() -> None:
        paths.append(paths.pop(0))
        h5py.File(paths[0]).close()

    operations = {
        "open and close, no lock": lambda: os.close(os.open(paths[0], os.O_RDONLY)),
        "h5py open and close, one file": lambda: h5py.File(paths[0]).close(),
        "h5py open and close, 100 files": open_next_file,
    }
    results = {name: measure_mean_ms(item, duration_s) for name, item in operations.items()}
    for journal_mode in "delete", "wal":
        with closing(sqlite3.connect(volume / journal_mode, isolation_level=None)) as connection:
            connection.execute(f"pragma journal_mode = {journal_mode}")
            connection.execute("create table sample (value)")
            for statement in "insert into sample values (1)", "select max(rowid) from sample":
                operation = partial(connection.executescript, statement)
                name = f"SQLite {statement.split()[0]}, journal mode {journal_mode}"
                results[name] = measure_mean_ms(operation, duration_s)
    return results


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
