"""Fixed sequences for the promises that the random history does not reach."""

import mmap
import os
import random
import re
import signal
import subprocess
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from audit.check import ACCESS_BOUND_S, STALENESS_BOUND_S
from audit.clients import (
    RANGES,
    RequestError,
    get_outcome,
    open_descriptor,
    read_range,
    send_command,
    send_s3_request,
    upload_parts,
)
from audit.cluster import Cluster, start_cluster, wait_until
from audit.delayed_requests import (
    check_delayed_close_of_a_killed_holder,
    check_order_of_a_delayed_request,
)
from audit.hosts import start_hosts
from audit.record import wait_for_reclaim
from audit.ring_faults import check_departures_during_repair, check_split_ring
from audit.shared_copies import check_sharing_without_copies
from audit.upload_faults import (
    check_isolated_followers,
    check_loss_of_holders_before_commit,
    check_return_of_absent_peers,
)
from audit.warm_caches import HOST_SCENARIOS
from write_cluster_archive import build_content

MIB = 1 << 20
FORMAT_2_ARCHIVE = Path(__file__).parents[2] / "crates/heronfs/tests/fixtures/format-2.tar.gz"
COPY_SOURCE = """
import os, sys
source, copy = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT)
assert os.copy_file_range(source, copy, 1 << 30) == os.fstat(source).st_size
print(flush=True)
sys.stdin.read()
os.close(copy)
"""


def start_copy(source: Path, destination: Path) -> Callable[[], bool]:
    """Return a function that closes the copy, and returns whether that succeeds.

    The copy has its own process, because each child of this one would commit it at its `exec`.
    """
    command, pipe = [sys.executable, "-c", COPY_SOURCE, source, destination], subprocess.PIPE
    process = subprocess.Popen(list(map(str, command)), stdin=pipe, stdout=pipe, stderr=pipe)
    assert process.stdout and process.stdout.readline(), process.communicate()

    def close_copy() -> bool:
        process.communicate()
        return process.returncode == 0

    return close_copy


def check_grant_removal(cluster: Cluster) -> None:
    """Two peers miss the removal. Each open reader and writer of the user must be refused."""
    content, credential = random.randbytes(32 * MIB), cluster.directory / "user.pem"
    cluster.run_checked("put", "-", "/data/file", input=content)
    cluster.run_checked("credential", "create", "--role=user", "--name=u", "--output", credential)
    cluster.run_checked("volume", "grant", "data", "u", "--access=write")
    cluster.start_s3("user")
    volume = cluster.start_mount("mount", "user") / "data"
    stream = cluster.start_process("cat", "cat", "/data/file", credential="user", has_pipe=True)
    cluster.daemons["cat"] = stream
    reader, editor = os.open(volume / "file", os.O_RDONLY), os.open(volume / "file", os.O_RDWR)
    assert os.pread(reader, 10, 0) == os.pread(editor, 10, 0) == content[:10]
    close_copy = start_copy(volume / "file", volume / "copy")
    assert stream.stdout and stream.stdout.read(10) == content[:10]
    cluster.stop_peer(0)
    cluster.peers[1].send_signal(signal.SIGSTOP)
    cluster.run_checked("volume", "grant", "data", "u", "--access=none")
    removed_at = time.monotonic()
    cluster.start_peer(0)
    cluster.peers[1].send_signal(signal.SIGCONT)
    requests: dict[str, Callable[[], object]] = {
        "cached pread": lambda: os.pread(reader, 10, 0),
        "cached pread of a writer": lambda: os.pread(editor, 10, 0),
        "open": lambda: read_range(cluster, "mount", "/data/file", 0, 10),
        "listdir": lambda: os.listdir(volume),
        "GetObject": lambda: read_range(cluster, "s3", "/data/file", 0, 10),
    }
    for name, request in requests.items():
        while (outcome := get_outcome(cluster, request)) == "ok":
            assert time.monotonic() < removed_at + ACCESS_BOUND_S, f"{name} is not refused"
            time.sleep(0.2)
        print(f"  {name}: {outcome} by {time.monotonic() - removed_at:.1f} s")
    assert not close_copy()
    time.sleep(max(0, removed_at + ACCESS_BOUND_S - time.monotonic()))
    byte_count = len(stream.stdout.read())
    print(f"  cat: {byte_count} more bytes, exit code {stream.wait()}")
    assert stream.returncode == 6 and cluster.run_command("stat", "/data/copy").returncode == 3
    cluster.run_checked("volume", "grant", "data", "u", "--access=read")
    assert read_range(cluster, "mount", "/data/file", *RANGES[0]) == content


