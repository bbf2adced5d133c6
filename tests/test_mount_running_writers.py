"""The attributes, protection and lock of a file to which a process has uncommitted writes."""

import os

import pytest

from local_cluster import start_cluster
from lock_helpers import LockProcess
from mount_helpers import MIB


@pytest.mark.parametrize("flags", [os.O_APPEND, os.O_TRUNC])
def test_chmod_beside_a_writer_is_stored_at_once_and_is_not_repeated(
    directory, second_directory, flags
):
    directory.write_remote("log", b"old")
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "log", os.O_WRONLY | flags)
        assert writer.run_call("write", descriptor, b"new") == 3
        (directory / "log").chmod(0o640)
        assert (second_directory / "log").stat().st_mode & 0o777 == 0o640
        assert directory.read_remote("log") == b"old"
        (second_directory / "log").chmod(0o600)
        assert writer.run_call("close", descriptor) is None
    assert (second_directory / "log").stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("flags", [0, os.O_TRUNC])
def test_lock_holder_erases_no_version_of_a_client_that_takes_no_lock(directory, flags):
    directory.write_remote("file", b"old")
    with LockProcess() as holder:
        lock = holder.open_file(directory / "file")
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        descriptor = holder.open_file(directory / "file", os.O_WRONLY | flags)
        assert holder.run_call("write", descriptor, b"new") == 3
        directory.write_remote("file", b"remote")
        assert holder.run_call("close", descriptor) == "ESTALE"
    assert directory.read_remote("file") == b"remote"


@pytest.fixture
def slow_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, 3, HERONFS_BANDWIDTH_LIMIT="256KiB") as cluster:
        yield cluster


def test_file_is_not_protected_during_stores_or_during_its_upload(slow_cluster, prefix, tmp_path):
    """The upload takes 20 s."""
    cluster, volume = slow_cluster, tmp_path / "mount" / prefix
    cluster.run("volume", "create", prefix)
    for name in "mapped", "uploaded":
        cluster.run("put", "-", f"/{prefix}/{name}", input=b"a")
    with (
        cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path),
        LockProcess() as mapper,
        LockProcess() as uploader,
    ):
        mapped, uploaded = (
            mapper.open_file(volume / "mapped"),
            uploader.open_file(volume / "uploaded"),
        )
        assert uploader.run_call("ftruncate", uploaded, 5 * MIB) is None
        cluster.run("protect", f"/{prefix}", "--after", "10s")
        uploader.start_call("close", uploaded)
        while not uploader.has_result(0.5):
            assert mapper.run_call("store_mapped_byte", mapped, b"b") is None
        results = [uploader.receive_result(), mapper.run_call("fsync", mapped)]
        cluster.run("unprotect", f"/{prefix}")
    assert results == [None, None]
