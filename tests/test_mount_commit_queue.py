"""What becomes of closed and open files in an outage, and when the daemon or its host goes down."""

import errno
import fcntl
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest

from local_cluster import Cluster, pause_processes, start_cluster, wait_until
from lock_helpers import LockProcess
from mount_helpers import (
    MIB,
    MountedDirectory,
    create_directory,
    expect_errno,
    find_watchdog,
    list_recovery_files,
)

CHECKPOINT_BOUND_S = 30
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="`mount` needs root")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster"), peer_count=3) as cluster:
        yield cluster


@dataclass
class Host:
    """The mounts of one cache directory."""

    cluster: Cluster
    root: Path
    directory: MountedDirectory

    @property
    def cache(self) -> Path:
        return self.root / "cache"

    @contextmanager
    def mount(self, *options: object, name="mount", timeout_s=3) -> Iterator[subprocess.Popen]:
        options = ("--cache-dir", self.cache, "--cache-size", 0, *options)
        options += ("--timeout", f"{timeout_s}s")
        try:
            with self.cluster.start_mount(self.root / name, *options) as daemon:
                yield daemon
        finally:
            subprocess.run(["fusermount3", "-quz", self.root / name], check=False)

    def pause_peers(self):
        return pause_processes(self.cluster.list_peer_process_ids())

    def run_recovery(self, *arguments: object, **options) -> subprocess.CompletedProcess:
        return self.cluster.run("recovery", *arguments, "--cache-dir", self.cache, **options)

    def list_unsaved(self) -> list[dict]:
        return list(map(json.loads, self.run_recovery("list", "--json").stdout.splitlines()))

    def wait_for_commit_record(self) -> None:
        paths = list(self.cache.rglob("*.commit"))
        # Until the commit, a record starts with zeros.
        wait_until(lambda: any(any(it.read_bytes()[:8]) for it in paths), "the commit's record")

    def wait_for_queue(self) -> list[dict]:
        """Return the recovery files, once no commit is queued."""
        wait_until(lambda: all(it["state"] != "queued" for it in self.list_unsaved()), "the queue")
        return self.list_unsaved()

    def write_file(self, name: str, flags: int, content: bytes = b"new") -> int:
        descriptor = os.open(self.directory / name, os.O_WRONLY | flags, 0o640)
        assert os.write(descriptor, content) == len(content)
        return descriptor


@pytest.fixture
def host(cluster, prefix, tmp_path) -> Host:
    (tmp_path / "cache").mkdir()
    wait_until(
        lambda: cluster.run("put", "-", "/data/probe", input=b"x", check=False).returncode == 0,
        "a write",
    )
    return Host(cluster, tmp_path, create_directory(cluster, tmp_path / "mount", prefix))


def create_user(host: Host, name: str, file_name: str) -> Path:
    """Return a new credential that can write to /data."""
    path = host.root / f"{file_name}.pem"
    host.cluster.run("credential", "create", "--role", "user", "--name", name, "--output", path)
    host.cluster.run("volume", "grant", "data", name, "--access", "write")
    return path


def close_in_outage(*descriptors: int) -> None:
    for descriptor in descriptors:
        with expect_errno(errno.EIO):
            os.close(descriptor)


def kill_daemon(daemon: subprocess.Popen, *descriptors: int) -> None:
    daemon.kill()
    daemon.wait()
    for descriptor in descriptors:
        with suppress(OSError):
            os.close(descriptor)


# By file name: the flags of its writer, and its content after a write of b"new" to b"saved".
WRITERS = {
    "created": (os.O_CREAT | os.O_TRUNC, b"new"),
    "exclusive": (os.O_CREAT | os.O_EXCL, b"new"),
    "replaced": (os.O_TRUNC, b"new"),
    "edited": (0, b"newed"),
    "appended": (os.O_APPEND, b"savednew"),
}


def start_writers(host: Host) -> list[int]:
    for name, (flags, _) in WRITERS.items():
        if not flags & os.O_CREAT:
            host.directory.write_remote(name, b"saved")
    return [host.write_file(name, flags) for name, (flags, _) in WRITERS.items()]


