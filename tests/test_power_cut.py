"""A power cut of all peers on real file systems, right after a run of small files."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from local_cluster import pause_processes, start_cluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a loop device needs root")

FILE_COUNT = 50


@contextmanager
def mount_image(image: Path, directory: Path) -> Iterator[None]:
    subprocess.run(["mount", "-o", "loop,commit=600", image, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)


@pytest.mark.parametrize("file_system", ["ext4", "btrfs"])
def test_small_files_keep_every_copy_in_a_power_cut(file_system, tmp_path):
    """A copy of a mounted image has only the synced writes. On ext4 it lacks the last renames."""
    contents = {str(index): os.urandom(1 + 1300 * index) for index in range(FILE_COUNT)}
    disk, mount_point = tmp_path / "disk", tmp_path / "mount"
    disk.mkdir()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        image, copy = Path(directory, "image"), Path(directory, "copy")
        with image.open("wb") as file:
            file.truncate(768 << 20)
        subprocess.run([f"mkfs.{file_system}", "-q", image], check=True)
        with (
            mount_image(image, disk),
            start_cluster(disk, peer_count=3) as cluster,
            cluster.start_mount(mount_point, "--cache-dir", tmp_path),
        ):
            subprocess.run(["sync", "--file-system", disk], check=True)
            for name, content in contents.items():
                (mount_point / "data" / name).write_bytes(content)
            with pause_processes(cluster.list_peer_process_ids()):
                subprocess.run(["cp", "--sparse=always", image, copy], check=True)
        with mount_image(copy, disk), start_cluster(disk, peer_count=3) as cluster:
            assert len(list(disk.glob("peers/*/data/chunks/*.*.*"))) == 3 * FILE_COUNT
            cluster.run("get", "-r", "/data", tmp_path / "output")
            cluster.run("fsck")
    assert {path.name: path.read_bytes() for path in (tmp_path / "output").iterdir()} == contents
