"""The cache of a mount on a host whose peers have none."""

import os
import stat
import time

from local_cluster import wait_until

MIB = 1 << 20
FILE_BYTES = 12 * MIB


def count_cached_bytes(cache_directory):
    return sum(path.stat().st_blocks * 512 for path in cache_directory.glob("heronfs-cache-*/*"))


def test_private_cache_serves_a_later_mount_and_survives_corruption(cluster, prefix, tmp_path):
    content, mount_point = os.urandom(FILE_BYTES), tmp_path / "mount"
    cluster.run("put", "-", f"/data/{prefix}", input=content)
    arguments = (mount_point, "--cache-dir", tmp_path, "--cache-size", "64MiB")

    def list_cache_files():
        return sorted(tmp_path.glob("heronfs-cache-*/*"))

    def read_until_cached():
        with cluster.start_mount(*arguments):
            assert (mount_point / "data" / prefix).read_bytes() == content
            wait_until(
                lambda: count_cached_bytes(tmp_path) > FILE_BYTES, "the whole file in the cache"
            )
        return [path.stat().st_mtime_ns for path in list_cache_files()]

    write_times = read_until_cached()
    assert stat.S_IMODE(list_cache_files()[0].parent.stat().st_mode) == 0o700
    assert read_until_cached() == write_times, "the second mount fetched blocks again"

    with list_cache_files()[0].open("r+b") as file:
        file.seek(1000)
        file.write(b"corrupt data")
    with cluster.start_mount(*arguments):
        assert (mount_point / "data" / prefix).read_bytes() == content
    assert all(b"corrupt data" not in path.read_bytes() for path in list_cache_files())


def test_one_read_at_an_offset_fetches_only_what_the_kernel_requests(cluster, prefix, tmp_path):
    """Linux requests up to 3 MiB for a read that spans more pages than one request has."""
    content, mount_point, offset = os.urandom(FILE_BYTES), tmp_path / "mount", 2 * MIB + 123
    cluster.run("put", "-", f"/data/{prefix}", input=content)
    with (
        cluster.start_mount(mount_point, "--cache-dir", tmp_path, "--cache-size", "64MiB"),
        (mount_point / "data" / prefix).open("rb") as file,
    ):
        assert os.pread(file.fileno(), MIB, offset) == content[offset : offset + MIB]
        wait_until(lambda: count_cached_bytes(tmp_path) > MIB, "the range in the cache")
        time.sleep(1)
        assert count_cached_bytes(tmp_path) < 3.5 * MIB
