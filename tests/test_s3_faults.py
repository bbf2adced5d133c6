"""An endpoint whose cluster has lost its quorum or its chunks."""

import io
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import boto3
import pytest
from botocore.config import Config

from local_cluster import (
    ACCESS_KEY,
    SECRET_KEY,
    TIMEOUT_S,
    pause_processes,
    start_cluster,
    wait_until,
)
from s3_helpers import BUCKET, expect_error, send_request, sign_headers
from test_s3_mapping import upload_parts
from test_s3_upgrade import start_cluster_with_s3


def test_writes_just_after_the_loss_of_two_of_three_peers_are_refused(tmp_path):
    with (
        start_cluster(tmp_path, peer_count=3) as cluster,
        cluster.start_s3("--timeout", "2s") as endpoint,
    ):

        def get_status(method: str, key: str) -> int:
            url = f"{endpoint}/{BUCKET}/{key}"
            headers = sign_headers(method, url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
            return send_request(method, url, headers)[0]

        cluster.run("put", "-", f"/{BUCKET}/object", input=b"content")
        assert get_status("HEAD", "object") == 200
        methods, keys = ["DELETE", "PUT", "POST"], ["object", "directory/", "large?uploads="]
        with pause_processes(cluster.list_peer_process_ids()[:2]), ThreadPoolExecutor() as pool:
            assert list(pool.map(get_status, methods, keys)) == [503, 503, 503]
        assert cluster.run("ls", f"/{BUCKET}").stdout == b"object\n"


def test_uploads_without_a_quorum_do_not_wait_for_each_other(tmp_path):
    timeout_s, upload_count, body = 3, 64, bytes(8 << 20)
    with (
        start_cluster(tmp_path, peer_count=3) as cluster,
        cluster.start_s3("--timeout", f"{timeout_s}s") as endpoint,
    ):

        def put_object(index: int) -> int:
            url = f"{endpoint}/{BUCKET}/{index}"
            headers = sign_headers("PUT", url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
            return send_request("PUT", url, headers, body)[0]

        assert put_object(0) == 200
        with (
            pause_processes(cluster.list_peer_process_ids()[:2]),
            ThreadPoolExecutor(upload_count) as pool,
        ):
            start_s = time.monotonic()
            assert set(pool.map(put_object, range(upload_count))) == {503}
            # The window has 16 chunks, so uploads that took it in turn would need 4 timeouts.
            assert time.monotonic() - start_s < 3.5 * timeout_s


def test_botocore_gets_interim_responses_while_its_upload_waits(tmp_path):
    with start_cluster(tmp_path, peer_count=3) as cluster, cluster.start_s3() as endpoint:
        url = f"{endpoint}/{BUCKET}/object"
        headers = sign_headers("PUT", url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        connection = HTTPConnection(urlsplit(endpoint).netloc, timeout=15)
        with pause_processes(cluster.list_peer_process_ids()):
            headers = {**headers, "User-Agent": "aiobotocore/2"}
            connection.request("PUT", f"/{BUCKET}/object", b"content", headers)
            assert connection.sock.recv(100, socket.MSG_PEEK).startswith(b"HTTP/1.1 100 ")
        assert connection.getresponse().status == 200
        assert cluster.run("cat", f"/{BUCKET}/object").stdout == b"content"


def test_backup_restores_a_volume_whose_copies_are_all_lost(tmp_path):
    backup, content = tmp_path / "backup", os.urandom(9 << 20)
    with start_cluster_with_s3(tmp_path) as (cluster, s3):
        s3.upload_fileobj(io.BytesIO(content), BUCKET, "multipart", {"ContentType": "text/csv"})
        s3.put_object(Bucket=BUCKET, Key="small", Body=content[:100], ContentType="text/csv")
        etags = {
            key: s3.head_object(Bucket=BUCKET, Key=key)["ETag"] for key in ["multipart", "small"]
        }
        cluster.run("get", "-r", "/data", backup)
        for path in tmp_path.glob("peers/*/data/chunks/*"):
            path.unlink()
        wait_until(lambda: cluster.run("fsck", check=False).returncode == 4, "fsck sees the loss")

        cluster.run("put", "-r", backup, "/data")
        cluster.run("fsck")
        for key, expected in [("multipart", content), ("small", content[:100])]:
            response = s3.get_object(Bucket=BUCKET, Key=key)
            assert (response["Body"].read(), response["ContentType"]) == (expected, "text/csv")
            assert response["ETag"] == etags[key]
        response = s3.get_object(Bucket=BUCKET, Key="multipart", PartNumber=2)
        assert (response["PartsCount"], response["Body"].read()) == (2, content[8 << 20 :])


def test_repeated_completion_is_not_acknowledged_without_copies(tmp_path):
    with start_cluster(tmp_path, peer_count=3) as cluster, cluster.start_s3() as url:
        keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
        config = Config(region_name="us-east-1", retries={"total_max_attempts": 1})
        s3 = boto3.client("s3", endpoint_url=url, config=config, **keys)
        completion = upload_parts(s3, "object", [b"content"])
        s3.complete_multipart_upload(**completion)
        for path in tmp_path.glob("peers/*/data/chunks/*"):
            path.unlink()
        wait_until(lambda: cluster.run("fsck", check=False).returncode == 4, "fsck sees the loss")
        with expect_error("InternalError"):
            s3.complete_multipart_upload(**completion)


def test_head_of_an_edited_object_needs_no_chunk(tmp_path):
    with start_cluster_with_s3(tmp_path) as (cluster, s3), cluster.start_mount(tmp_path / "mount"):
        s3.put_object(Bucket=BUCKET, Key="log", Body=b"first", ContentEncoding="gzip")
        with open(tmp_path / "mount" / BUCKET / "log", "ab") as file:
            file.write(b"second")
        for path in tmp_path.glob("peers/*/data/chunks/*"):
            path.unlink()
        assert s3.head_object(Bucket=BUCKET, Key="log")["ContentLength"] == 11


def find_socket_inode(local_port, remote_port):
    """It is 0 once its process has closed it."""
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        if (fields[1][-4:], fields[2][-4:]) == (f"{local_port:04X}", f"{remote_port:04X}"):
            return int(fields[9])
    return None


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="bytes in the socket's buffer count as sent"
)
def test_endpoint_keeps_the_socket_of_an_unread_response(s3, s3_endpoint, prefix):
    """The kernel drops the unsent bytes of a closed socket after about 5 minutes."""
    s3.put_object(Bucket=BUCKET, Key=prefix, Body=bytes(32 << 10))
    url = f"{s3_endpoint}/{BUCKET}/{prefix}"
    headers = sign_headers("GET", url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
    parts = urlsplit(url)
    headers |= {"Host": parts.netloc, "Connection": "close"}
    lines = [f"GET {parts.path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items())]
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        # The endpoint queues almost nothing for a client with its own address.
        connection.bind(("127.0.0.2", 0))
        connection.connect((parts.hostname, parts.port))
        connection.sendall("\r\n".join([*lines, "", ""]).encode())
        assert connection.recv(12) == b"HTTP/1.1 200"
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            if find_socket_inode(parts.port, connection.getsockname()[1]) == 0:
                pytest.fail("the socket is closed before its bytes are sent")
            time.sleep(0.1)
