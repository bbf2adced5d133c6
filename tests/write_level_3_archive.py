#!/usr/bin/env python3
"""Write the archive of a crashed cluster and mount that `test_level_3_archive.py` opens.

Usage: HERONFS_BINARY=BINARY_OF_0.3.0 tests/write_level_3_archive.py

Unlike those of `write_cluster_archive.py`, it has its credentials: enrolled peers, exports and a
mount's spool belong to them. They protect nothing else, and expire after 10 years.
"""

import hashlib
import json
import os
import signal
import subprocess
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any

from local_cluster import REPOSITORY, Cluster, pause_processes, start_cluster, wait_until
from write_cluster_archive import build_content, connect_s3, describe_objects, write_with_commands

ARCHIVE_PATH = REPOSITORY / "crates/heronfs/tests/fixtures/feature-level-3.tar.xz"
PEER_COUNT = 7
# These are no seeds.
ENROLLED_PEERS = (5, 6)
CHUNK_BYTES = 64 << 10
EXPORT_RECIPIENT = "age1fz0fsef3urgfdt0yukjgrtpwnma4tzmcplrw9rgmfyjyvqr77aqqm7apkq"
EXPORT_IDENTITY = "AGE-SECRET-KEY-1LPE3Q66A8D03EG99UXXJXWSFYYVFC606PRUWT4QK97KFZKTHC54QJW8D8M"
EXPORTS = {"/": "root.age", "data": "data.age"}


def enroll_peers(cluster: Cluster) -> None:
    token = cluster.run("credential", "token", "--uses=3", "--certificate-lifetime=3650d").stdout
    for index in ENROLLED_PEERS:
        options = ("--data-dir", cluster.directory / f"peers/{index}/data", "--token-file=-")
        cluster.run("enroll", f"--name=peer-{index}", *options, input=token)

    def count_storage_peers() -> int:
        return cluster.run("peers", "--json").stdout.count(b'"role":"storage"')

    wait_until(lambda: count_storage_peers() == len(ENROLLED_PEERS), "the new roles")


def write_large_and_small_files(cluster: Cluster) -> None:
    source = cluster.directory / "source"
    source.mkdir()
    # A blob of more than 65 chunks is striped, and the small files of one command share a pack.
    (source / "striped").write_bytes(build_content("striped", 66 * CHUNK_BYTES + 17))
    for index in range(20):
        (source / f"small-{index}").write_bytes(build_content(f"small {index}", 500 + index))
    cluster.run("put", "-r", source, "/data/tree")


def write_snapshots_and_edits(cluster: Cluster) -> None:
    cluster.run("snapshot", "create", "/data/tree", "first")
    cluster.run("rm", "/data/tree/small-0")
    cluster.run("mv", "/data/tree/small-1", "/data/tree/renamed")
    volume = cluster.directory / "mount/data"
    with cluster.start_mount(volume.parent):
        with (volume / "tree/striped").open("r+b") as file:
            file.seek(3_000_000)
            file.write(b"overwritten")
        (volume / "tree/striped").chmod(0o640)
        (volume / "link").symlink_to("directory/file")
    cluster.run("snapshot", "create", "/data/tree", "second")
    cluster.run("put", "-", "/data/protected/file", input=b"protected")
    cluster.run("protect", "/data/protected", "--after=1s")
    cluster.run("volume", "grant", "data", "owner", "--access=owner")


