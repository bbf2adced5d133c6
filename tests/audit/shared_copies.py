"""Writes that upload nothing, or not everything, must also have 3 live copies of each chunk."""

import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable

from audit.clients import get_outcome, open_descriptor, send_command, send_s3_request, upload_parts
from audit.cluster import Cluster, get_peer_address

CONTENT_BYTES = 1 << 20
REJOIN_DURATION_S = 5
Request = Callable[[], object]


def prepare_write(cluster: Cluster, kind: str) -> Request:
    """Store one new blob. Return a request that makes `/data/<kind>` use it."""
    content, path, source = random.randbytes(CONTENT_BYTES), f"/data/{kind}", f"/data/{kind}.source"
    mount = cluster.directory / "mount"

    def append_byte() -> None:
        with open_descriptor(f"{mount}{path}", os.O_WRONLY | os.O_APPEND) as descriptor:
            os.write(descriptor, b"x")

    def copy_range() -> None:
        with (
            open_descriptor(f"{mount}{source}", os.O_RDONLY) as reader,
            open_descriptor(f"{mount}{path}", os.O_WRONLY | os.O_CREAT) as writer,
        ):
            os.copy_file_range(reader, writer, CONTENT_BYTES)

    if kind == "multipart":
        return upload_parts(path, [content])
    cluster.run_checked(
        "put", "-", path if kind in ("append", "restore") else source, input=content
    )
    if kind == "restore":
        cluster.run_checked("rm", path)
    requests: dict[str, Request] = {
        "append": append_byte,
        "copy_file_range": copy_range,
        "cp": lambda: send_command(cluster, "cp", source, path),
        "copy_object": lambda: send_s3_request(path, "-XPUT", f"-Hx-amz-copy-source: {source}"),
        "restore": lambda: send_command(cluster, "restore", path),
    }
    return requests[kind]


def count_copies_at_acknowledgement(cluster: Cluster, kind: str) -> int | None:
    """Write while all but 2 holders are paused. Return None if the write is not acknowledged."""
    old_chunks = set(cluster.list_stored_chunks(cluster.peers))
    request = prepare_write(cluster, kind)
    holders = [i for i in cluster.peers if set(cluster.list_stored_chunks([i])) - old_chunks]
    voters = {voter["address"] for voter in cluster.query_records("volume", "voters", "data")}
    paused = sorted(holders, key=lambda index: get_peer_address(index) in voters)[:-2]
    for index in paused:
        cluster.peers[index].send_signal(signal.SIGSTOP)
    outcome = get_outcome(cluster, request)
    copies = Counter(cluster.list_stored_chunks(set(cluster.peers) - set(paused)))
    for index in paused:
        cluster.peers[index].send_signal(signal.SIGCONT)
    time.sleep(REJOIN_DURATION_S)
    if outcome != "ok":
        return None
    (entry,) = cluster.query_records("stat", f"/data/{kind}")
    return min(copies[f"{blob}/0"] for blob in entry["blobs"])


def check_sharing_without_copies(cluster: Cluster) -> None:
    cluster.run_checked("volume", "retention", "data", "1h")
    cluster.start_s3()
    cluster.start_mount("mount")
    kinds = ["append", "copy_file_range", "cp", "copy_object", "multipart", "restore"]
    counts = {kind: count_copies_at_acknowledgement(cluster, kind) for kind in kinds}
    print(f"  live copies at the acknowledgement: {counts}")
    assert all(count is None or count >= 3 for count in counts.values())
