"""What remains of open files and cached pages when a mount or its spool fails or ends."""

import ctypes
import errno
import fcntl
import mmap
import os
import platform
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, pause_processes, wait_until
from mount_helpers import (
    LEASE_BOUND_S,
    MIB,
    ByteReader,
    MountedDirectory,
    create_directory,
    expect_errno,
    find_watchdog,
    list_recovery_files,
    list_spool_paths,
    map_without_descriptor,
)

MNT_FORCE, MNT_DETACH = 1, 2
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="`mount` and `umount -f` need root")


@pytest.fixture
def daemon(cluster, tmp_path) -> Iterator[subprocess.Popen]:
    with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path) as process:
        yield process
    subprocess.run(["fusermount3", "-quz", tmp_path / "mount"], check=False)


@pytest.fixture
def directory(cluster, daemon, prefix, tmp_path) -> MountedDirectory:
    return create_directory(cluster, tmp_path / "mount", prefix)


def has_exited(process_id: int) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        stat = Path(f"/proc/{process_id}/stat").read_text()
        return ") Z " in stat and os.listdir(f"/proc/{process_id}/task") == [str(process_id)]
    return True


@needs_root
@pytest.mark.parametrize("options", ["-f", "-fl"])
def test_forced_unmount_commits_no_open_file(daemon, directory, tmp_path, options):
    descriptors = []
    for name in "written", "truncated":
        directory.write_remote(name, b"saved")
    for name in "written", "truncated":
        descriptors.append(os.open(directory / name, os.O_WRONLY | os.O_TRUNC))
    os.write(descriptors[0], b"half")
    subprocess.run(["umount", options, tmp_path / "mount"], check=False)
    daemon.wait(TIMEOUT_S)
    for descriptor in descriptors:
        with expect_errno(errno.ENOTCONN):
            os.close(descriptor)
    assert [directory.read_remote(name) for name in ("written", "truncated")] == [b"saved"] * 2
    assert [path.read_bytes() for path in list_recovery_files(tmp_path)] == [b"half"]


@needs_root
def test_forced_unmount_commits_no_file_that_is_closed_just_afterwards(daemon, directory, tmp_path):
    for name in "mapped", "truncated":
        directory.write_remote(name, b"saved")
    with ExitStack() as stack:
        file = stack.enter_context(open(directory / "mapped", "r+b"))
        stack.enter_context(mmap.mmap(file.fileno(), 0))[:1] = b"S"
        # This writes the page back, and commits nothing.
        offset, write_and_wait = ctypes.c_long(0), 7
        assert ctypes.CDLL(None).sync_file_range(file.fileno(), offset, offset, write_and_wait) == 0
        stack.callback(os.close, os.open(directory / "truncated", os.O_WRONLY | os.O_TRUNC))
        with pause_processes([daemon.pid]), suppress(OSError):
            # A child process would close its copy of the descriptor, which commits.
            assert ctypes.CDLL(None).umount2(bytes(tmp_path / "mount"), MNT_FORCE | MNT_DETACH) == 0
            stack.close()
    daemon.wait(TIMEOUT_S)
    assert [directory.read_remote(name) for name in ("mapped", "truncated")] == [b"saved"] * 2
    assert [path.read_bytes() for path in list_recovery_files(tmp_path)] == [b"Saved"]


def test_lazy_unmount_commits_a_mapping_that_outlasts_its_descriptor(daemon, directory, tmp_path):
    directory.write_remote("file", b"saved")
    with ExitStack() as stack:
        with open(directory / "file", "r+b") as file:
            mapping = stack.enter_context(map_without_descriptor(file.fileno(), 5))
        subprocess.run(["fusermount3", "-uz", tmp_path / "mount"], check=True)
        mapping[0] = b"S"
    daemon.wait(TIMEOUT_S)
    assert directory.read_remote("file") == b"Saved"


