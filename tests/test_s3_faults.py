"""An endpoint whose cluster has lost its quorum."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import pause_processes, start_cluster
from s3_helpers import BUCKET, send_request, sign_headers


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
