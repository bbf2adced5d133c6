#!/usr/bin/env python3
"""Write an archive of a crashed cluster, which every later release must open whole.

Usage: HERONFS_BINARY=RELEASED_BINARY tests/write_cluster_archive.py ARCHIVE

The archive has the `peers` directory and `expected.json`, a list of commands with their output.
`crates/heronfs/tests/cluster/upgrades.rs` repeats those commands. `expected-s3.json` has what
`describe_objects` returned, for `test_s3_upgrade.py`.
"""

import fcntl
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import boto3

from local_cluster import ACCESS_KEY, FAKETIME_VARIABLES, SECRET_KEY, Cluster, start_cluster

PEER_COUNT = 5
MIN_PART_BYTES = 5 << 20
# The clocks start this far behind, so that retained versions become discardable.
CLOCK_LAG_S = 4000


def build_content(label: str, length: int) -> bytes:
    """Return text that compresses well and differs in each 4 KiB page."""
    pages = (f"{label} {index}".ljust(4095) + "\n" for index in range(length // 4096 + 1))
    return "".join(pages).encode()[:length]


def write_with_commands(cluster: Cluster) -> None:
    for label in ("first", "second", "third"):
        cluster.run("put", "-", "/data/directory/file", input=build_content(label, 90_000))
    cluster.run("put", "-", "/data/empty")
    cluster.run("put", "-", "/data/removed/file", input=b"removed")
    cluster.run("rm", "-r", "/data/removed")
    cluster.run("volume", "create", "private")
    cluster.run("put", "-", "/private/file", input=b"private")
    cluster.run("volume", "grant", "data", "analyst", "--access", "read")
    cluster.run("volume", "grant", "private", "analyst", "--access", "write")
    cluster.run("volume", "grant", "private", "analyst", "--access", "none")
    cluster.run("volume", "quota", "data", "1GB")
    cluster.run("volume", "retention", "data", "30d")
    cluster.run("credential", "revoke", "former")


def write_with_mount(cluster: Cluster) -> None:
    volume = cluster.directory / "mount/data"
    cluster.run("put", "-", "/data/edited", input=build_content("edited", 9 << 20))
    with cluster.start_mount(volume.parent):
        with (volume / "edited").open("r+b") as file:
            file.seek(5_000_000)
            file.write(b"overwritten")
        with (volume / "edited").open("ab") as file:
            file.write(b"appended")
        (volume / "edited").chmod(0o750)
        (volume / "link").symlink_to("directory/file")
        (volume / "empty-directory").mkdir()


@contextmanager
def connect_s3(cluster: Cluster) -> Iterator[Any]:
    with cluster.start_s3() as url:
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        yield boto3.client("s3", endpoint_url=url, region_name="us-east-1", **keys)


def write_with_s3(cluster: Cluster, s3: Any) -> None:
    for key, lengths in {"s3/multipart": [MIN_PART_BYTES, 0, 1000], "incomplete": [1000]}.items():
        upload = {"Bucket": "data", "Key": key}
        created = s3.create_multipart_upload(**upload, Metadata={"sample": "17"})
        upload["UploadId"] = created["UploadId"]
        parts = []
        for number, length in enumerate(lengths, 1):
            content = build_content(f"part {number}", length)
            etag = s3.upload_part(**upload, PartNumber=number, Body=content)["ETag"]
            parts.append({"PartNumber": number, "ETag": etag})
        if key != "incomplete":
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    cluster.run("mkdir", "/data/kept")
    for key in ["kept/", "deleted-marker/", "deleted-marker/file"]:
        s3.put_object(Bucket="data", Key=key)
    s3.delete_object(Bucket="data", Key="deleted-marker/")


def describe_objects(s3: Any) -> list[list[str]]:
    """Return what the endpoint derives from the metadata that the index records."""
    rows = []
    for item in s3.list_objects_v2(Bucket="data")["Contents"]:
        head = s3.head_object(Bucket="data", Key=item["Key"], PartNumber=1)
        # From release 0.4.0, a time that the endpoint adds has a leading zero.
        if "mtime" in head["Metadata"]:
            head["Metadata"]["mtime"] = re.sub(r"^0(?=\d)", "", head["Metadata"]["mtime"])
        values = [item["LastModified"], item["ETag"], head.get("PartsCount"), head["Metadata"]]
        rows.append([item["Key"], *map(str, values)])
    return rows


def abandon_lock(cluster: Cluster) -> None:
    """Leave the exclusive lock of a killed mount on `/data/edited`."""
    mount_point = cluster.directory / "mount"
    with cluster.start_mount(mount_point) as process:
        descriptor = os.open(mount_point / "data/edited", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        process.kill()
        process.wait()
    subprocess.run(["fusermount3", "-uzq", mount_point], check=False)


def write_at_limits(cluster: Cluster, offset_path: Path) -> None:
    """Log the commands whose effect depends on the feature level."""
    cluster.run("volume", "quota", "private", "1MiB")
    for index in range(3):
        cluster.run("put", "-", "/private/file", input=build_content(f"old {index}", 300_000))
    # One command advances the index clock by at most 2 minutes.
    for offset_s in range(-CLOCK_LAG_S, 1, 100):
        offset_path.with_suffix(".new").write_text(f"{offset_s:+}")
        offset_path.with_suffix(".new").rename(offset_path)
        cluster.run("volume", "retention", "private", "7d")
    # Its reservation discards a version.
    cluster.run("put", "-", "/private/refused", "--if-version=1", input=bytes(300_000), check=False)
    long_path = "/".join(["a" * 254] * 16)
    cluster.run("put", "-", f"/private/short/{long_path}")
    cluster.run("rm", f"/private/short/{long_path}")
    cluster.run("mv", "/private/short", "/private/" + "b" * 255, check=False)


def record_outputs(cluster: Cluster) -> list[dict]:
    outputs = []

    def record_output(*arguments: str) -> list[str]:
        output = cluster.run(*arguments).stdout.decode()
        outputs.append({"arguments": arguments, "output": output})
        return output.splitlines()

    record_output("volume", "list", "--json")
    paths = ["/data/removed/file"]
    for volume in ("/data", "/private"):
        entries = map(json.loads, record_output("ls", "-R", "--json", volume))
        paths += [entry["path"] for entry in entries if entry["type"] == "file"]
    for path in paths:
        for entry in map(json.loads, record_output("versions", "--json", path)):
            record_output("cat", path, "--version", str(entry["version"]))
    return outputs


def write_archive(archive_path: Path, directory: Path) -> None:
    offset_path = directory / "clock-offset"
    offset_path.write_text(f"-{CLOCK_LAG_S}")
    variables = FAKETIME_VARIABLES | {"FAKETIME_TIMESTAMP_FILE": str(offset_path)}
    with start_cluster(directory, PEER_COUNT, **variables) as cluster:
        lagging_id, *other_ids = cluster.list_peer_process_ids()
        write_with_commands(cluster)
        # This voter must receive the later entries from the logs of the others.
        os.kill(lagging_id, signal.SIGKILL)
        write_at_limits(cluster, offset_path)
        write_with_mount(cluster)
        with connect_s3(cluster) as s3:
            write_with_s3(cluster, s3)
            cluster.run("cp", "/data/directory/file", "/data/source/copy")
            abandon_lock(cluster)
            # No fsync follows its application, so after the kill it is in the logs only.
            cluster.run("mv", "/data/source", "/data/moved")
            (directory / "expected-s3.json").write_text(json.dumps(describe_objects(s3)))
        (directory / "expected.json").write_text(json.dumps(record_outputs(cluster)))
        for process_id in other_ids:
            os.kill(process_id, signal.SIGKILL)
    # The tests issue new credentials, which the file `cluster` would refuse.
    members = [f"--exclude={name}" for name in ("log", "pid", "cluster")]
    members += ["peers", "expected.json", "expected-s3.json"]
    subprocess.run(["tar", "-czf", archive_path, "-C", directory, *members], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(sys.argv[1]), Path(temporary_directory))