@pytest.mark.parametrize("options", ["-u", "-uz"])
def test_unmount_after_an_unmap_loses_no_store(daemon, directory, tmp_path, options):
    """Before Linux 6.16, `munmap` returns while its writebacks are queued."""
    length, stride = 2 * MIB, 2 * mmap.PAGESIZE
    directory.write_remote("file", bytes(length))
    argv = ["fusermount3", "-q", options, tmp_path / "mount"]
    with ExitStack() as stack:
        with open(directory / "file", "r+b") as file:
            mapping = stack.enter_context(map_without_descriptor(file.fileno(), length))
        if options == "-uz":
            subprocess.run(argv, check=True)
        for offset in range(0, length, stride):
            mapping[offset] = b"x"
    if options == "-u":
        wait_until(lambda: subprocess.run(argv).returncode == 0, "the unmount")
    daemon.wait(TIMEOUT_S)
    contents = [directory.read_remote("file"), *map(Path.read_bytes, list_recovery_files(tmp_path))]
    assert [it.count(b"x") for it in contents] in ([length // stride], [0, length // stride])


@needs_root
def test_lazy_unmount_commits_the_truncation_of_a_hidden_job(cluster, prefix, tmp_path):
    cluster.run("put", "-", f"/data/{prefix}", input=b"saved")
    # The daemon cannot search for a duplicate of the descriptor, so the `close` commits nothing.
    argv = ["unshare", "--pid", "--fork", "--kill-child", BINARY, "mount", tmp_path]
    with subprocess.Popen(argv, env=cluster.environment) as daemon, ExitStack() as stack:
        stack.callback(daemon.kill)
        wait_until(tmp_path.is_mount, "the mount")
        with open(tmp_path / "data" / prefix, "wb"):
            assert ctypes.CDLL(None).umount2(bytes(tmp_path), MNT_DETACH) == 0
        daemon.wait(TIMEOUT_S)
    assert cluster.run("cat", f"/data/{prefix}").stdout == b""


@pytest.mark.parametrize("call", ["rename", "unlock", "unlock after a rename of the lock"])
def test_failed_commit_of_a_mapping_fails_its_publication(cluster, daemon, prefix, tmp_path, call):
    cluster.run("volume", "create", prefix)
    for name in "file", "lock":
        cluster.run("put", "-", f"/{prefix}/{name}", input=bytes(2000))
    cluster.run("volume", "quota", prefix, 1000)
    path = tmp_path / "mount" / prefix / "file"
    descriptor = os.open(path, os.O_RDWR)
    with open(path.with_name("lock")) as lock, map_without_descriptor(descriptor, 1) as mapping:
        fcntl.flock(lock, fcntl.LOCK_EX)
        mapping[0] = b"S"
        # The child closes its copy of the descriptor, and ignores the failed commit.
        subprocess.run(["true"], check=True)
        if call == "unlock after a rename of the lock":
            with expect_errno(errno.EDQUOT):
                path.with_name("lock").rename(path.with_name("old"))
        with expect_errno(errno.EDQUOT):
            if call == "rename":
                path.rename(path.with_name("result"))
            else:
                fcntl.flock(lock, fcntl.LOCK_UN)
        if call != "rename":
            # A later holder does not get the reported error.
            with open(path) as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                fcntl.flock(file, fcntl.LOCK_UN)
    with suppress(OSError):
        os.close(descriptor)


def test_stopped_mount_keeps_the_stores_of_a_mapping(daemon, directory, tmp_path):
    directory.write_remote("file", b"saved")
    with suppress(OSError), ExitStack() as stack:
        file = stack.enter_context(open(directory / "file", "r+b"))
        stack.enter_context(mmap.mmap(file.fileno(), 0))[:1] = b"S"
        daemon.terminate()
        assert daemon.wait(TIMEOUT_S) == 0
    assert directory.read_remote("file") == b"saved"
    assert [path.read_bytes() for path in list_recovery_files(tmp_path)] == [b"Saved"]


@pytest.mark.parametrize(
    "cause",
    [
        "SIGKILL",
        "SIGTERM",
        "SIGTERM to both",
        pytest.param(
            "SIGKILL to both",
            marks=pytest.mark.xfail(strict=True, reason="no process is left to drop the pages"),
        ),
        pytest.param(
            "umount -f",
            marks=[
                needs_root,
                pytest.mark.xfail(
                    int(platform.release().split(".")[0]) >= 7,
                    strict=True,
                    reason="an aborted mount accepts no invalidation",
                ),
            ],
        ),
    ],
)
def test_mapping_loses_its_pages_when_the_daemon_ends(daemon, directory, tmp_path, cause):
    directory.write_remote("file", b"a")
    watchdog_id = find_watchdog(daemon)
    with ByteReader(directory / "file", "mmap") as reader:
        assert reader.read_byte() == "a"
        if cause.endswith(" to both"):
            with pause_processes([daemon.pid]):
                for process_id in watchdog_id, daemon.pid:
                    os.kill(process_id, signal.Signals[cause.split()[0]])
        elif cause == "umount -f":
            subprocess.run(["umount", "-f", tmp_path / "mount"], check=False)
        else:
            daemon.send_signal(signal.Signals[cause])
        wait_until(lambda: has_exited(watchdog_id), "the exit of the watchdog")
        assert reader.read_byte() == "SIGBUS"


@pytest.mark.xfail(strict=True, reason="only the watchdog drops the pages whose lease has ended")
def test_mapping_loses_its_pages_while_the_watchdog_is_paused(daemon, directory):
    directory.write_remote("file", b"a")
    with ByteReader(directory / "file", "mmap") as reader:
        assert reader.read_byte() == "a"
        with pause_processes([find_watchdog(daemon)]):
            directory.write_remote("file", b"b")
            wait_until(
                lambda: reader.read_byte() == "SIGBUS", "the end of the lease", LEASE_BOUND_S
            )


def test_pages_expire_behind_thousands_of_unanswered_reads(daemon, directory):
    file_bytes, stride_bytes, request_bytes = 32 * MIB, MIB // 2, 128 << 10
    directory.write_remote("file", b"a" * file_bytes)
    libc, residency = ctypes.CDLL(None), ctypes.c_ubyte()
    with (
        open(directory / "file", "rb") as file,
        mmap.mmap(file.fileno(), 0, flags=mmap.MAP_PRIVATE) as mapping,
    ):
        mapping.madvise(mmap.MADV_RANDOM)
        # The kernel has room for 64 requests in the background.
        cached_offset = 62 * stride_bytes - mmap.PAGESIZE
        assert mapping[cached_offset] == ord("a")
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, cached_offset))

        def is_page_cached() -> bool:
            assert libc.mincore(ctypes.c_void_p(address), 1, ctypes.byref(residency)) == 0
            return bool(residency.value & 1)

        with pause_processes([daemon.pid]):
            for offset in range(stride_bytes - request_bytes, cached_offset, stride_bytes):
                os.posix_fadvise(file.fileno(), offset, request_bytes, os.POSIX_FADV_WILLNEED)
            wait_until(lambda: not is_page_cached(), "the end of the page's lease", 30)


