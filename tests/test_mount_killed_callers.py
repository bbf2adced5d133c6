"""Changes that continue in the daemon after their callers were killed."""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from local_cluster import pause_processes, start_cluster, wait_until
from lock_helpers import LockProcess
from mount_helpers import create_directory, find_watchdog, wait_for_request

# A call that is still running after this time has passed its lookups, unless the machine is busy.
BLOCKED_DURATION_S = 0.5


def test_change_of_a_killed_caller_precedes_later_calls(tmp_path):
    volume = tmp_path / "mount/data"
    paths = {name: str(volume / name / "file") for name in ("unlink", "rename", "chmod")}
    arguments = {"unlink": (), "rename": (str(volume / "rename/old"),), "chmod": (0o700,)}
    (tmp_path / "cluster").mkdir()
    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "cluster", 3))
        stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        callers, jobs = ({it: stack.enter_context(LockProcess()) for it in paths} for _ in range(2))
        for name in paths:
            (volume / name).mkdir()
            (volume / name / "file").write_bytes(b"old")
        # The index then answers lookups, but accepts no writes.
        with pause_processes(cluster.list_peer_process_ids()[:1]):
            for name, caller in callers.items():
                assert caller.run_call("access", paths[name], os.F_OK)
                caller.start_call(name, paths[name], *arguments[name])
                wait_for_request(caller)
            for caller in callers.values():
                assert not caller.has_result(BLOCKED_DURATION_S)
                caller.kill()
            for caller in callers.values():
                caller.wait()
            jobs["chmod"].start_call("access", paths["chmod"], os.X_OK)
            for name in "unlink", "rename":
                jobs[name].start_call("open", paths[name], os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
                jobs[name].has_result(BLOCKED_DURATION_S)
        for name in "unlink", "rename":
            descriptor = jobs[name].receive_result()
            assert jobs[name].run_call("write", descriptor, b"new") == 3
            assert jobs[name].run_call("close", descriptor) is None
        contents = [cluster.run("cat", f"/data/{it}/file", check=False).stdout for it in paths]
        is_executable = os.access(paths["chmod"], os.X_OK)
        assert (contents[:2], jobs["chmod"].receive_result()) == ([b"new"] * 2, is_executable)


def wait_for_kernel_function(process: LockProcess, name: str) -> None:
    """Also return if the call of `process` has ended."""
    stack_path = Path(f"/proc/{process.pid}/stack")
    wait_until(lambda: process.has_result() or name in stack_path.read_text(), name)


@pytest.mark.skipif(os.geteuid() != 0, reason="a kernel stack in `/proc` needs root")
@pytest.mark.parametrize("call", [("unlink", "lock"), ("rename", "lock", "other-lock")])
def test_removal_of_a_lock_file_follows_the_rename_of_a_killed_caller(
    cluster, prefix, tmp_path, call
):
    directory = create_directory(cluster, tmp_path / "mount", prefix)
    directory.write_remote("upload/file", b"a")
    with ExitStack() as stack:
        daemon = stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        producer, holder, mover, remover = (stack.enter_context(LockProcess()) for _ in range(4))
        locks = [holder.open_file(directory / name) for name in ("lock", "other-lock")]
        for lock in locks:
            assert holder.run_call("set_lock", lock, "flock", "EX") is None
        upload = producer.open_file(directory / "upload/file")
        assert producer.run_call("store_mapped_byte", upload, b"b") is None
        calls = {mover: ("rename", "upload", "data"), remover: call}
        # The first rename then waits for the writeback of the mapping.
        with pause_processes([find_watchdog(daemon)]):
            for caller, (function, *names) in calls.items():
                caller.start_call(function, *(str(directory / name) for name in names))
                wait_for_kernel_function(caller, f"vfs_{function}")
                assert not caller.has_result(BLOCKED_DURATION_S)
                caller.kill()
                caller.wait()
            assert directory.has_remote("lock")
        # This waits for both changes, so neither may wait for itself.
        assert holder.run_call("set_lock", locks[0], "flock", "UN") is None
        assert not directory.has_remote("lock")
        assert directory.read_remote("data/file") == b"b"


def test_killed_change_of_a_directorys_mode_blocks_no_read_below_it(tmp_path):
    parent = tmp_path / "mount/data/parent"
    with (
        start_cluster(tmp_path / "cluster", 3) as cluster,
        cluster.start_mount(tmp_path / "mount"),
        LockProcess() as caller,
    ):
        parent.mkdir()
        (parent / "file").write_bytes(b"content")
        with pause_processes(cluster.list_peer_process_ids()[:1]):
            assert caller.run_call("access", str(parent / "file"), os.F_OK)
            caller.start_call("chmod", str(parent), 0o700)
            wait_for_request(caller)
            assert not caller.has_result(BLOCKED_DURATION_S)
            caller.kill()
            caller.wait()
            started_at = time.monotonic()
            assert (parent / "file").stat().st_size == len(b"content")
            # The `chmod` continues until the client's timeout of 30 s.
            assert time.monotonic() - started_at < 20


def start_blocked_call(caller: LockProcess, *call: object) -> None:
    caller.start_call(*call)
    wait_for_request(caller)
    assert not caller.has_result(BLOCKED_DURATION_S)


def kill_blocked_call(caller: LockProcess, *call: object) -> None:
    start_blocked_call(caller, *call)
    caller.kill()
    wait_until(lambda: has_left_call(caller), "`EINTR`")


def has_left_call(caller: LockProcess) -> bool:
    """The exit of a killed process can block in the `close` of another descriptor."""
    return caller.poll() is not None or not Path(f"/proc/{caller.pid}/cmdline").read_bytes()


@pytest.fixture
def small_cluster(tmp_path):
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        yield cluster


@pytest.fixture
def killed_close(small_cluster, tmp_path):
    """A volume, a process factory, and a context in which the `close` of a killed job runs."""
    cluster, volume = small_cluster, tmp_path / "mount/data"
    with ExitStack() as stack:
        # Only the end of the daemon releases a process from a deadlocked mount.
        processes = stack.enter_context(ExitStack())
        stack.callback(subprocess.run, ["fusermount3", "-uqz", tmp_path / "mount"])
        daemon = stack.enter_context(cluster.start_mount(tmp_path / "mount", "--timeout", 10))
        stack.callback(daemon.kill)

        def start_process() -> LockProcess:
            return processes.enter_context(LockProcess())

        @contextmanager
        def block_killed_close() -> Iterator[None]:
            job = start_process()
            output = job.open_file(volume / "output", os.O_WRONLY | os.O_CREAT)
            assert job.run_call("write", output, b"x") == 1
            with pause_processes(cluster.list_peer_process_ids()[:1]):
                kill_blocked_call(job, "close", output)
                yield

        yield volume, start_process, block_killed_close


def test_killed_unlock_and_later_killed_change_do_not_wait_for_each_other(killed_close):
    volume, start_process, block_killed_close = killed_close
    holder, caller, next_holder = (start_process() for _ in range(3))
    lock, next_lock = (it.open_file(volume / "lock") for it in (holder, next_holder))
    assert holder.run_call("set_lock", lock, "flock", "EX") is None
    with block_killed_close():
        kill_blocked_call(holder, "set_lock", lock, "flock", "UN")
        kill_blocked_call(caller, "mkdir", str(volume / "killed"))
    assert next_holder.run_call("wait_for_lock", next_lock, "flock", "EX") is None
    assert next_holder.run_call("mkdir", str(volume / "later")) is None


def test_killed_removal_of_a_lock_file_does_not_wait_for_itself(killed_close):
    volume, start_process, block_killed_close = killed_close
    holder, remover = start_process(), start_process()
    lock = holder.open_file(volume / "lock")
    assert holder.run_call("set_lock", lock, "flock", "EX") is None
    with block_killed_close():
        kill_blocked_call(remover, "unlink", str(volume / "lock"))
    assert holder.run_call("set_lock", lock, "flock", "UN") is None


def test_truncation_does_not_block_the_writeback_of_a_killed_unlock(killed_close):
    volume, start_process, block_killed_close = killed_close
    holder, mapper, caller = (start_process() for _ in range(3))
    path = volume / "file"
    path.write_bytes(b"old")
    lock, mapped = holder.open_file(path, os.O_RDONLY), mapper.open_file(path)
    assert holder.run_call("set_lock", lock, "flock", "EX") is None
    assert mapper.run_call("store_mapped_byte", mapped, b"n") is None
    with block_killed_close():
        kill_blocked_call(holder, "set_lock", lock, "flock", "UN")
        start_blocked_call(caller, "truncate", str(path), 2)
    # The mount's timeout of 10 s would end the wait too.
    assert caller.has_result(8)
    assert caller.receive_result() is None
    assert path.read_bytes() == b"nl"


@pytest.mark.parametrize("call", ["rename", "unlink", "truncate"])
def test_change_that_is_killed_while_it_waits_has_no_effect(killed_close, call):
    volume, start_process, block_killed_close = killed_close
    contents = {volume / "source": b"source", volume / "destination": b"destination"}
    for path, content in contents.items():
        path.write_bytes(content)
    arguments = {"rename": [str(volume / "destination")], "unlink": [], "truncate": [1]}[call]
    with block_killed_close():
        kill_blocked_call(start_process(), call, str(volume / "source"), *arguments)
    (volume / "later").mkdir()
    assert {path: path.read_bytes() for path in contents} == contents


def test_lock_of_a_holder_that_is_killed_in_fsync_follows_its_data(
    small_cluster, killed_close, tmp_path
):
    volume, start_process, block_killed_close = killed_close
    holder, next_holder = start_process(), start_process()
    (volume / "file").write_bytes(b"old")
    with small_cluster.start_mount(tmp_path / "second"):
        lock, file = holder.open_file(volume / "lock"), holder.open_file(volume / "file")
        assert holder.run_call("set_lock", lock, "flock", "EX") is None
        assert holder.run_call("write", file, b"new") == 3
        next_lock = next_holder.open_file(tmp_path / "second/data/lock")
        next_holder.start_call("wait_for_lock", next_lock, "flock", "EX")
        with block_killed_close():
            kill_blocked_call(holder, "fsync", file)
        assert next_holder.receive_result() is None
        assert small_cluster.run("cat", "/data/file").stdout == b"new"
        assert next_holder.run_call("close", next_lock) is None
