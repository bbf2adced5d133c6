"""The outage of one volume's index fails no change in another volume."""

import json
import subprocess

from local_cluster import pause_processes, start_cluster, wait_until
from lock_helpers import run_local_call
from mount_helpers import MIB
from test_mount_failed_drafts import start_mapping_job

PEER_COUNT = 24


def list_voter_process_ids(cluster, volume):
    lines = cluster.run("volume", "voters", "--json", volume).stdout.splitlines()
    hosts = [json.loads(line)["address"].partition(":")[0] for line in lines]
    indexes = [int(host.rpartition(".")[2]) - 1 for host in hosts]
    return {int((cluster.directory / f"peers/{index}/pid").read_text()) for index in indexes}


def test_mapping_in_an_unavailable_volume_fails_no_change_in_another(tmp_path):
    root, volumes = tmp_path / "mount", [f"volume-{index}" for index in range(8)]
    (tmp_path / "cluster").mkdir()
    with start_cluster(tmp_path / "cluster", peer_count=PEER_COUNT) as cluster:
        # In a complete ring, the voters of a new volume stay where they are.
        wait_until(
            lambda: cluster.run("peers", "--json").stdout.count(b'"online"') == PEER_COUNT, "a ring"
        )
        for volume in volumes:
            cluster.run("volume", "create", volume)
        voters = {volume: list_voter_process_ids(cluster, volume) for volume in volumes}
        pairs = [(first, second) for first in volumes for second in volumes]
        unavailable, healthy = max(pairs, key=lambda it: len(voters[it[0]] - voters[it[1]]))
        paused_ids = voters[unavailable] - voters[healthy]
        assert len(paused_ids) > len(voters[unavailable]) // 2
        cluster.run("put", "-", f"/{unavailable}/output", input=bytes(MIB))
        try:
            with cluster.start_mount(root, "--timeout", "3s"):
                (root / healthy / "before").mkdir()
                job = start_mapping_job(root / unavailable / "output", "worker")
                with job, pause_processes(list(paused_ids)):
                    result = run_local_call("mkdir", root / healthy / "during")
        finally:
            subprocess.run(["fusermount3", "-quz", root], check=False)
    assert result is None