def test_bytes_that_the_spool_has_lost_are_not_committed(daemon, directory, tmp_path):
    directory.write_remote("log", b"saved")
    descriptor = os.open(directory / "log", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"a" * MIB)
    [spool_path] = list_spool_paths(daemon, tmp_path)
    # This is what a read returns after a failed writeback.
    with open(spool_path, "r+b") as spool:
        os.pwrite(spool.fileno(), bytes(4096), MIB // 2)
    with expect_errno(errno.EIO):
        os.close(descriptor)
    assert directory.read_remote("log") == b"saved"


@needs_root
def test_failed_edit_lists_its_ranges_and_leaves_the_cache_disk_free(cluster, prefix, tmp_path):
    cache_directory, offset = tmp_path / "cache", 3 * MIB
    cache_directory.mkdir()
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("file", b"a" * 4 * MIB)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "cache", cache_directory], check=True)
    options = "--cache-dir", cache_directory, "--cache-size", 0
    try:
        with cluster.start_mount(tmp_path / "mount", *options):
            with expect_errno(errno.ESTALE), open(directory / "file", "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"edit", offset)
                directory.write_remote("file", b"replaced")
            recovery_path, list_path = list_recovery_files(cache_directory)
            assert list_path.read_text() == f"{offset} 4\n"
            assert recovery_path.read_bytes()[offset : offset + 4] == b"edit"
            (directory / "other").write_bytes(bytes(MIB))
    finally:
        subprocess.run(["umount", "--lazy", cache_directory], check=True)


@needs_root
@pytest.mark.parametrize("call", ["rename", "unlock", "unlock of a lock file"])
def test_failed_writeback_fails_the_call_that_publishes_the_file(cluster, prefix, tmp_path, call):
    cache_directory = tmp_path / "cache"
    cache_directory.mkdir()
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    for name in "file", "result", "lock":
        directory.write_remote(name, b"saved")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "cache", cache_directory], check=True)
    options = "--cache-dir", cache_directory, "--cache-size", 0
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", cache_directory], check=True)
        stack.enter_context(cluster.start_mount(tmp_path / "mount", *options))
        (cache_directory / "filler").write_bytes(bytes(MIB))
        lock = stack.enter_context(open(directory / ("file" if call == "unlock" else "lock")))
        with open(directory / "file", "r+b") as file:
            mapping = stack.enter_context(map_without_descriptor(file.fileno(), 5))
        if call != "rename":
            fcntl.flock(lock, fcntl.LOCK_EX)
        mapping[0] = b"S"
        with expect_errno(errno.ENOSPC):
            if call == "rename":
                os.rename(directory / "file", directory / "result")
            else:
                fcntl.flock(lock, fcntl.LOCK_UN)
    assert directory.has_remote("file")


