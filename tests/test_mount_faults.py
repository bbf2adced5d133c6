"""A mount whose files are replaced, whose daemon is paused, or whose cluster is cut off."""

import errno
import mmap
import os
import signal
import subprocess
import sys
import time

import pytest

from local_cluster import pause_processes, start_cluster, wait_until
from mount_helpers import LEASE_BOUND_S, MIB, create_directory, expect_errno, is_stale


def test_handles_become_stale_after_a_replace_or_a_delete_but_not_a_rename(directory):
    for name in "replaced", "deleted", "renamed":
        directory.write_remote(name, b"a" * MIB)
    directory.write_remote("source", b"c" * 5 * MIB)
    with (
        open(directory / "replaced", "rb") as replaced,
        open(directory / "deleted", "r+b") as deleted,
        open(directory / "renamed", "rb") as renamed,
        mmap.mmap(replaced.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        open(directory / "source", "rb") as source,
        open(directory / "copy", "wb") as copy,
    ):
        assert os.copy_file_range(source.fileno(), copy.fileno(), MIB) == MIB
        directory.run("rm", "source")
        assert replaced.read(1) == deleted.read(1) == renamed.read(1) == mapping[:1] == b"a"
        directory.write_remote("replaced", b"b" * MIB)
        directory.run("rm", "deleted")
        directory.run("mv", "renamed", f"{directory.remote_path}/new-name")
        assert (directory / "replaced").read_bytes() == b"b" * MIB
        time.sleep(LEASE_BOUND_S)
        assert is_stale(replaced.fileno())
        assert is_stale(deleted.fileno())
        assert not is_stale(renamed.fileno())
        assert mapping[:] == b"a" * MIB, "a mapping is one read of its version"
    assert directory.read_remote("copy") == b"c" * MIB, "a copy outlives its source"


def test_handle_is_stale_at_once_after_a_change_on_the_same_mount(directory):
    directory.write_remote("file", b"old")
    with open(directory / "file", "rb") as file:
        (directory / "file").write_bytes(b"new")
        assert is_stale(file.fileno())


def test_first_read_after_a_paused_daemon_is_stale(cluster, prefix, tmp_path):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("file", b"old")
    with cluster.start_mount(tmp_path / "mount") as daemon, open(directory / "file", "rb") as file:
        assert file.read() == b"old"
        with pause_processes([daemon.pid]):
            directory.write_remote("file", b"new")
            time.sleep(LEASE_BOUND_S)
        assert is_stale(file.fileno())
        assert (directory / "file").read_bytes() == b"new"


def test_cut_off_mount_fails_within_the_timeout_and_recovers(prefix, tmp_path):
    timeout_s = 3
    mapping_script = (
        "import mmap, sys; file = open(sys.argv[1], 'rb');"
        "mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ);"
        "print(mapping[0], flush=True); input(); print(mapping[0])"
    )
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", f"{timeout_s}s"),
    ):
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        directory.write_remote("file", b"content")
        reader = os.open(directory / "file", os.O_RDONLY)
        assert os.read(reader, 7) == b"content"
        argv = [sys.executable, "-c", mapping_script, directory / "file"]
        mapper = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert mapper.stdout.readline() == b"99\n"
        writer = os.open(directory / "new", os.O_WRONLY | os.O_CREAT)
        os.write(writer, b"never acknowledged")

        with pause_processes(cluster.list_peer_process_ids()):
            time.sleep(LEASE_BOUND_S + 2)
            operations = [
                lambda: os.pread(reader, 7, 0),
                lambda: os.close(writer),
                lambda: os.stat(directory / "file"),
                lambda: os.listdir(tmp_path / "mount"),
            ]
            for operation in operations:
                started_at = time.monotonic()
                with expect_errno(errno.EIO):
                    operation()
                assert time.monotonic() - started_at < 2 * timeout_s, "more than one timeout"
            assert mapper.communicate(b"\n")[0] == b"", "a page outlived its lease"
            assert mapper.returncode == -signal.SIGBUS

        wait_until(lambda: os.access(directory / "file", os.F_OK), "the mount to recover")
        assert os.pread(reader, 7, 0) == b"content"
        assert os.listdir(directory.path) == ["file"]
        os.close(reader)


@pytest.mark.parametrize("name", ["data", "never-looked-up"])
def test_timeout_of_a_lookup_does_not_fail_the_next_call(tmp_path, name):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "1s"),
    ):
        os.stat(tmp_path / "mount/data")
        with pause_processes(cluster.list_peer_process_ids()):
            for _ in range(2):
                started_at = time.monotonic()
                with expect_errno(errno.EIO):
                    os.stat(tmp_path / "mount" / name)
                assert time.monotonic() - started_at > 0.5, "the call did not wait for the index"


def test_open_file_survives_an_outage_that_ends_before_its_close(prefix, tmp_path):
    content = os.urandom(18 * MIB)
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "3s"),
    ):
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        with open(directory / "idle", "wb") as idle, open(directory / "busy", "wb") as busy:
            with pause_processes(cluster.list_peer_process_ids()):
                idle.write(content)
                busy.write(content)
                time.sleep(4)
                busy.write(content)
            directory.write_remote("probe", b"the cluster accepts writes again")
        assert hash(directory.read_remote("idle")) == hash(content)
        assert hash(directory.read_remote("busy")) == hash(2 * content)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_signal_unmounts_and_discards_open_files(cluster, prefix, tmp_path, stop_signal):
    mount_point = tmp_path / "mount"
    directory = create_directory(cluster, mount_point, prefix)
    with cluster.start_mount(mount_point) as daemon:
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"half")
        daemon.send_signal(stop_signal)
        assert daemon.wait(30) == 0
    assert os.listdir(mount_point) == []
    with pytest.raises(OSError):
        os.close(descriptor)
    assert not directory.has_remote("file")


def test_daemon_restarts_on_the_mount_point_of_a_killed_one(cluster, tmp_path):
    with cluster.start_mount(tmp_path / "mount") as daemon:
        daemon.kill()
    with expect_errno(errno.ENOTCONN):
        os.listdir(tmp_path / "mount")
    with cluster.start("mount", tmp_path / "mount"):
        wait_until(lambda: os.path.isdir(tmp_path / "mount/data"), "the new mount")
    assert os.listdir(tmp_path / "mount") == []


def test_daemon_exits_when_it_is_unmounted(cluster, tmp_path):
    with cluster.start_mount(tmp_path / "mount", "--read-only") as daemon:
        with expect_errno(errno.EROFS):
            (tmp_path / "mount/data/file").touch()
        subprocess.run(["fusermount3", "-u", tmp_path / "mount"], check=True)
        assert daemon.wait(30) == 0


def test_credential_of_another_cluster_is_refused_before_mounting(cluster, tmp_path):
    cluster.run("init", tmp_path / "other")
    result = cluster.run(
        "mount", "--credential", tmp_path / "other/admin.pem", tmp_path, check=False
    )
    assert result.returncode == 6
    assert b"credential rejected" in result.stderr
