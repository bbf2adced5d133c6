"""Exclusive locks that outlast their volume, or the grant on it."""

import time
from contextlib import ExitStack

import pytest

from lock_helpers import LockProcess, run_local_call
from test_mount_lock_faults import LOCK_LEASE_DURATION_S

USER = "lock-holder"
# Each is the name of a volume, and of a mount that has a lock in it.
VOLUMES = ("deleted", "recreated", "recreated-for-others", "revoked", "revoked-beside-job")


@pytest.fixture(scope="module")
def holders(cluster, tmp_path_factory):
    """Yield the mount point, the holder and its descriptor by volume, after the leases end."""
    root = tmp_path_factory.mktemp("volumes")
    credential = root / "user.pem"
    cluster.run("credential", "create", "--role", "user", "--name", USER, "--output", credential)
    cluster.run("volume", "grant", "data", USER, "--access", "write")
    with ExitStack() as stack:
        holders = {}
        for name in VOLUMES:
            cluster.run("volume", "create", name)
            cluster.run("volume", "retention", name, "0s")
            cluster.run("volume", "grant", name, USER, "--access", "write")
            stack.enter_context(cluster.start_mount(root / name, "--credential", credential))
            process = stack.enter_context(LockProcess())
            lock = process.open_file(root / name / name / "lock")
            assert process.run_call("set_lock", lock, "flock", "EX") is None
            holders[name] = root / name, process, lock
        for name in VOLUMES[:-2]:
            cluster.run("rm", f"/{name}/lock")
            cluster.run("volume", "delete", name)
        for name in "recreated", "recreated-for-others":
            cluster.run("volume", "create", name)
        cluster.run("volume", "grant", "recreated", USER, "--access", "write")
        job = stack.enter_context(LockProcess())
        output_path = root / "revoked-beside-job/data/output-beside-a-lock"
        holders["job"] = output_path, job, job.open_file(output_path)
        assert job.run_call("write", holders["job"][2], b"result") == 6
        for name in VOLUMES[-2:]:
            cluster.run("volume", "grant", name, USER, "--access", "none")
        time.sleep(LOCK_LEASE_DURATION_S)
        yield holders


@pytest.mark.parametrize("volume", VOLUMES[:-2])
def test_lock_in_a_deleted_volume_fails_no_change_in_another(cluster, holders, prefix, volume):
    mount_point, holder, lock = holders[volume]
    (mount_point / "data" / prefix).mkdir()
    with LockProcess() as job:
        output = job.open_file(mount_point / "data" / prefix / "output")
        assert job.run_call("write", output, b"a") == 1
        if volume == "recreated":
            # Another host may have locked the same path.
            assert run_local_call("mkdir", mount_point / volume / "directory") == "EIO"
        assert holder.run_call("set_lock", lock, "flock", "UN") == "EIO"
        assert job.run_call("close", output) is None
    assert cluster.run("cat", f"/data/{prefix}/output").stdout == b"a"
    if volume == "recreated":
        (mount_point / volume / "directory").mkdir()


def test_removed_grant_on_a_locked_volume_refuses_the_holders_change_in_another(holders, prefix):
    mount_point, holder, _ = holders["revoked"]
    assert holder.run_call("mkdir", str(mount_point / "data" / prefix)) == "EIO"


def test_output_that_a_lock_without_a_grant_holds_back_follows_its_release(cluster, holders):
    (path, job, output), (_, holder, lock) = holders["job"], holders["revoked-beside-job"]
    assert job.run_call("close", output) == "EIO"
    assert cluster.run("stat", f"/data/{path.name}", check=False).returncode == 3
    holder.run_call("close", lock)
    assert path.read_bytes() == cluster.run("cat", f"/data/{path.name}").stdout == b"result"


@pytest.mark.xfail(strict=True, reason="nothing tells which processes rely on the expired lock")
def test_removed_grant_on_a_locked_volume_fails_no_change_in_another(holders, prefix):
    assert run_local_call("mkdir", holders["revoked"][0] / "data" / prefix) is None
