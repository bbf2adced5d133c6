"""Changes that are delayed, by a paused voter or a slow uplink, while later ones are made."""

import os
import stat
import time

from audit.cluster import Cluster, get_peer_address, wait_until
from audit.faults import VOTER_COUNT
from audit.lock_history import create_host
from local_cluster import pause_processes
from lock_helpers import LockProcess
from mount_helpers import wait_for_request

# The resumed voter forwards a request as soon as it knows the leader.
FORWARDING_TIMEOUT_S = 3


def is_accepted(descriptor: int, mode: int) -> bool:
    try:
        os.fchmod(descriptor, mode)
    except OSError:
        return False
    return True


def check_order_of_a_delayed_request(cluster: Cluster) -> None:
    """The other voters lose their copies of the request, because they are killed."""
    path = cluster.start_mount("mount", options=("--timeout", "8s")) / "data/file"
    path.touch()

    def list_followers() -> list[int]:
        voters = cluster.query_records("volume", "voters", "data")
        addresses = [voter["address"] for voter in voters if voter["state"] == "follower"]
        return [index for index in cluster.peers if get_peer_address(index) in addresses]

    def get_mode() -> int:
        return stat.S_IMODE(path.stat().st_mode)

    assert wait_until(lambda: len(list_followers()) == VOTER_COUNT - 1, 60), "too few voters"
    paused_index = list_followers()[0]
    other_indexes = [index for index in cluster.peers if index != paused_index]
    descriptor = os.open(path, os.O_RDONLY)
    # After a recent reply, a client sends its next mutation without a probe.
    for _ in range(20):
        os.fchmod(descriptor, 0o600)
    with pause_processes([cluster.peers[paused_index].pid]):
        for index in other_indexes:
            cluster.stop_peer(index)
        assert not is_accepted(descriptor, 0o400)
        for index in other_indexes:
            cluster.start_peer(index)
        assert wait_until(lambda: is_accepted(descriptor, 0o644), 120), "the index is unavailable"
    assert wait_until(lambda: paused_index in list_followers(), 60), "the voter has not returned"
    assert not wait_until(lambda: get_mode() != 0o644, FORWARDING_TIMEOUT_S), oct(get_mode())


def check_delayed_close_of_a_killed_holder(cluster: Cluster) -> None:
    """The holder has written its file before the grant, and is killed in its `close`."""
    host, content = create_host(cluster, 0), os.urandom(3 << 20)
    slow_volume, volume = host.start_mount("slow") / "data", cluster.start_mount("fast") / "data"
    host.limit_uplink()
    with LockProcess() as holder, LockProcess() as waiter:
        data, lock = (holder.open_file(slow_volume / name) for name in ("data", "lock"))
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        assert holder.run_call("set_lock", lock, "flock", "UN") is None
        descriptor = waiter.open_file(volume / "lock")
        # A file with a hole is not uploaded before its commit.
        assert holder.run_call("pwrite", data, content, 1) == len(content)
        assert holder.run_call("wait_for_lock", lock, "flock", "EX") is None
        holder.start_call("close", data)
        wait_for_request(holder)
        time.sleep(0.2)
        holder.kill()
        assert waiter.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        assert (volume / "data").read_bytes() == b"\0" + content
