"""heronfs through `heronfs mount`: ordinary programs read, write, list and delete."""

import threading
from collections import defaultdict
from functools import partial
from pathlib import Path

from adapters import heronfs
from harness.adapter import ByteRange, wait_until
from harness.host import Host
from harness.tasks import run_concurrently


class HeronfsMountAdapter(heronfs.HeronfsAdapter):
    def __init__(self, binary: Path | None) -> None:
        super().__init__(binary)
        self._mount_locks: dict[int, threading.Lock] = defaultdict(threading.Lock)

    def start_cluster(self) -> None:
        super().start_cluster()
        clients = [host for host in self.cluster.peers if host.is_client]
        run_concurrently(partial(self.get_mounted_directory, host) for host in clients)

    def build_put_argv(self, host: Host, name: str, source: Path) -> list[str]:
        """The close commits the replacement atomically, so no rename is needed."""
        if not host.is_client:
            return super().build_put_argv(host, name, source)
        destination = self.get_mounted_directory(host) / name
        return ["dd", f"if={source}", f"of={destination}", "bs=1M", "status=none"]

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        argv = ["dd", f"if={self.get_mounted_directory(host) / name}", "bs=1M", "status=none"]
        if byte_range:
            argv += [f"skip={byte_range.offset}", f"count={byte_range.length}"]
        return [*argv, "iflag=skip_bytes,count_bytes,fullblock"]

    def build_delete_argv(self, host: Host, name: str) -> list[str]:
        return ["rm", str(self.get_mounted_directory(host) / name)]

    def build_list_argv(self, host: Host) -> list[str]:
        return ["ls", str(self.get_mounted_directory(host))]

    def parse_listing(self, output: str) -> list[str]:
        return output.split()

    def drop_client_cache(self, host: Host) -> None:
        """The mount caches blocks in memory, so each cold read gets a new one."""
        if not heronfs.KEEPS_CLIENT_CACHE and (host.directory / "mount").is_mount():
            host.stop_last_daemon()
        self.get_mounted_directory(host)

    def get_mounted_directory(self, host: Host) -> Path:
        """Mount the file system on first use."""
        path = host.directory / "mount"
        with self._mount_locks[host.index]:
            if not path.is_mount():
                path.mkdir(exist_ok=True)
                host.start_daemon(self.build_client_argv(host, "mount", str(path)))
                wait_until(path.is_mount, f"mount on host {host.index}")
        return path / heronfs.VOLUME