@pytest.mark.parametrize("end", ["none", "SIGTERM", "SIGKILL"])
def test_files_that_are_closed_in_an_outage_precede_their_marker(host, end):
    directory = host.directory
    with ExitStack() as mounts:
        daemon = mounts.enter_context(host.mount(timeout_s=2))
        descriptors = start_writers(host)
        with host.pause_peers():
            close_in_outage(*descriptors)
            if end == "SIGKILL":
                kill_daemon(daemon)
            if end != "none":
                mounts.close()
                mounts.enter_context(host.mount())
        wait_until(lambda: subprocess.run(["mkdir", directory / "done"]).returncode == 0, "mkdir")
        assert host.list_unsaved() == []
    assert {name: directory.read_remote(name) for name in WRITERS} == {
        name: content for name, (_, content) in WRITERS.items()
    }
    entries = [host.cluster.get_entry(f"{directory.remote_path}/{it}") for it in [*WRITERS, "done"]]
    versions = [int(entry["version"]) for entry in entries]
    assert versions == sorted(versions)
    assert int(entries[0]["mode"], 8) == 0o640
    assert list((host.cache / f"heronfs-spool-{os.geteuid()}").iterdir()) == []


def test_mount_reads_its_queued_file(host):
    host.directory.write_remote("counter", b"old")
    with host.mount(timeout_s=2) as daemon:
        descriptor = host.write_file("counter", os.O_TRUNC, b"new" * MIB)
        with host.pause_peers():
            close_in_outage(descriptor)
        kill_daemon(daemon)
    with host.mount(timeout_s=30):
        assert (host.directory / "counter").read_bytes() == b"new" * MIB


def test_append_is_applied_once_after_a_kill_during_its_close(host):
    host.directory.write_remote("log", b"saved")
    with host.mount(timeout_s=30) as daemon, ThreadPoolExecutor(1) as pool:
        descriptor = host.write_file("log", os.O_APPEND)
        with host.pause_peers():
            pool.submit(os.close, descriptor)
            host.wait_for_commit_record()
            kill_daemon(daemon)
    with host.mount():
        assert host.wait_for_queue() == []
    assert host.directory.read_remote("log") == b"savednew"


@pytest.mark.parametrize("has_same_key", [True, False])
def test_applied_append_is_not_repeated_from_its_record(host, prefix, has_same_key):
    """Links keep the files as a kill between the commit and their removal would leave them."""
    first, second = create_user(host, prefix, "first"), create_user(host, prefix, "second")
    host.directory.write_remote("log", b"saved")
    with host.mount("--credential", first, timeout_s=30), ThreadPoolExecutor(1) as pool:
        descriptor = host.write_file("log", os.O_APPEND)
        with host.pause_peers():
            closing = pool.submit(os.close, descriptor)
            host.wait_for_commit_record()
            paths = [*host.cache.rglob("*.commit"), *host.cache.rglob("*.data")]
            for path in paths:
                os.link(path, host.root / path.name)
        closing.result()
    for path in paths:
        os.rename(host.root / path.name, path)
    with host.mount("--credential", first if has_same_key else second):
        failed = host.wait_for_queue()
    assert len(failed) == (0 if has_same_key else 1)
    assert all(host.run_recovery("store", it["name"], check=False).returncode == 2 for it in failed)
    assert host.directory.read_remote("log") == b"savednew"


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_repeated_recovery_store_appends_once(host, is_concurrent):
    """Links keep the files as an unknown outcome would leave them."""
    host.directory.write_remote("log", b"saved")
    with host.mount() as daemon:
        descriptor = host.write_file("log", os.O_APPEND)
        root = os.open(host.root / "mount", os.O_RDONLY)
        os.fsync(root)
        kill_daemon(daemon, descriptor, root)
    [failed] = host.list_unsaved()
    store_file = partial(host.run_recovery, "store", failed["name"], check=False)
    if is_concurrent:
        with ThreadPoolExecutor(4) as pool:
            commands = [pool.submit(store_file) for _ in range(4)]
        assert [it.result().returncode for it in commands].count(0) == 1
    else:
        paths = [Path(failed["local_path"]), *host.cache.rglob("origin-*")]
        for path in paths:
            os.link(path, host.root / path.name)
        assert store_file().returncode == 0
        for path in paths:
            os.rename(host.root / path.name, path)
        assert store_file().returncode == 0
    assert host.directory.read_remote("log") == b"savednew" and host.list_unsaved() == []


def test_commit_with_an_unknown_outcome_is_not_repeated(host):
    """An empty file needs no holder, so its request reaches the two running voters."""
    directory = host.directory
    directory.write_remote("file", b"saved")
    with host.mount() as daemon:
        descriptor = os.open(directory / "file", os.O_WRONLY)
        os.ftruncate(descriptor, 0)
        with pause_processes(host.cluster.list_peer_process_ids()[:1]):
            close_in_outage(descriptor)
            kill_daemon(daemon)
    with host.mount():
        assert host.wait_for_queue() == []
    assert directory.list_version_sizes("file") == [0, 5]


