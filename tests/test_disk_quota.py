"""Peers at a quota of their file system, which `statvfs` does not show."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a loop device needs root")

QUOTA_BYTES = 160 << 20
FILE_BYTES = 4 << 20


def run_btrfs(*arguments):
    subprocess.run(["btrfs", "-q", *map(str, arguments)], check=True)


@pytest.fixture
def subvolume() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        image, directory = Path(name, "image"), Path(name, "disk")
        directory.mkdir()
        with image.open("wb") as file:
            file.truncate(8 << 30)
        subprocess.run(["mkfs.btrfs", "-q", image], check=True)
        subprocess.run(["mount", "-o", "loop", image, directory], check=True)
        try:
            run_btrfs("subvolume", "create", directory / "limited")
            run_btrfs("quota", "enable", directory)
            run_btrfs("qgroup", "limit", QUOTA_BYTES, directory / "limited")
            yield directory / "limited"
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


def write_until_refused(cluster, content):
    for index in range(QUOTA_BYTES // len(content)):
        arguments = ["put", "--timeout", "5s", "-", f"/data/{index}"]
        if cluster.run(*arguments, input=content, check=False).returncode != 0:
            return
    raise AssertionError("no write was refused")


def get_capacity(cluster):
    return json.loads(cluster.run("status", "--json").stdout)["capacity_bytes"]


def test_announced_capacity_follows_a_quota(subvolume):
    content = os.urandom(FILE_BYTES)
    with start_cluster(subvolume, peer_count=3) as cluster:
        cluster.run("put", "-", "/data/kept", input=content)
        write_until_refused(cluster, content)

        def is_limited():
            write_until_refused(cluster, content)
            return get_capacity(cluster) < QUOTA_BYTES

        wait_until(is_limited, "a capacity below the quota")
        assert cluster.run("cat", "/data/kept").stdout == content
        run_btrfs("qgroup", "limit", "none", subvolume)
        wait_until(lambda: get_capacity(cluster) > QUOTA_BYTES, "the capacity of the disk", 120)


def test_peers_start_and_serve_reads_at_a_quota_that_another_program_has_used_up(
    subvolume, tmp_path
):
    with start_cluster(tmp_path, peer_count=3) as cluster:
        cluster.run("put", "-", "/data/kept", input=b"content")
    for directory in list(tmp_path.glob("peers/*/data")):
        directory.symlink_to(shutil.move(directory, subvolume / directory.parent.name))
    with (subvolume / "filler").open("wb", buffering=0) as filler:
        for length in [1 << 20, 4096]:
            with pytest.raises(OSError, match="quota"):
                while True:
                    filler.write(os.urandom(length))
    with start_cluster(tmp_path, peer_count=3) as cluster:
        assert cluster.run("cat", "/data/kept").stdout == b"content"