def check_quota(cluster: Cluster) -> None:
    """Concurrent writers exceed the quota together while two peers die."""
    quota_bytes, content = 10 * MIB, random.randbytes(3 * MIB)
    cluster.run_checked("volume", "quota", "data", quota_bytes)
    cluster.start_s3()
    volume = cluster.start_mount("mount") / "data"
    cluster.run_checked("put", "-", "/data/base", input=content)
    writers: list[Callable[[str], object]] = [
        lambda name: send_command(cluster, "put", "-", f"/data/{name}", input=content),
        lambda name: send_s3_request(
            f"/data/{name}", "-XPUT", "--data-binary", "@-", input=content
        ),
        lambda name: (volume / name).write_bytes(content),
    ]
    with ThreadPoolExecutor(9) as pool:
        requests = [partial(writers[index % 3], str(index)) for index in range(9)]
        results = pool.map(partial(get_outcome, cluster), requests)
        cluster.stop_peer(0)
        cluster.stop_peer(1)
        outcomes = list(results)
    print(f"  {outcomes}")
    assert set(outcomes) <= {"ok", "denied"}
    assert (1 + outcomes.count("ok")) * len(content) <= quota_bytes
    for index, outcome in enumerate(outcomes):
        result = cluster.run_command("cat", f"/data/{index}")
        assert (result.returncode, result.stdout) == ((0, content) if outcome == "ok" else (3, b""))
        cluster.run_command("rm", f"/data/{index}")

    def append_content() -> None:
        with open_descriptor(volume / "base", os.O_WRONLY | os.O_APPEND) as descriptor:
            os.write(descriptor, content)

    outcomes = [get_outcome(cluster, append_content) for _ in range(3)]
    print(f"  appends: {outcomes}, {cluster.query_records('volume', 'list')}")
    assert outcomes == ["ok", "ok", "denied"]
    assert cluster.run_checked("cat", "/data/base") == content * 3


def check_copy_of_reclaimed_source(cluster: Cluster) -> None:
    """A close must not commit a reference to a blob that was reclaimed after the copy."""
    content, volume = random.randbytes(4 * MIB), cluster.start_mount("mount") / "data"
    cluster.run_checked("put", "-", "/data/source", input=content)
    close_copy = start_copy(volume / "source", volume / "copy")
    cluster.run_checked("rm", "/data/source")
    wait_for_reclaim(cluster)
    is_acknowledged = close_copy()
    result = cluster.run_command("cat", "/data/copy")
    print(f"  {is_acknowledged=}")
    assert (result.returncode, result.stdout) == ((0, content) if is_acknowledged else (3, b""))


def check_cached_attributes(cluster: Cluster) -> None:
    """Each call follows another mount's write within the lifetime of the cached attributes."""
    local, remote = (cluster.start_mount(name) / "data/file" for name in ("local", "remote"))
    remote.write_bytes(b"")
    for index in range(1, 200):
        old_size, content = local.stat().st_size, random.randbytes(index * 7 % 23 + 1)
        remote.write_bytes(content)
        with local.open("rb", buffering=0) as file:
            assert os.fstat(file.fileno()).st_size == file.seek(0, os.SEEK_END) == len(content)
        assert local.read_bytes() == content, f"{old_size=}"
        remote.write_bytes(content * 2)
        with local.open("ab", buffering=0) as file:
            file.write(b"tail")
        assert remote.read_bytes() == content * 2 + b"tail"