def test_queued_commit_replaces_no_later_version(host):
    directory = host.directory
    with host.mount(timeout_s=1) as daemon:
        descriptors = start_writers(host)
        with host.pause_peers():
            close_in_outage(*descriptors)
            kill_daemon(daemon)
    for name in WRITERS:
        directory.write_remote(name, b"later")
    with host.mount():
        failed = host.wait_for_queue()
        with open(directory / "edited", "rb") as file, expect_errno(errno.ESTALE):
            os.fsync(file.fileno())
    assert directory.read_remote("appended") == b"laternew"
    conflicts = {name: content for name, (_, content) in WRITERS.items() if name != "appended"}
    assert {directory.read_remote(name) for name in conflicts} == {b"later"}
    assert {
        Path(it["path"]).name: Path(it["local_path"]).read_bytes() for it in failed
    } == conflicts


@pytest.mark.parametrize("is_waiting", [False, True])
def test_marker_fails_once_if_its_queued_commit_conflicts(host, is_waiting):
    directory = host.directory
    with host.mount(timeout_s=1) as daemon:
        descriptor = host.write_file("result", os.O_CREAT)
        with host.pause_peers():
            close_in_outage(descriptor)
            kill_daemon(daemon)
    directory.write_remote("result", b"later")
    [record_path] = host.cache.rglob("*.commit")
    with open(record_path, "rb") as record:
        fcntl.flock(record, fcntl.LOCK_EX)
        with host.mount(timeout_s=30):
            argv = ["mkdir", f"{directory.path}-done" if is_waiting else directory / "done"]
            if is_waiting:
                marker = subprocess.Popen(argv)
                with pytest.raises(subprocess.TimeoutExpired):
                    marker.wait(2)
            record.close()
            assert len(host.wait_for_queue()) == 1
            assert (marker.wait() if is_waiting else subprocess.run(argv).returncode) == 1
            subprocess.run(argv, check=True)


def test_mount_takes_no_commit_of_a_running_mount_or_of_another_user(host, prefix):
    credential = create_user(host, prefix, "user")
    with host.mount(timeout_s=1) as daemon:
        descriptor = host.write_file("file", os.O_CREAT)
        with ExitStack() as pause:
            with host.pause_peers():
                close_in_outage(descriptor)
                pause.enter_context(pause_processes([daemon.pid]))
            with host.mount(name="other", timeout_s=30):
                (host.root / "other/data" / prefix / "first").mkdir()
            daemon.kill()
    with host.mount("--credential", credential, timeout_s=30):
        (host.directory / "second").mkdir()
    assert not host.directory.has_remote("file")
    with host.mount(name="other"):
        assert host.wait_for_queue() == []
    assert host.directory.read_remote("file") == b"new"


@pytest.mark.parametrize("is_killed", [False, True])
def test_queued_commit_needs_the_lock_under_which_it_was_written(host, is_killed):
    directory = host.directory
    directory.write_remote("lock", b"")
    with host.mount(timeout_s=2) as daemon:
        lock = os.open(directory / "lock", os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        descriptor = host.write_file("result", os.O_CREAT)
        with host.pause_peers():
            close_in_outage(descriptor)
            os.close(lock)
            if is_killed:
                kill_daemon(daemon)
        if not is_killed:
            with host.mount(name="other", timeout_s=30):
                other = host.root / "other" / directory.remote_path[1:]
                argv = ["flock", other / "lock", "cat", other / "result"]
                assert subprocess.run(argv, capture_output=True, timeout=60).stdout == b"new"
            return
    with host.mount():
        [failed] = host.wait_for_queue()
    assert "lock" in failed["reason"] and not directory.has_remote("result")


def test_discarded_commit_no_longer_holds_back_changes(host):
    with host.mount(timeout_s=2):
        descriptor = host.write_file("file", os.O_CREAT)
        with host.pause_peers():
            close_in_outage(descriptor)
            [queued] = host.list_unsaved()
            assert (queued["state"], queued["size"]) == ("queued", 3)
            assert host.run_recovery("store", queued["name"], check=False).returncode == 2
            host.run_recovery("discard", queued["name"])
        wait_until(
            lambda: subprocess.run(["mkdir", host.directory / "done"]).returncode == 0, "mkdir"
        )
    assert not host.directory.has_remote("file") and host.list_unsaved() == []


@pytest.fixture
def fill_disk(host, request):
    """Give `host` a small disk. The result is a function that takes all its free space."""
    kind = getattr(request, "param", "tmpfs")

    def write_filler() -> None:
        if kind == "btrfs with a snapshot":
            argv = ["btrfs", "-q", "subvolume", "snapshot", host.cache, host.cache / "snapshot"]
            subprocess.run(argv, check=True)
        # On btrfs, a sync returns the space that delayed allocation has claimed in excess.
        for index in range(3):
            with open(host.cache / f"filler{index}", "wb", 0) as file, expect_errno(errno.ENOSPC):
                while True:
                    file.write(bytes(4096))
            subprocess.run(["sync", "--file-system", host.cache], check=True)

    if kind == "tmpfs":
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "cache", host.cache], check=True)
    else:
        with tempfile.NamedTemporaryFile(dir="/dev/shm") as image:
            image.truncate(128 * MIB)
            subprocess.run(["mkfs.btrfs", "-q", image.name], check=True, capture_output=True)
            subprocess.run(["mount", "-o", "loop", image.name, host.cache], check=True)
    yield write_filler
    subprocess.run(["umount", "--lazy", host.cache], check=True)


