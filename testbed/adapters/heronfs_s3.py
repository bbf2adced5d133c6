"""heronfs through `heronfs s3`: each client host runs an endpoint, and curl is the S3 client."""

import socket
import threading
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

from adapters.heronfs import KEEPS_CLIENT_CACHE, VOLUME, HeronfsAdapter
from harness.adapter import ByteRange, wait_until
from harness.host import Host

ADDRESS = ("127.0.0.1", 7401)
KEY = "testbed"
CURL_ARGV = ["curl", "-sSf", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY}:{KEY}"]
CURL_ARGV += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]


def is_listening(host: Host) -> bool:
    def connect_socket() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(ADDRESS) == 0

    return host.call_in_namespace(connect_socket)


class HeronfsS3Adapter(HeronfsAdapter):
    def __init__(self, binary: Path | None) -> None:
        super().__init__(binary)
        self._locks: dict[int, threading.Lock] = defaultdict(threading.Lock)

    def start_cluster(self) -> None:
        super().start_cluster()
        for host in self.cluster.peers:
            if host.is_client:
                self._get_bucket_url(host)

    def build_put_argv(self, host: Host, name: str, source: Path) -> list[str]:
        return [*CURL_ARGV, "-T", str(source), f"{self._get_bucket_url(host)}/{name}"]

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        argv = [*CURL_ARGV, f"{self._get_bucket_url(host)}/{name}"]
        if byte_range:
            argv += ["--range", f"{byte_range.offset}-{byte_range.offset + byte_range.length - 1}"]
        return argv

    def build_delete_argv(self, host: Host, name: str) -> list[str]:
        return [*CURL_ARGV, "-X", "DELETE", f"{self._get_bucket_url(host)}/{name}"]

    def build_list_argv(self, host: Host) -> list[str]:
        return [*CURL_ARGV, self._get_bucket_url(host)]

    def parse_listing(self, output: str) -> list[str]:
        listing = ElementTree.fromstring(output)
        if listing.findtext("{*}IsTruncated") != "false":
            raise RuntimeError("the volume has more than the 1,000 files of one listing page")
        return [key.text or "" for key in listing.iterfind("{*}Contents/{*}Key")]

    def drop_client_cache(self, host: Host) -> None:
        """The endpoint caches blocks in memory, so each cold read gets a new one."""
        if not KEEPS_CLIENT_CACHE and is_listening(host):
            host.stop_last_daemon()
        self._get_bucket_url(host)

    def _get_bucket_url(self, host: Host) -> str:
        """Start the endpoint of `host` on first use, and again after a power-off."""
        address = "{}:{}".format(*ADDRESS)
        with self._locks[host.index]:
            if not is_listening(host):
                keys = {"HERONFS_S3_ACCESS_KEY": KEY, "HERONFS_S3_SECRET_KEY": KEY}
                host.start_daemon(self.build_client_argv(host, "s3", "--listen", address), keys)
                wait_until(lambda: is_listening(host), f"S3 endpoint on host {host.index}")
        return f"http://{address}/{VOLUME}"
