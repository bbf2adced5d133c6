"""Requests at the limits of docs/limits.md, beside a reader and a writer in another volume.

Prints one JSON line for each request, and fails if one fails or an index elects a leader.
"""

import argparse
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import boto3

from benchmark_large_volume import print_record, repeat_operation
from benchmark_small_files import run_client
from local_cluster import ACCESS_KEY, SECRET_KEY, Cluster, start_cluster

PROBE_INTERVAL_S = 0.1
# The index finishes some of a command's work after its reply.
BACKGROUND_WORK_S = 3
THREAD_COUNT = 8


def count_elections(cluster: Cluster) -> int:
    logs = cluster.directory.glob("peers/*/log")
    return sum(path.read_text().count("this peer leads the index group") for path in logs)


@contextmanager
def probe_other_volume(cluster: Cluster, step: str) -> Iterator[None]:
    def run_probe(*arguments: str) -> None:
        cluster.run(*arguments, input=b"content")

    election_count, start = count_elections(cluster), time.monotonic()
    with (
        repeat_operation("read", 1, lambda: run_probe("cat", "/other/file"), PROBE_INTERVAL_S),
        repeat_operation("write", 1, lambda: run_probe("put", "-", "/other/new"), PROBE_INTERVAL_S),
    ):
        yield
        print_record(step, duration_s=round(time.monotonic() - start, 1))
        time.sleep(BACKGROUND_WORK_S)
    assert count_elections(cluster) == election_count > 0, f"an election during {step}"


def measure_commands(cluster: Cluster, *commands: str) -> None:
    for command in commands:
        with probe_other_volume(cluster, command):
            run_client(cluster, *command.split())


def measure_directory(cluster: Cluster, source: Path, entry_count: int) -> None:
    source.mkdir()
    for index in range(entry_count):
        (source / str(index)).touch()
    measure_commands(
        cluster,
        f"put -r {source} /data/wide",
        "snapshot create /data/wide first",
        "ls /data/wide",
        "du /data/wide",
        "fsck /data/wide",
        "mv /data/wide /data/moved",
        "rm -r /data/moved/0",
        "snapshot diff /data/moved first",
        "snapshot delete /data/moved first",
        "rm -r /data/moved",
        "purge /data/moved",
    )


def measure_snapshots(cluster: Cluster, source: Path, snapshot_count: int) -> None:
    def create_snapshot(index: int) -> None:
        cluster.run("mkdir", f"/data/runs/{index}")
        cluster.run("snapshot", "create", "/data", f"hourly-{index}")

    source.mkdir()
    for index in range(9000):
        (source / str(index)).touch()
    cluster.run("put", "-", "/data/paper/figure", input=b"content")
    cluster.run("snapshot", "create", "/data/paper", "submitted")
    run_client(cluster, "put", "-r", source, "/data/runs/old")
    with probe_other_volume(cluster, "snapshot create"), ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(create_snapshot, range(snapshot_count - 1)))
    measure_commands(
        cluster,
        "rm -r /data/runs/old",
        "snapshot list /data",
        "du /data/paper",
        "fsck /data",
        "ls /data/.snap/hourly-0/runs/old",
        "snapshot diff /data hourly-0",
        "snapshot delete /data hourly-0",
    )


def measure_parts(cluster: Cluster, part_count: int, object_count: int) -> None:
    with cluster.start_s3() as url, ThreadPoolExecutor(THREAD_COUNT) as pool:
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)
        target = {"Bucket": "data", "Key": "source"}
        target["UploadId"] = s3.create_multipart_upload(**target)["UploadId"]

        def upload_part(number: int) -> dict:
            reply = s3.upload_part(**target, PartNumber=number, Body=b"%08d" % number)
            return {"PartNumber": number, "ETag": reply["ETag"]}

        with probe_other_volume(cluster, "multipart upload"):
            parts = list(pool.map(upload_part, range(1, part_count + 1)))
            s3.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
        with probe_other_volume(cluster, "CopyObject"):
            for index in range(object_count):
                s3.copy_object(Bucket="data", Key=f"objects/{index}", CopySource="data/source")
    measure_commands(
        cluster,
        "snapshot create /data/objects first",
        "du /data/objects",
        "rm -r /data/objects",
        "snapshot delete /data/objects first",
        "purge /data/objects",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("limit", choices=["directory", "snapshots", "parts"])
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--snapshots", type=int, default=4096)
    parser.add_argument("--parts", type=int, default=10_000)
    parser.add_argument("--objects", type=int, default=50)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(Path(name, "cluster"), arguments.peers) as cluster,
    ):
        cluster.run("volume", "create", "other")
        cluster.run("put", "-", "/other/file", input=b"content")
        if arguments.limit == "directory":
            measure_directory(cluster, Path(name, "source"), arguments.entries)
        elif arguments.limit == "snapshots":
            measure_snapshots(cluster, Path(name, "source"), arguments.snapshots)
        else:
            measure_parts(cluster, arguments.parts, arguments.objects)


if __name__ == "__main__":
    main()