@needs_root
@pytest.mark.parametrize("fill_disk", ["btrfs with a snapshot"], indirect=True)
def test_queued_commit_outlasts_its_daemon_on_a_full_disk_that_copies_on_write(host, fill_disk):
    with host.mount(timeout_s=2) as daemon:
        descriptor = host.write_file("file", os.O_CREAT)
        fill_disk()
        with host.pause_peers():
            close_in_outage(descriptor)
            kill_daemon(daemon)
    assert [Path(it["local_path"]).read_bytes() for it in host.list_unsaved()] == [b"new"]


@pytest.fixture
def record(host) -> Iterator[bytes]:
    """Give `host` a small disk and an empty file `log`. The result is too large for that disk."""
    host.directory.write_remote("log", b"")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "cache", host.cache], check=True)
    yield os.urandom(10 * MIB)
    subprocess.run(["umount", "--lazy", host.cache], check=True)


@needs_root
@pytest.mark.parametrize("mode", ["a+b", "ab"])
def test_append_that_fills_the_disk_is_not_split(host, record, mode):
    with host.mount(timeout_s=30), open(host.directory / "log", mode, buffering=0) as log:
        for _ in range(2):
            assert log.write(record) == len(record)
            assert len(host.directory.read_remote("log")) % len(record) == 0
        wait_until(lambda: host.directory.read_remote("log"), "a commit that frees the disk")
    assert host.directory.read_remote("log") == record * 2


@needs_root
@pytest.mark.parametrize("is_space_freed", [False, True])
def test_sync_of_the_mount_point_does_not_succeed_with_an_append_in_memory(
    host, record, is_space_freed
):
    with host.mount(timeout_s=30) as daemon, LockProcess() as syncer:
        root = syncer.open_file(host.root / "mount", os.O_RDONLY)
        descriptor = os.open(host.directory / "log", os.O_WRONLY | os.O_APPEND)
        # The commit that follows the call cannot get its third copy.
        with pause_processes(host.cluster.list_peer_process_ids()[:1]):
            assert os.write(descriptor, record) == len(record)
            host.wait_for_commit_record()
            if is_space_freed:
                subprocess.run(["mount", "-o", "remount,size=64m", host.cache], check=True)
            result = syncer.run_call("fsync", root)
            kill_daemon(daemon, descriptor)
    assert result == (None if is_space_freed else "ENOSPC")
    with host.mount(timeout_s=30):
        assert len(host.wait_for_queue()) == (0 if is_space_freed else 1)
    assert host.directory.read_remote("log") == (record if is_space_freed else b"")


@needs_root
@pytest.mark.parametrize("fill_disk", ["tmpfs", "btrfs"], indirect=True)
@pytest.mark.parametrize("is_killed", [False, True])
def test_commit_is_queued_on_a_full_disk(host, fill_disk, is_killed):
    with ExitStack() as mounts:
        daemon = mounts.enter_context(host.mount(timeout_s=2))
        descriptor = host.write_file("file", os.O_CREAT)
        fill_disk()
        with host.pause_peers():
            close_in_outage(descriptor)
            if is_killed:
                kill_daemon(daemon)
                mounts.close()
                mounts.enter_context(host.mount())
        wait_until(lambda: host.directory.run("cat", "file", check=False).stdout == b"new", "it")


