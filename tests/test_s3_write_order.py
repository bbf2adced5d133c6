"""The order of an S3 endpoint's writes."""

import os
import select
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from local_cluster import TIMEOUT_S, start_cluster
from mount_helpers import MIB
from s3_helpers import BUCKET, send_request, sign_headers


def test_put_without_a_response_does_not_replace_a_later_write(tmp_path):
    with (
        start_cluster(tmp_path, 3, HERONFS_BANDWIDTH_LIMIT="1MB") as cluster,
        cluster.start_s3() as endpoint,
        closing(HTTPConnection(urlsplit(endpoint).netloc, timeout=TIMEOUT_S)) as connection,
    ):
        path = f"/{BUCKET}/object"
        headers = sign_headers("PUT", endpoint + path, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        # The connection stays open, as it does for an endpoint whose client has lost its network.
        connection.request("PUT", path, os.urandom(16 * MIB), headers)
        assert send_request("PUT", endpoint + path, headers, b"")[0] == 200
        is_answered = select.select([connection.sock], [], [], 0)[0]
        status = connection.getresponse().status
        assert not (is_answered and status == 200), "the first write has ended before the second"
        assert (status, cluster.get_entry(path)["size"]) == (503, 0)


def test_write_that_fails_its_condition_does_not_cancel_a_running_put(tmp_path):
    with (
        start_cluster(tmp_path, 3) as cluster,
        cluster.start_s3() as endpoint,
        closing(HTTPConnection(urlsplit(endpoint).netloc, timeout=TIMEOUT_S)) as connection,
    ):
        path = f"/{BUCKET}/object"
        url, unsigned = endpoint + path, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"}
        headers = sign_headers("PUT", url, unsigned)
        assert send_request("PUT", url, headers, b"")[0] == 200
        connection.request("PUT", path, b"abc", {**headers, "Content-Length": "6"})
        for condition in ({"If-None-Match": "*"}, {"If-Match": '"other"'}):
            conditional_headers = sign_headers("PUT", url, unsigned | condition)
            assert send_request("PUT", url, conditional_headers, b"")[0] == 412
        connection.send(b"def")
        assert (connection.getresponse().status, cluster.get_entry(path)["size"]) == (200, 6)
