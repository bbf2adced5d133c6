"""A mount whose files are replaced, whose daemon is paused, or whose cluster is cut off."""

import errno
import os
import select
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, pause_processes, start_cluster, wait_until
from mount_helpers import (
    LEASE_BOUND_S,
    MIB,
    READ_METHODS,
    ByteReader,
    MountedDirectory,
    create_directory,
    expect_errno,
    find_watchdog,
    is_stale,
    list_recovery_files,
    wait_for_request,
)


def test_readers_become_stale_only_if_another_client_changes_their_bytes(
    cluster, mount, second_mount, prefix
):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "retention", prefix, "0s")
    directory = MountedDirectory(cluster, mount / prefix, f"/{prefix}")
    names = "replaced", "deleted", "renamed", "appended", "identical", "unlinked", "renamed-over"
    with ExitStack() as stack:
        readers = {}
        for name in names:
            directory.write_remote(name, b"a" * 2 * MIB)
            for method in *READ_METHODS, "pread":
                reader = stack.enter_context(ByteReader(directory / name, method))
                assert reader.read_byte() == "a"
                readers[reader] = name
        assert (directory / "replaced").read_bytes() == b"a" * 2 * MIB
        writable = stack.enter_context(open(directory / "deleted", "r+b"))
        directory.write_remote("edited", b"aa")
        editor = os.open(directory / "edited", os.O_WRONLY)
        follower = stack.enter_context(open(directory / "appended", "rb"))

        directory.write_remote("replaced", b"b" * 2 * MIB)
        directory.run("rm", "deleted")
        directory.run("mv", "renamed", f"/{prefix}/new-name")
        for name in "appended", "edited":
            with open(second_mount / prefix / name, "ab") as file:
                file.write(b"more")
        directory.write_remote("identical", b"a" * 2 * MIB)
        (directory / "unlinked").unlink()
        (directory / "temporary").write_bytes(b"b")
        (directory / "temporary").rename(directory / "renamed-over")
        time.sleep(LEASE_BOUND_S)

        assert os.fstat(follower.fileno()).st_size == 2 * MIB + 4
        assert os.pread(follower.fileno(), 9, 2 * MIB) == b"more"
        os.write(editor, b"b")
        os.close(editor)
        assert directory.read_remote("edited") == b"bamore"
        assert is_stale(writable.fileno())
        for reader, name in readers.items():
            if name in ("replaced", "deleted"):
                assert reader.read_byte() == reader.stale_result, reader.args[3:]
            else:
                assert reader.read_byte() + reader.read_byte(MIB) == "aa", reader.args[3:]


def test_copy_outlives_its_source(directory):
    directory.write_remote("source", b"c" * 5 * MIB)
    with open(directory / "source", "rb") as source, open(directory / "copy", "wb") as copy:
        assert os.copy_file_range(source.fileno(), copy.fileno(), MIB) == MIB
        directory.run("rm", "source")
    assert directory.read_remote("copy") == b"c" * MIB


def test_paused_daemon_serves_no_cached_byte_after_the_lease(cluster, prefix, tmp_path):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("file", b"a" * 4 * MIB)
    with cluster.start_mount(tmp_path / "mount") as daemon, ExitStack() as stack:
        readers = []
        for method in *READ_METHODS, "pread", "mmap":
            readers.append(stack.enter_context(ByteReader(directory / "file", method)))
            assert readers[-1].read_byte(3 * MIB) == "a"
        watchdog_id = find_watchdog(daemon)
        os.kill(watchdog_id, signal.SIGKILL)
        directory.write_remote("file", b"b" * 4 * MIB)
        wait_until(lambda: find_watchdog(daemon) != watchdog_id, "a new watchdog")
        os.stat(directory.path)
        with pause_processes([daemon.pid]):
            # This page fault keeps a page locked, at a lower offset than the cached ones.
            readers[-1].request_byte(MIB)
            time.sleep(LEASE_BOUND_S)
            for reader in readers[:-1]:
                reader.request_byte(3 * MIB)
            assert select.select([reader.stdout for reader in readers], [], [], 0.3)[0] == []
        for reader in readers:
            assert reader.receive_result() == reader.stale_result, reader.args[3:]
        assert (directory / "file").read_bytes() == b"b" * 4 * MIB


def test_cut_off_mount_fails_within_the_timeout_and_recovers(prefix, tmp_path):
    timeout_s = 3
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", f"{timeout_s}s"),
    ):
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        directory.write_remote("file", b"content")
        reader = os.open(directory / "file", os.O_RDONLY)
        assert os.read(reader, 7) == b"content"
        mapper = ByteReader(directory / "file", "mmap")
        assert mapper.read_byte() == "c"
        writer = os.open(directory / "new", os.O_WRONLY | os.O_CREAT)
        os.write(writer, b"queued")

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
            assert mapper.communicate("0\n")[0] == "", "a page outlived its lease"
            assert mapper.returncode == -signal.SIGBUS

        wait_until(lambda: os.access(directory / "file", os.F_OK), "the mount to recover")
        assert os.pread(reader, 7, 0) == b"content"
        assert os.listdir(directory.path) == ["file", "new"]
        assert (directory / "new").read_bytes() == b"queued"
        os.close(reader)