def check_truncation_after_listing(cluster: Cluster) -> None:
    """An acknowledged `truncate` must take effect, even if the lookup came from a listing."""
    local, remote = (cluster.start_mount(name) / "data/file" for name in ("local", "remote"))
    for _ in range(20):
        remote.write_bytes(b"")
        with os.scandir(local.parent) as entries:
            next(entries)
            remote.write_bytes(b"content")
            outcome = get_outcome(cluster, partial(os.truncate, local, 0))
        assert remote.read_bytes() == (b"" if outcome == "ok" else b"content"), outcome


def check_local_replacement(cluster: Cluster) -> None:
    """Descriptors follow a rewrite by their own mount, and outlast its unlink and a lease."""
    path = cluster.start_mount("mount") / "data/file"
    changes: dict[bytes, Callable[[], object]] = {
        b"new": partial(path.write_text, "new"),
        b"old": path.unlink,
    }
    for expected, change in changes.items():
        path.write_text("old")
        with (
            open_descriptor(path, os.O_RDONLY) as reader,
            open_descriptor(path, os.O_RDWR) as writer,
        ):
            assert os.pread(reader, 3, 0) == os.pread(writer, 3, 0) == b"old"
            change()
            for delay_s in (0, STALENESS_BOUND_S):
                time.sleep(delay_s)
                assert os.pread(reader, 3, 0) == os.pread(writer, 3, 0) == expected


def check_copy_of_replaced_source(cluster: Cluster) -> None:
    """A source that is replaced during a copy always exists, so it is never "not found"."""
    cluster.start_s3()
    replace_source = partial(cluster.run_checked, "put", "-", "/data/source", input=b"content")
    requests: dict[str, Callable[[], object]] = {
        "cp": lambda: send_command(cluster, "cp", "/data/source", "/data/copy"),
        "s3": lambda: send_s3_request("/data/copy", "-XPUT", "-Hx-amz-copy-source: /data/source"),
    }
    replace_source()
    outcomes: Counter[tuple[str, str]] = Counter()
    with ThreadPoolExecutor(1) as pool:
        replacements = [pool.submit(replace_source) for _ in range(400)]
        while not replacements[-1].done():
            outcomes.update((name, get_outcome(cluster, call)) for name, call in requests.items())
    print(f"  {dict(outcomes)}")
    assert all(outcome != "absent" for _, outcome in outcomes)


def check_retained_edits(cluster: Cluster) -> None:
    """Edit a multipart object, also through a mapping. Then restore a version and drop the rest."""
    cluster.run_checked("volume", "retention", "data", "1h")
    cluster.run_checked("volume", "create", "other")
    cluster.start_s3()
    path = cluster.start_mount("mount") / "data/file"
    parts = [random.randbytes(length) for length in (3 * MIB + 1, 70_001, 2 * MIB - 1)]
    assert wait_until(lambda: get_outcome(cluster, partial(send_s3_request, "/data")) == "ok", 10)
    upload_parts("/data/file", parts)()
    content, versions, etags = bytearray(b"".join(parts)), {}, set()
    for index in range(24):
        offset, patch = random.randrange(len(content) - 9000), random.randbytes(9000)
        with path.open("r+b", buffering=0) as file:
            if index % 3 == 0:
                del content[file.truncate(len(content) - 30_001) :]
            elif index % 3 == 1:
                os.pwrite(file.fileno(), patch, offset)
            else:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[offset : offset + len(patch)] = patch
                    mapping.flush()
        if index % 3:
            content[offset : offset + len(patch)] = patch
        versions[cluster.query_records("stat", "/data/file")[0]["version"]] = bytes(content)
        etags.add(re.findall(rb"(?i)etag: (.*)", send_s3_request("/data/file", "-I"))[0])
    assert len(etags) == len(versions) == 24
    for version, expected in versions.items():
        assert cluster.run_checked("cat", "/data/file", "--version", version) == expected
    version, expected = list(versions.items())[7]
    cluster.run_checked("restore", "/data/file", "--version", version)
    cluster.run_checked("cp", "/data/file", "/other/file")
    assert cluster.run_checked("cat", "/other/file") == expected
    cluster.run_checked("rm", "/other/file")
    for volume in ("data", "other"):
        cluster.run_checked("volume", "retention", volume, "0s")
    wait_for_reclaim(cluster)
    cluster.run_checked("get", "/data/file", cluster.directory / "download")
    assert (cluster.directory / "download").read_bytes() == expected