@needs_root
def test_writers_on_a_frozen_cache_disk_do_not_block_a_reader(cluster, prefix, tmp_path):
    cache_directory = tmp_path / "cache"
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("input", b"content")
    script = "mkdir cache; truncate -s 16m image; mkfs.ext4 -q image && mount -o loop image cache"
    subprocess.run(["sh", "-c", script], cwd=tmp_path, check=True)
    options = "--cache-dir", cache_directory, "--cache-size", 0
    with ExitStack() as stack, ThreadPoolExecutor(3) as pool:
        stack.callback(subprocess.run, ["umount", "--lazy", cache_directory], check=True)
        daemon = stack.enter_context(cluster.start_mount(tmp_path / "mount", *options))

        def count_frozen_threads() -> int:
            with suppress(FileNotFoundError, ProcessLookupError):
                paths = Path(f"/proc/{daemon.pid}/task").glob("*/wchan")
                return sum("rwsem" in path.read_text() for path in paths)
            return 0

        subprocess.run(["fsfreeze", "--freeze", cache_directory], check=True)
        # No child may inherit a descriptor of the writers, because its `close` would wait too.
        argv = ["sh", "-c", 'read -r _; fsfreeze --unfreeze "$0"', cache_directory]
        with subprocess.Popen(argv, stdin=subprocess.PIPE):
            writes = [pool.submit((directory / name).write_bytes, b"a") for name in "ab"]
            wait_until(lambda: count_frozen_threads() >= 2, "the writes to the spool")
            assert pool.submit((directory / "input").read_bytes).result(TIMEOUT_S) == b"content"
        assert [write.result() for write in writes] == [1, 1]


def test_mount_uses_another_recovery_directory_if_the_name_is_taken(cluster, prefix, tmp_path):
    (tmp_path / f"heronfs-recovery-{os.geteuid()}").symlink_to(tmp_path / "elsewhere")
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    for name in "first", "second":
        with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path):
            descriptor = os.open(directory / name, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b"half")
        with suppress(OSError):
            os.close(descriptor)
    [substitute] = tmp_path.glob(f"heronfs-recovery-{os.geteuid()}-*")
    assert substitute.stat().st_mode & 0o777 == 0o700
    assert [path.read_bytes() for path in substitute.iterdir()] == [b"half"] * 2
