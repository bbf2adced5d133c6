"""A cluster whose file system is filled by another program."""

import errno
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from mount_helpers import MIB, expect_errno

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")


@pytest.fixture
def small_directory(tmp_path: Path) -> Iterator[Path]:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def fill_file_system(path: Path) -> None:
    with path.open("wb", buffering=0) as file, expect_errno(errno.ENOSPC):
        while True:
            file.write(bytes(MIB))


def test_full_file_system_refuses_a_write_and_still_lists_reads_and_deletes(small_directory):
    content = os.urandom(MIB)
    with start_cluster(small_directory, peer_count=3) as cluster:
        for name in ("kept", "removed"):
            cluster.run("put", "-", f"/data/{name}", input=content)
        filler = small_directory / "filler"
        fill_file_system(filler)

        def put_new_file() -> subprocess.CompletedProcess:
            arguments = ("put", "--timeout", "3s", "-", "/data/new")
            return cluster.run(*arguments, input=content, check=False)

        refusal = put_new_file()
        assert refusal.returncode == 4, refusal.stderr
        assert b"space" in refusal.stderr or b"full" in refusal.stderr, refusal.stderr
        cluster.run("rm", "/data/removed")
        assert cluster.run("ls", "/data").stdout.split() == [b"kept"]
        assert cluster.run("cat", "/data/kept").stdout == content

        filler.unlink()
        wait_until(lambda: put_new_file().returncode == 0, "a write after space was freed")
        assert cluster.run("cat", "/data/new").stdout == content


def limit_inodes(directory: Path, free_count: int) -> None:
    status = os.statvfs(directory)
    options = f"remount,nr_inodes={status.f_files - status.f_ffree + free_count}"
    subprocess.run(["mount", "-o", options, directory], check=True)


def test_retire_fails_for_a_peer_that_cannot_write_its_state(small_directory, tmp_path_factory):
    # Only peer 0 uses the tmpfs: `retire` requires 3 other peers that accept uploads.
    cluster_directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(cluster_directory, peer_count=4):
        pass
    data_directory = cluster_directory / "peers/0/data"
    subprocess.run(["mv", data_directory, small_directory], check=True)
    data_directory.symlink_to(small_directory / "data")
    with start_cluster(cluster_directory, peer_count=4) as cluster:
        address = cluster.environment["HERONFS_SEEDS"].split(",")[0]
        limit_inodes(small_directory, 0)
        result = cluster.run("retire", "--timeout", "3s", address, check=False)
        assert result.returncode == 4 and b"cannot finish" in result.stderr, result.stderr


def test_revocation_on_a_full_file_system_is_reported_and_stored_later(small_directory):
    with start_cluster(small_directory, peer_count=3) as cluster:
        limit_inodes(small_directory, 0)
        result = cluster.run("credential", "revoke", "analyst", check=False)
        assert result.returncode == 5, result.stderr
        limit_inodes(small_directory, 1000)
        wait_until(
            lambda: len(list(small_directory.glob("peers/*/data/revocations"))) == 3,
            "every peer stores the revocation",
        )


def test_mount_reports_the_space_of_the_cluster_and_its_end(small_directory, tmp_path_factory):
    mount_point = tmp_path_factory.mktemp("mount")
    options = ("--cache-dir", tmp_path_factory.mktemp("cache"), "--timeout", "5s")
    with (
        start_cluster(small_directory, peer_count=3) as cluster,
        cluster.start_mount(mount_point, *options),
    ):

        def get_free_bytes() -> int:
            status = os.statvfs(mount_point / "data")
            return status.f_bavail * status.f_frsize

        assert 0 < get_free_bytes() < 256 * MIB
        fill_file_system(small_directory / "filler")
        wait_until(lambda: get_free_bytes() == 0, "no free space")
        with expect_errno(errno.ENOSPC):
            (mount_point / "data/file").write_bytes(bytes(MIB))
