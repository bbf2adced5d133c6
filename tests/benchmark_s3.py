"""Time the S3 endpoint on a loopback cluster, beside `heronfs put` and `heronfs cat`.

Usage: TMPDIR=/dev/shm python tests/benchmark_s3.py. It needs about 15 GB in TMPDIR.
"""

import hashlib
import http.client
import os
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from local_cluster import BINARY, start_cluster
from s3_helpers import sign_headers

LARGE_BYTES = 256 << 20
SMALL_BYTES = 4096
SMALL_COUNT = 100
CONNECTION_COUNT = 8
RUN_COUNT = 3


def transfer_objects(method, urls, source):
    """Put or get `source` at each URL on one connection. Return each start time and end time."""
    connection = http.client.HTTPConnection(urlsplit(urls[0]).netloc)
    content = source.read_bytes()
    buffer = bytearray(b"\1") * len(content)
    intervals = []
    for url in urls:
        headers = sign_headers(method, url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        start = time.monotonic()
        connection.request(
            method, urlsplit(url).path, content if method == "PUT" else None, headers
        )
        response = connection.getresponse()
        length = response.readinto(buffer)
        intervals.append((start, time.monotonic()))
        assert response.status == 200, buffer[:length]
        if method == "GET":
            assert length == len(content) and buffer == content
        elif len(urls) > 1:
            assert response.headers["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
    return intervals


def report_values(label, values, unit):
    print(f"{label:36} {'  '.join(f'{value:8.2f}' for value in values)} {unit}", flush=True)


def time_transfers(url, source, connection_count, object_count):
    """Each run writes new keys, then reads them."""
    size, results = source.stat().st_size, {"PUT": [], "GET": []}
    with ProcessPoolExecutor(connection_count) as pool:
        for _ in range(RUN_COUNT):
            name = os.urandom(8).hex()
            urls = [
                [f"{url}/data/run/{name}-{connection}-{index}" for index in range(object_count)]
                for connection in range(connection_count)
            ]
            for method, runs in results.items():
                tasks = [pool.submit(transfer_objects, method, each, source) for each in urls]
                runs.append([interval for task in tasks for interval in task.result()])
    for method, runs in results.items():
        label = f"S3 {method} {size >> 10} KiB, {connection_count} at once"
        rates = [len(run) / (max(end for _, end in run) - min(run)[0]) for run in runs]
        if size > SMALL_BYTES:
            report_values(label, [rate * size / 1e9 for rate in rates], "GB/s")
            continue
        report_values(label, rates, "requests/s")
        percentiles = [
            statistics.quantiles((end - start for start, end in run), n=100) for run in runs
        ]
        report_values("  median", [each[49] * 1000 for each in percentiles], "ms")
        report_values("  99th percentile", [each[98] * 1000 for each in percentiles], "ms")


def time_command(cluster, *arguments):
    start = time.monotonic()
    subprocess.run(
        [BINARY, *arguments], env=cluster.environment, stdout=subprocess.DEVNULL, check=True
    )
    return LARGE_BYTES / (time.monotonic() - start) / 1e9


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory)) as cluster,
        cluster.start_s3() as url,
    ):
        source = Path(directory) / "source"
        for size, connection_count, object_count in [
            (SMALL_BYTES, 1, SMALL_COUNT),
            (SMALL_BYTES, CONNECTION_COUNT, SMALL_COUNT),
            (LARGE_BYTES, 1, 1),
            (LARGE_BYTES // CONNECTION_COUNT, CONNECTION_COUNT, 1),
        ]:
            source.write_bytes(os.urandom(size))
            time_transfers(url, source, connection_count, object_count)
        source.write_bytes(os.urandom(LARGE_BYTES))
        for command in [["put", source], ["cat"]]:
            rates = [
                time_command(cluster, *command, f"/data/{index}") for index in range(RUN_COUNT)
            ]
            report_values(f"heronfs {command[0]} {LARGE_BYTES >> 10} KiB", rates, "GB/s")


if __name__ == "__main__":
    main()