def check_upgrade(cluster: Cluster) -> None:
    """Kill the peers during their migration, then edit a migrated file and reclaim the rest."""
    for delay_s in (0.01, 0.02, 0.04, 0.08, 0.16):
        for index in range(cluster.peer_count):
            cluster.stop_peer(index)
            cluster.start_peer(index)
        time.sleep(delay_s)
    content = build_content("third", 90_000)
    assert cluster.run_checked("cat", "/data/directory/file", "--timeout=120s") == content
    assert len(cluster.query_records("versions", "/data/directory/file")) == 3
    volume = cluster.start_mount("mount") / "data"
    subprocess.run(["cp", volume / "directory/file", volume / "copy"], check=True)
    cluster.run_checked("cp", "/data/directory/file", "/data/second-copy")
    with (volume / "directory/file").open("ab") as file:
        file.write(b"tail")
    assert cluster.run_checked("cat", "/data/directory/file") == content + b"tail"
    cluster.start_s3()
    (upload_id,) = re.findall(r"<UploadId>(.+?)<", send_s3_request("/data?uploads=").decode())
    send_s3_request(f"/data/incomplete?uploadId={upload_id}", "-XDELETE")
    for volume_name in ("data", "private"):
        cluster.run_checked("volume", "retention", volume_name, "0s")
    cluster.run_checked("rm", "/private/file")
    cluster.run_checked("rm", "-r", "/data/moved")
    cluster.run_checked("rm", "-r", "/data/directory")
    cluster.run_checked("rm", "/data/copy")
    wait_for_reclaim(cluster)
    assert cluster.run_checked("cat", "/data/second-copy") == content
    cluster.run_checked("rm", "/data/second-copy")
    wait_for_reclaim(cluster)


SCENARIOS: list[Callable[..., None]] = [
    *HOST_SCENARIOS,
    check_truncation_after_listing,
    check_cached_attributes,
    check_quota,
    check_copy_of_reclaimed_source,
    check_retained_edits,
    check_local_replacement,
    check_sharing_without_copies,
    check_copy_of_replaced_source,
    check_upgrade,
    check_grant_removal,
    check_loss_of_holders_before_commit,
    check_isolated_followers,
    check_return_of_absent_peers,
    check_departures_during_repair,
    check_split_ring,
    check_order_of_a_delayed_request,
    check_delayed_close_of_a_killed_holder,
]


def run_scenarios(program: Path, root: Path, peer_count: int, name_filter: str) -> int:
    """Return the number of failures. Each scenario has its own cluster."""
    failure_count = 0
    for scenario in SCENARIOS:
        if name_filter not in scenario.__name__:
            continue
        directory, is_upgrade = root / scenario.__name__, scenario is check_upgrade
        directory.mkdir(parents=True)
        if is_upgrade:
            subprocess.run(["tar", "-xzf", FORMAT_2_ARCHIVE, "-C", directory], check=True)
        start_peers = start_hosts if scenario in HOST_SCENARIOS else start_cluster
        with start_peers(
            program, directory, *((5, 4 << 20) if is_upgrade else (peer_count, 64 << 10))
        ) as cluster:
            try:
                if not is_upgrade:
                    cluster.run_checked("volume", "retention", "data", "0s")
                scenario(cluster)
                print(f"{scenario.__name__}: passed", flush=True)
            except (AssertionError, OSError, RequestError):
                failure_count += 1
                print(f"{scenario.__name__}: FAILED\n{traceback.format_exc()}", flush=True)
    return failure_count
