"""heronfs through `heronfs mount`: each client host has a mount, and dd reads and writes."""

import os
import subprocess
import threading
from collections import defaultdict
from pathlib import Path

from adapters.heronfs import VOLUME, HeronfsAdapter
from harness.adapter import ByteRange, wait_until
from harness.host import Host


class HeronfsMountAdapter(HeronfsAdapter):
    def start_cluster(self) -> None:
        self._locks: dict[int, threading.Lock] = defaultdict(threading.Lock)
        super().start_cluster()
        for host in self.cluster.peers:
            if host.is_client:
                self._get_volume_directory(host)

    def build_put_argv(self, host: Host, name: str, source: Path) -> list[str]:
        """The close commits the whole file as one version, so no temporary name is needed."""
        destination = self._get_volume_directory(host) / name
        return ["dd", f"if={source}", f"of={destination}", "bs=1M", "status=none"]

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        argv = ["dd", f"if={self._get_volume_directory(host) / name}", "bs=1M", "status=none"]
        if byte_range:
            argv += [f"skip={byte_range.offset}", f"count={byte_range.length}"]
        return [*argv, "iflag=skip_bytes,count_bytes,fullblock"]

    def build_delete_argv(self, host: Host, name: str) -> list[str]:
        return ["rm", str(self._get_volume_directory(host) / name)]

    def build_list_argv(self, host: Host) -> list[str]:
        return ["ls", str(self._get_volume_directory(host))]

    def parse_listing(self, output: str) -> list[str]:
        return output.splitlines()

    def _get_volume_directory(self, host: Host) -> Path:
        """Mount on first use, and again after a power-off, which leaves a dead mount behind."""
        path = host.directory / "mount"
        with self._locks[host.index]:
            if not os.path.ismount(path):
                subprocess.run(["umount", "--lazy", path], capture_output=True, check=False)
                path.mkdir(exist_ok=True)
                host.start_daemon(self._build_client_argv(host, "mount", str(path)))
                wait_until(path.is_mount, f"mount on host {host.index}")
        return path / VOLUME
