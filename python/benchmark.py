"""Time the package on a loopback cluster, beside s3fs through `heronfs s3`.

Usage: TMPDIR=/dev/shm PYTHONPATH=tests python python/benchmark.py [NAME...]
Each run is a new process, with a new endpoint, so no client has the data in memory. The clock
starts after the imports. A copy in a local directory shows the time that no client can save.
It needs about 6 GB in TMPDIR.
"""

import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import fsspec
import numpy
import s3fs  # noqa: F401
import zarr

import heronfs  # noqa: F401
from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, Cluster, start_cluster

RUN_COUNT = 3
LARGE_BYTES = 512 << 20
SAMPLE_BYTES = 20_000
SAMPLE_COUNT = 4000
WORKER_COUNT = 8
# The length of a chunk in KiB, and the number of chunks.
ZARR_LAYOUTS = {64: 1024, 1024: 128, 8192: 16}

Options = dict[str, Any]


def read_zarr(chunk_kib: int, root: str, options: Options) -> int:
    array = zarr.open_array(f"{root}/zarr-{chunk_kib}", mode="r", storage_options=options or None)
    return int(numpy.asarray(array[:])[::4096].sum())


def read_samples(root: str, options: Options, indexes: list[int]) -> int:
    fs, path = fsspec.url_to_fs(root, **options)
    return sum(zlib.crc32(fs.cat_file(f"{path}/samples/{index}")) for index in indexes)


def load_samples(root: str, options: Options) -> int:
    indexes = random.Random(1).sample(range(SAMPLE_COUNT), SAMPLE_COUNT)
    shares = [indexes[start::WORKER_COUNT] for start in range(WORKER_COUNT)]
    with multiprocessing.get_context("fork").Pool(WORKER_COUNT) as pool:
        return sum(pool.map(partial(read_samples, root, options), shares))


def read_large_file(length: int, root: str, options: Options) -> int:
    with fsspec.open(f"{root}/large", **options) as file:
        return sum(map(len, iter(partial(file.read, length), b"")))


def read_ranges(root: str, options: Options) -> int:
    fs, path = fsspec.url_to_fs(f"{root}/large", **options)
    starts = random.Random(1).sample(range(LARGE_BYTES - 4096), 2000)
    return sum(map(zlib.crc32, fs.cat_ranges([path] * 2000, starts, [it + 4096 for it in starts])))


JOBS: dict[str, Callable[[str, Options], int]] = {
    **{f"zarr_{size}_kib": partial(read_zarr, size) for size in ZARR_LAYOUTS},
    "loader": load_samples,
    "ranges": read_ranges,
    "stream": partial(read_large_file, 1 << 20),
    "whole": partial(read_large_file, -1),
}


def store_inputs(local_directory: str) -> None:
    generator, fs = numpy.random.default_rng(1), fsspec.filesystem("heronfs")
    for chunk_kib, chunk_count in ZARR_LAYOUTS.items():
        values = generator.integers(0, 4096, (chunk_kib << 9) * chunk_count, dtype="u2")
        url = f"heronfs://data/zarr-{chunk_kib}"
        zarr.create_array(url, data=values, chunks=(chunk_kib << 9,))
    fs.pipe({f"data/samples/{it}": generator.bytes(SAMPLE_BYTES) for it in range(SAMPLE_COUNT)})
    fs.pipe_file("data/large", generator.bytes(LARGE_BYTES))
    fs.get("data/", local_directory, recursive=True)


def time_job(name: str, root: str, options: Options) -> tuple[float, int]:
    start = time.perf_counter()
    result = JOBS[name](root, options)
    return time.perf_counter() - start, result


def time_command(cluster: Cluster) -> float:
    start = time.perf_counter()
    argv = [BINARY, "cat", "/data/large"]
    subprocess.run(argv, env=cluster.environment, stdout=subprocess.DEVNULL, check=True)
    return time.perf_counter() - start


def run_in_new_process(function: Callable[..., Any], *arguments: object) -> Any:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def format_times(times: list[float]) -> str:
    return f"{statistics.median(times):.2f} s ({min(times):.2f} to {max(times):.2f})"


def compare_clients(cluster: Cluster, name: str) -> None:
    times: dict[str, list[float]] = {"heronfs": [], "s3fs": [], "local": []}
    results = set()
    for _ in range(RUN_COUNT):
        with cluster.start_s3() as url:
            s3_options = {"endpoint_url": url, "key": ACCESS_KEY, "secret": SECRET_KEY}
            sources = [("heronfs://data", {}), ("s3://data", s3_options)]
            sources.append((f"{cluster.directory}/local", {}))
            for client_times, source in zip(times.values(), sources, strict=True):
                seconds, result = run_in_new_process(time_job, name, *source)
                client_times.append(seconds)
                results.add(result)
    assert len(results) == 1, f"{name} has the results {results}"
    ratio = statistics.median(times["heronfs"]) / statistics.median(times["s3fs"])
    columns = ", ".join(f"{client} {format_times(it)}" for client, it in times.items())
    print(f"{name:14} {columns}; heronfs / s3fs = {ratio:.2f}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, start_cluster(Path(directory)) as cluster:
        os.environ.update(cluster.environment, AWS_EC2_METADATA_DISABLED="true")
        run_in_new_process(store_inputs, f"{directory}/local")
        for name in sys.argv[1:] or JOBS:
            compare_clients(cluster, name)
        print(f"{'heronfs cat':14} {format_times([time_command(cluster) for _ in range(3)])}")


if __name__ == "__main__":
    main()
