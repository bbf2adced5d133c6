"""The release of a lock under which the stores into a mapping were lost."""

import fcntl
import os
import subprocess
from contextlib import ExitStack

import pytest

from lock_helpers import run_local_call
from mount_helpers import map_without_descriptor


@pytest.fixture
def failed_mapping_path(cluster, prefix, tmp_path, request):
    """Yield a lock and the path of a file whose mapped stores under it exceed the quota."""
    cluster.run("volume", "create", prefix)
    for name in "file", "file-journal", "lock":
        cluster.run("put", "-", f"/{prefix}/{name}", input=bytes(2000))
    cluster.run("volume", "quota", prefix, 1000)
    path = tmp_path / "mount" / prefix / "file"
    with ExitStack() as stack:
        stack.enter_context(cluster.start_mount(tmp_path / "mount"))
        lock = stack.enter_context(open(path.with_name(request.param)))
        fcntl.flock(lock, fcntl.LOCK_EX)
        descriptor = os.open(path, os.O_RDWR)
        stack.callback(run_local_call, "close", descriptor)
        stack.enter_context(map_without_descriptor(descriptor, 1))[0] = b"S"
        yield lock, path


def try_unlock(lock):
    return run_local_call("set_lock", lock.fileno(), "flock", "UN")


@pytest.mark.parametrize("failed_mapping_path", ["file"], indirect=True)
def test_unlock_reports_lost_stores_after_the_removal_of_a_journal(failed_mapping_path):
    lock, path = failed_mapping_path
    for _ in range(3):
        run_local_call("unlink", path.with_name("file-journal"))
    assert try_unlock(lock) == "EDQUOT"


@pytest.mark.parametrize("failed_mapping_path", ["lock"], indirect=True)
def test_write_after_lost_stores_does_not_follow_the_unlock(cluster, prefix, failed_mapping_path):
    lock, path = failed_mapping_path
    # The child closes its copy of the descriptor, and ignores the failed commit.
    subprocess.run(["true"], check=True)
    cluster.run("volume", "quota", prefix, "1GiB")
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"new")
    assert try_unlock(lock) == "EDQUOT"
    expected = cluster.run("cat", f"/{prefix}/file").stdout
    run_local_call("close", descriptor)
    assert cluster.run("cat", f"/{prefix}/file").stdout[:3] == expected[:3]


@pytest.mark.parametrize("failed_mapping_path", ["lock"], indirect=True)
def test_unlock_reports_lost_stores_after_the_release_of_another_lock(failed_mapping_path):
    lock, path = failed_mapping_path
    subprocess.run(["true"], check=True)
    for name in "file-journal", "file":
        with open(path.with_name(name)) as other_lock:
            fcntl.flock(other_lock, fcntl.LOCK_EX)
            assert try_unlock(other_lock) is None
    assert try_unlock(lock) == "EDQUOT"
