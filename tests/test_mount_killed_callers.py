"""Changes that continue in the daemon after their callers were killed."""

import os
import time
from contextlib import ExitStack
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
