"""A request that waits in the socket of a paused voter while its client sends later ones."""

import os
import stat

from audit.cluster import Cluster, get_peer_address, wait_until
from audit.faults import VOTER_COUNT
from local_cluster import pause_processes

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