@needs_root
def test_open_file_is_committed_if_a_full_disk_has_no_room_for_its_checkpoint(host, fill_disk):
    with host.mount(timeout_s=30):
        descriptor = host.write_file("file", os.O_CREAT)
        fill_disk()
        wait_until(lambda: host.directory.has_remote("file"), "the commit", CHECKPOINT_BOUND_S)
        assert host.directory.read_remote("file") == b"new"
        os.close(descriptor)


@needs_root
def test_open_and_queued_files_outlast_a_power_cut(host):
    """A copy of the image of a mounted file system has only what was written to its disk."""
    directory, image = host.directory, host.root / "image"
    directory.write_remote("log", b"saved")

    def mount_image(path: Path, stack: ExitStack) -> None:
        subprocess.run(["mount", "-o", "loop,commit=600", path, host.cache], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", host.cache], check=True)

    subprocess.run(["mkfs.ext4", "-q", image, "16m"], check=True, capture_output=True)
    with ExitStack() as stack:
        mount_image(image, stack)
        daemon = stack.enter_context(host.mount(timeout_s=2))
        log, unlinked = host.write_file("log", os.O_APPEND), host.write_file("tmp", os.O_CREAT)
        (directory / "tmp").unlink()
        wait_until(lambda: list(host.cache.rglob("*.checkpoint")), "it", CHECKPOINT_BOUND_S)
        descriptor = host.write_file("result", os.O_CREAT)
        with host.pause_peers():
            close_in_outage(descriptor)
            shutil.copy(image, host.root / "copy")
            kill_daemon(daemon, log, unlinked)
    with ExitStack() as stack:
        mount_image(host.root / "copy", stack)
        stack.enter_context(host.mount())
        [failed] = host.wait_for_queue()
        assert [directory.read_remote(name) for name in ("result", "log")] == [b"new", b"saved"]
        host.run_recovery("store", failed["name"])
        assert directory.read_remote("log") == b"savednew"
        assert list_recovery_files(host.cache) == []


def test_sync_of_the_mount_point_keeps_an_open_file_without_publishing_it(host):
    with host.mount() as daemon:
        descriptor = host.write_file("file", os.O_CREAT)
        root = os.open(host.root / "mount", os.O_RDONLY)
        os.fsync(root)
        kill_daemon(daemon, descriptor, root)
    [failed] = host.list_unsaved()
    assert Path(failed["local_path"]).read_bytes() == b"new"
    assert not host.directory.has_remote("file")


def test_sync_of_the_mount_point_keeps_the_stores_of_a_mapping(host):
    host.directory.write_remote("file", b"a")
    with host.mount() as daemon, LockProcess() as writer:
        descriptor = writer.open_file(host.directory / "file")
        assert writer.run_call("store_mapped_byte", descriptor, b"b") is None
        root = os.open(host.root / "mount", os.O_RDONLY)
        os.fsync(root)
        kill_daemon(daemon, root)
    [failed] = host.list_unsaved()
    assert Path(failed["local_path"]).read_bytes() == b"b"


@needs_root
@pytest.mark.parametrize("obstacle", ["eviction", "slow writeback"])
def test_sync_of_the_mount_point_does_not_succeed_without_the_stores(host, obstacle):
    host.directory.write_remote("file", b"a")
    with host.mount() as daemon, LockProcess() as writer, LockProcess() as syncer:
        descriptor = writer.open_file(host.directory / "file")
        root = syncer.open_file(host.root / "mount", os.O_RDONLY)
        if obstacle == "eviction":
            argv = ["mount", "--internal-only", "-o", "remount", host.root / "mount"]
            subprocess.run(argv, check=True)
        assert writer.run_call("store_mapped_byte", descriptor, b"b") is None
        if obstacle == "slow writeback":
            with pause_processes([find_watchdog(daemon)]):
                syncer.start_call("fsync", root)
                assert not syncer.has_result(5)
            result = syncer.receive_result()
        elif (result := syncer.run_call("fsync", root)) == "ESTALE":
            result = syncer.run_call("fsync", root)
        assert result is None
        kill_daemon(daemon)
    assert [Path(it["local_path"]).read_bytes() for it in host.list_unsaved()] == [b"b"]


def test_mount_continues_after_its_cache_directory_is_emptied(host):
    with host.mount(timeout_s=30):
        descriptor = host.write_file("open", os.O_CREAT)
        shutil.rmtree(host.cache)
        (host.directory / "later").write_bytes(b"new")
        os.close(descriptor)
    assert [host.directory.read_remote(name) for name in ("open", "later")] == [b"new"] * 2
