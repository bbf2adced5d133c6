"""Clients whose requests share one queue."""

import asyncio
import os
import socket
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import boto3

from local_cluster import ACCESS_KEY, SECRET_KEY, Cluster, start_cluster

PACKET_BYTES = 16 << 10
PART_COUNT = 400
# It exceeds a capability with one range of blobs for each of 3 holders.
MAX_SENT_BYTES_PER_PART = 6 << 10


class Uplink:
    """A proxy that sends `bytes_per_s` in order of arrival, from a queue of `queue_duration_s`."""

    def __init__(self, bytes_per_s, queue_duration_s):
        self.bytes_per_s, self.queue_duration_s = bytes_per_s, queue_duration_s
        self.idle_time, self.sent_bytes = 0.0, 0

    async def enqueue_requests(self, reader, queue):
        try:
            while data := await reader.read(PACKET_BYTES):
                now = time.monotonic()
                self.idle_time = max(self.idle_time, now) + len(data) / self.bytes_per_s
                self.sent_bytes += len(data)
                queue.put_nowait((self.idle_time, data))
                # Like TCP, a sender of bulk data slows down only once the queue is full.
                await asyncio.sleep(self.idle_time - self.queue_duration_s - now)
        finally:
            queue.put_nowait(None)

    async def send_requests(self, queue, writer):
        while item := await queue.get():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    async def forward_replies(self, reader, writer):
        while data := await reader.read(PACKET_BYTES):
            writer.write(data)
        writer.close()

    async def serve_connection(self, client_reader, client_writer):
        with suppress(asyncio.CancelledError):
            target = await client_reader.readexactly(6)
            address = socket.inet_ntoa(target[2:]), int.from_bytes(target[:2], "big")
            peer_reader, peer_writer = await asyncio.open_connection(*address)
            queue = asyncio.Queue()
            await asyncio.gather(
                self.enqueue_requests(client_reader, queue),
                self.send_requests(queue, peer_writer),
                self.forward_replies(peer_reader, client_writer),
                return_exceptions=True,
            )

    async def serve_connections(self, listener, stop_event):
        await asyncio.start_server(self.serve_connection, sock=listener)
        await asyncio.to_thread(stop_event.wait)
        listener.close()


@contextmanager
def connect_through(uplink, cluster):
    """Yield a `Cluster` whose commands reach the peers of `cluster` through `uplink`."""
    library = cluster.directory / "redirect_connections.so"
    library_source = Path(__file__).with_name("redirect_connections.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, library_source], check=True)
    listener, stop_event = socket.create_server(("127.0.0.1", 0)), threading.Event()
    variables = {"LD_PRELOAD": str(library), "PROXY_PORT": str(listener.getsockname()[1])}
    server = uplink.serve_connections(listener, stop_event)
    thread = threading.Thread(target=asyncio.run, args=(server,))
    thread.start()
    try:
        yield Cluster(cluster.directory, cluster.environment | variables)
    finally:
        stop_event.set()
        thread.join()


def upload_interleaved_objects(url, keys):
    """Upload the parts of `keys` in turn, so that no object has consecutive blob IDs."""
    credentials = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
    s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1", **credentials)
    uploads = [{"Bucket": "data", "Key": key} for key in keys]
    for upload in uploads:
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = {key: [] for key in keys}
    for number in range(1, PART_COUNT + 1):
        for upload in uploads:
            etag = s3.upload_part(**upload, PartNumber=number, Body=b"x")["ETag"]
            parts[upload["Key"]].append({"PartNumber": number, "ETag": etag})
    for upload in uploads:
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[upload["Key"]]})


def test_tree_is_stored_through_a_queue_that_its_uploads_fill(tmp_path):
    (tmp_path / "source").mkdir()
    for index in range(32):
        (tmp_path / f"source/{index}").write_bytes(os.urandom(1_100_000))
    uplink = Uplink(bytes_per_s=1_000_000, queue_duration_s=3)
    with (
        start_cluster(tmp_path / "cluster", 3) as cluster,
        connect_through(uplink, cluster) as client,
    ):
        arguments = ("--timeout", "12s", "-r", tmp_path / "source", "/data/tree")
        client.run("put", *arguments)
    assert uplink.sent_bytes > 0, "the client has bypassed the proxy"


def test_requests_for_scattered_parts_grow_linearly(tmp_path):
    credential = tmp_path / "reader.pem"
    uplink = Uplink(bytes_per_s=1e12, queue_duration_s=1)
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        with cluster.start_s3() as url:
            upload_interleaved_objects(url, ["first", "second"])
        cluster.run(
            "credential", "create", "--role", "user", "--name", "reader", "--output", credential
        )
        cluster.run("volume", "grant", "data", "reader", "--access", "read")
        with connect_through(uplink, cluster) as client:
            result = client.run("cat", "--credential", credential, "/data/first")
    assert result.stdout == b"x" * PART_COUNT
    assert 0 < uplink.sent_bytes <= PART_COUNT * MAX_SENT_BYTES_PER_PART