def write_with_s3(s3: Any) -> None:
    s3.put_object(Bucket="data", Key="s3/")
    for key in ("s3/multipart", "incomplete"):
        upload = {"Bucket": "data", "Key": key}
        created = s3.create_multipart_upload(**upload, Metadata={"sample": "17"})
        upload["UploadId"] = created["UploadId"]
        etag = s3.upload_part(**upload, PartNumber=1, Body=build_content(key, 1000))["ETag"]
        if key != "incomplete":
            parts = [{"PartNumber": 1, "ETag": etag}]
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def crash_mount_with_drafts(cluster: Cluster, options: tuple[object, ...], name: str) -> None:
    """Leave the checkpoint of an append to `name`, and a queued commit of `name`-queued."""
    mount_point = cluster.directory / "mount"
    with cluster.start_mount(mount_point, "--timeout=2s", *options) as daemon:
        descriptors = [
            os.open(mount_point / "private" / name, os.O_WRONLY | os.O_APPEND),
            os.open(mount_point, os.O_RDONLY),
        ]
        os.write(descriptors[0], b" and appended")
        os.fsync(descriptors[1])
        queued = os.open(mount_point / f"private/{name}-queued", os.O_WRONLY | os.O_CREAT)
        os.write(queued, build_content(name, 100_000))
        with pause_processes(cluster.list_peer_process_ids()):
            with suppress(OSError):
                os.close(queued)
            daemon.kill()
            daemon.wait()
        for descriptor in descriptors:
            with suppress(OSError):
                os.close(descriptor)
    subprocess.run(["fusermount3", "-uzq", mount_point], check=False)


def hash_content(cluster: Cluster, *arguments: str) -> str:
    return hashlib.sha256(cluster.run("cat", *arguments).stdout).hexdigest()


def record_outputs(cluster: Cluster) -> list[dict[str, Any]]:
    outputs: list[dict[str, Any]] = []

    def record_output(*arguments: str) -> list[dict[str, Any]]:
        records = list(map(json.loads, cluster.run(*arguments, "--json").stdout.splitlines()))
        outputs.append({"arguments": [*arguments, "--json"], "records": records})
        return records

    def record_content(*arguments: str) -> None:
        outputs.append({"arguments": arguments, "sha256": hash_content(cluster, *arguments)})

    record_output("snapshot", "list", "-r", "/data")
    record_output("snapshot", "diff", "/data/tree", "first", "second")
    record_output("protect", "--list", "/data")
    record_output("ls", "-R", "/data")
    for entry in record_output("ls", "-R", "/data/tree/.snap/first"):
        record_content(entry["path"])
    for entry in record_output("versions", "-r", "/data"):
        if entry["type"] == "file":
            record_content(entry["path"], f"--version={entry['version']}")
    return outputs


def write_archive(directory: Path) -> None:
    with start_cluster(directory, PEER_COUNT, f"--chunk-size={CHUNK_BYTES}") as cluster:
        enroll_peers(cluster)
    with start_cluster(directory, PEER_COUNT) as cluster:
        write_with_commands(cluster)
        write_large_and_small_files(cluster)
        write_snapshots_and_edits(cluster)
        with connect_s3(cluster) as s3:
            write_with_s3(s3)
            options = ("--cache-dir", directory / "drafts", "--cache-size=0")
            (directory / "drafts").mkdir()
            # The second mount turns the checkpoint of the first into a recovery file.
            for name in ("recovered", "checkpointed"):
                cluster.run("put", "-", f"/private/{name}", input=b"saved")
                crash_mount_with_drafts(cluster, options, name)
            # No fsync of the database follows, so after the kill it is in the logs only.
            cluster.run("mv", "/data/directory", "/data/moved")
            expected = {"objects": describe_objects(s3), "outputs": record_outputs(cluster)}
        (directory / "expected.json").write_text(json.dumps(expected))
        (directory / "key").write_text(EXPORT_IDENTITY)
        for volume, name in EXPORTS.items():
            cluster.run(
                "volume", "export", volume, directory / name, "--recipient", EXPORT_RECIPIENT
            )
        for process_id in cluster.list_peer_process_ids():
            os.kill(process_id, signal.SIGKILL)

    # Concurrent tests must each reserve a port of their own.
    (directory / "port").write_text("0")

    def filter_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        return None if Path(member.name).name in ("log", "pid") else member

    # The dictionary of this preset spans all copies of a chunk.
    with tarfile.open(ARCHIVE_PATH, "w:xz", preset=9) as archive:
        for name in (
            "credentials",
            "peers",
            "drafts",
            "expected.json",
            "port",
            "key",
            *EXPORTS.values(),
        ):
            archive.add(directory / name, name, filter=filter_member)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
