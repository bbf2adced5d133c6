"""Freshness and access while a host's cache, a mount and the page cache all have the file."""

import json
import os
import random
import time
from collections.abc import Callable
from functools import partial

from audit.check import ACCESS_BOUND_S, STALENESS_BOUND_S
from audit.clients import get_outcome, open_descriptor
from audit.cluster import wait_until
from audit.hosts import HostCluster
from local_cluster import pause_processes

# Larger than the buffers of a client.
FILE_BYTES = 48 << 20


def put_and_warm(cluster: HostCluster, path: str, credential: str = "admin") -> bytes:
    content = random.randbytes(FILE_BYTES)
    cluster.run_checked("put", "-", path, input=content)
    cluster.run_checked("cache", "warm", path)

    def is_read_from_cache() -> bool:
        result = cluster.run_command("cat", path, "--stats", "--json", credential=credential)
        assert hash(result.stdout) == hash(content), result.stderr
        return {json.loads(line)["source"] for line in result.stderr.splitlines()} == {"cache"}

    assert wait_until(is_read_from_cache, 60), f"{path} is not read from the cache"
    return content


def check_replacement_of_cached_files(cluster: HostCluster) -> None:
    """Another host replaces one file and removes one while the reader's own peer is paused."""
    cluster.client_host = 0
    volume, content = cluster.start_mount("mount") / "data", random.randbytes(FILE_BYTES)
    for name in ("replaced", "removed"):
        expected = put_and_warm(cluster, f"/data/{name}")
        assert all((volume / name).read_bytes() == expected for _ in range(3))
    with (
        open_descriptor(volume / "replaced", os.O_RDONLY) as replaced,
        open_descriptor(volume / "removed", os.O_RDONLY) as removed,
        open_descriptor(os.devnull, os.O_WRONLY) as output,
    ):
        with pause_processes([cluster.peers[0].pid]):
            cluster.client_host = 1
            cluster.run_checked("put", "-", "/data/replaced", input=content)
            cluster.run_checked("rm", "/data/removed")
            changed_at, cluster.client_host = time.monotonic(), 0
            assert cluster.run_checked("cat", "/data/replaced") == content
            time.sleep(max(0, changed_at + STALENESS_BOUND_S - time.monotonic()))
        for descriptor in (replaced, removed):
            assert get_outcome(cluster, partial(os.sendfile, output, descriptor, 0, 1)) == "stale"
            assert get_outcome(cluster, partial(os.pread, descriptor, 1, 0)) == "stale"
    assert cluster.run_checked("cat", "/data/replaced") == content
    assert (volume / "replaced").read_bytes() == content
    assert cluster.run_command("cat", "/data/removed").returncode == 3
    cluster.run_checked("rm", "/data/replaced")
    cache_directory = cluster.get_data_directory(0) / "cache"
    assert wait_until(lambda: not any(cache_directory.iterdir()), 120), "dead blobs stay cached"


def check_access_to_cached_files(cluster: HostCluster) -> None:
    """The reader's own peer is paused while the access ends, and then has every byte."""
    cluster.client_host = 0
    withdrawals: dict[str, Callable[[str], bytes]] = {
        "ungranted": lambda name: cluster.run_checked(
            "volume", "grant", "data", name, "--access=none"
        ),
        "revoked": partial(cluster.run_checked, "credential", "revoke"),
    }
    for name in withdrawals:
        path = cluster.directory / f"{name}.pem"
        cluster.run_checked("credential", "create", "--role=user", "--name", name, "--output", path)
        cluster.run_checked("volume", "grant", "data", name, "--access=read")
        content = put_and_warm(cluster, f"/data/{name}", name)
        stream = cluster.start_process(name, "cat", f"/data/{name}", credential=name, has_pipe=True)
        cluster.daemons[name] = stream
        assert stream.stdout and stream.stdout.read(10) == content[:10]
    with pause_processes([cluster.peers[0].pid]):
        for name, withdraw_access in withdrawals.items():
            withdraw_access(name)
        time.sleep(ACCESS_BOUND_S / 2)
    time.sleep(ACCESS_BOUND_S / 2)
    for name in withdrawals:
        byte_count = len(cluster.daemons[name].communicate()[0])
        print(f"  {name}: {byte_count} more bytes, exit code {cluster.daemons[name].returncode}")
        assert cluster.daemons[name].returncode == 6
        for command in (["cat"], ["cache", "status"], ["cache", "clear"]):
            result = cluster.run_command(*command, f"/data/{name}", credential=name)
            assert (result.returncode, result.stdout) == (6, b""), f"{command}: {result.stderr!r}"


HOST_SCENARIOS = [check_replacement_of_cached_files, check_access_to_cached_files]