@pytest.mark.parametrize("name", ["data", "never-looked-up"])
def test_timeout_of_a_lookup_does_not_fail_the_next_call(tmp_path, name):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "1s"),
    ):
        os.stat(tmp_path / "mount/data")
        # This recalls the lease that would answer the call.
        cluster.run("mkdir", "/data/directory")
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


def test_new_thread_reaches_a_replaced_directory_without_the_watchdog(cluster, prefix, tmp_path):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("current/file", b"old")
    path = directory / "current/file"
    with cluster.start_mount(tmp_path / "mount") as daemon, ThreadPoolExecutor(1) as pool:
        assert path.read_bytes() == b"old"
        descriptor = os.open(path.parent, os.O_RDONLY)
        directory.run("mv", "current", f"{directory.remote_path}/archived")
        directory.write_remote("current/file", b"new")
        with pause_processes([find_watchdog(daemon)]):
            os.stat("file", dir_fd=descriptor)
            os.close(descriptor)
            assert pool.submit(path.read_bytes).result() == b"new"


def test_mount_follows_an_index_that_returns_to_an_older_version(prefix, tmp_path):
    cluster_directory, backup_directory = tmp_path / "cluster", tmp_path / "backup"
    with start_cluster(cluster_directory) as cluster:
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        directory.write_remote("file", b"old")
    shutil.copytree(cluster_directory, backup_directory)
    with ExitStack() as mounts:
        with start_cluster(cluster_directory):
            mounts.enter_context(cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path))
            (directory / "file").write_bytes(b"lost version")
            assert [(directory / "file").read_bytes() for _ in range(3)] == [b"lost version"] * 3
        shutil.rmtree(cluster_directory)
        backup_directory.rename(cluster_directory)
        with start_cluster(cluster_directory):
            assert (directory / "file").read_bytes() == b"old"


def test_lost_upload_is_sent_again_from_the_spool(prefix, tmp_path):
    def list_chunk_files() -> list[Path]:
        return [path for path in tmp_path.glob("cluster/peers/**/chunks/**/*") if path.is_file()]

    content = os.urandom(5 * MIB)
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "3s"),
    ):
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        with open(directory / "file", "wb", buffering=0) as file:
            file.write(content)
            wait_until(lambda: len(list_chunk_files()) == 3, "the upload of the first chunk", 20)
            # A commit relies on a holder's confirmation for 2 s.
            time.sleep(2.5)
            for path in list_chunk_files():
                path.unlink()
        assert hash(directory.read_remote("file")) == hash(content)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT])
def test_signal_unmounts_and_keeps_open_files_for_recovery(cluster, prefix, tmp_path, stop_signal):
    mount_point = tmp_path / "mount"
    directory = create_directory(cluster, mount_point, prefix)
    with cluster.start_mount(mount_point, "--cache-dir", tmp_path) as daemon:
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"half")
        daemon.send_signal(stop_signal)
        assert daemon.wait(30) == 0
    assert os.listdir(mount_point) == []
    with pytest.raises(OSError):
        os.close(descriptor)
    assert not directory.has_remote("file")
    assert [path.read_bytes() for path in list_recovery_files(tmp_path)] == [b"half"]


def test_mount_survives_a_hangup(cluster, prefix, tmp_path):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    with cluster.start_mount(tmp_path / "mount") as daemon:
        daemon.send_signal(signal.SIGHUP)
        (directory / "file").write_bytes(b"content")
    assert directory.read_remote("file") == b"content"


def test_signal_ends_a_process_that_waits_for_the_cluster(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "100s"),
        pause_processes(cluster.list_peer_process_ids()),
    ):
        for stop_signal in signal.SIGKILL, signal.SIGTERM:
            process = subprocess.Popen(["cat", tmp_path / "mount/data/file"])
            wait_for_request(process)
            process.send_signal(stop_signal)
            assert process.wait(30) == -stop_signal


def test_daemon_restarts_on_the_mount_point_of_a_killed_one(cluster, tmp_path):
    with cluster.start_mount(tmp_path / "mount") as daemon:
        daemon.kill()
    # A call that precedes the exit of the watchdog gets ECONNABORTED.
    assert not os.path.exists(tmp_path / "mount/data")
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


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_default_recovery_directory_is_not_in_tmpdir(cluster, tmp_path):
    for name in "var_tmp", "job", "mount":
        (tmp_path / name).mkdir()
    environment = cluster.environment | {"TMPDIR": str(tmp_path / "job")}
    del environment["HERONFS_CACHE_DIR"]
    script = """mount --bind var_tmp /var/tmp || exit
        "$0" mount mount & until test -d mount/data; do sleep 0.1; done; kill $!; wait $!"""
    argv = ["unshare", "--mount", "sh", "-c", script, BINARY]
    subprocess.run(argv, cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_S)
    assert os.listdir(tmp_path / "job") == []
    assert list_recovery_files(tmp_path / "var_tmp") == []
