"""The index on real file systems that another program fills."""

import errno
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from mount_helpers import expect_errno
from test_full_disk import fill_file_system

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a loop device needs root")

FILE_COUNT = 40_000


@pytest.fixture
def tmp_path() -> Iterator[Path]:
    """On the host's disk, a command on btrfs takes up to 25 times as long, and can time out."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


@pytest.fixture(params=["ext4", "btrfs"])
def disk_directory(request, tmp_path: Path) -> Iterator[Path]:
    image, directory = tmp_path / "image", tmp_path / "disk"
    directory.mkdir()
    with image.open("wb") as file:
        file.truncate(768 << 20)
    subprocess.run([f"mkfs.{request.param}", "-q", image], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory], check=True)
    image.unlink()
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


def test_full_disks_allow_a_large_removal_and_then_refuse_growth(disk_directory, tmp_path):
    tree = tmp_path / "tree"
    tree.mkdir()
    for index in range(FILE_COUNT):
        (tree / f"{index:060}").touch()
    with start_cluster(disk_directory, peer_count=3) as cluster:
        cluster.run("put", "-r", tree, "/data/tree")
        cluster.run("put", "-", "/data/kept", input=b"content")
        # A sync returns the space that delayed allocation has claimed in excess.
        fillers = [disk_directory / f"filler{index}" for index in range(3)]
        for filler in fillers:
            fill_file_system(filler)
            subprocess.run(["sync", "--file-system", disk_directory], check=True)

        cluster.run("rm", "-r", "/data/tree")
        assert cluster.run("ls", "/data").stdout.split() == [b"kept"]
        refusal = cluster.run("put", "-r", "--timeout", "2s", tree, "/data/tree", check=False)
        assert refusal.returncode != 0
        assert b"full" in refusal.stderr, refusal.stderr[-1000:]
        assert cluster.run("cat", "/data/kept").stdout == b"content"
        with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path, "--timeout", "5s"):
            # A queued commit would hold back the listing and the removal.
            with expect_errno(errno.ENOSPC):
                (tmp_path / "mount/data/refused").write_bytes(b"")
            assert "refused" not in os.listdir(tmp_path / "mount/data")
            (tmp_path / "mount/data/kept").unlink()

        for filler in fillers:
            filler.unlink()
        wait_until(lambda: cluster.run("mkdir", "/data/new", check=False).returncode == 0, "mkdir")
