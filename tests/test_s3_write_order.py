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
