"""The limit of a read: plain TCP from memory into the testbed's consumer.

Each reader has its own server, which never fails and whose link is as fast as the reader's.
Nothing is verified, encrypted or looked up.
"""

import os
import socket
import threading
from pathlib import Path

from harness.adapter import Adapter, ByteRange
from harness.host import Host

PORT = 7400
# Bash connects without starting a further process.
CLIENT_SCRIPT = 'exec 3<>"/dev/tcp/$0/$1" && echo "$2" >&3 && exec dd bs=1M status=none <&3'


class TcpAdapter(Adapter):
    infrastructure_host_count = 8
    supports_writers = False

    def check_installation(self) -> str:
        return "tcp"

    def start_cluster(self) -> None:
        cluster = self.cluster
        if len(cluster.readers) > self.infrastructure_host_count:
            raise ValueError(f"readers.count exceeds {self.infrastructure_host_count}")
        self._store = cluster.directory / "store"
        self._store.mkdir()
        self._servers: dict[int, Host] = {}
        for reader, server in zip(cluster.readers, cluster.infrastructure, strict=False):
            self._servers[reader.index] = server
            rate_mbit = cluster.workload.get_link_mbit(reader.index)
            cluster.network.set_link_rate(server.endpoint, rate_mbit)
            listener = server.call_in_namespace(lambda: socket.create_server(("", PORT)))
            threading.Thread(target=self._accept_clients, args=(listener,), daemon=True).start()

    def start_peer(self, host: Host) -> None:
        """A peer runs no program."""

    def build_put_argv(self, host: Host, name: str, source: Path) -> list[str]:
        return ["ln", "--force", str(source), str(self._store / name)]

    def build_cat_argv(self, host: Host, name: str, byte_range: ByteRange | None) -> list[str]:
        offset, length = byte_range or (0, os.path.getsize(self._store / name))
        address = self._servers[host.index].address
        return ["bash", "-c", CLIENT_SCRIPT, address, str(PORT), f"{name} {offset} {length}"]

    def build_delete_argv(self, host: Host, name: str) -> list[str]:
        return ["rm", str(self._store / name)]

    def build_list_argv(self, host: Host) -> list[str]:
        return ["ls", str(self._store)]

    def _accept_clients(self, listener: socket.socket) -> None:
        while True:
            connection, _ = listener.accept()
            threading.Thread(target=self._send_range, args=(connection,), daemon=True).start()

    def _send_range(self, connection: socket.socket) -> None:
        with connection, connection.makefile() as request:
            name, offset, length = request.readline().split()
            with (self._store / name).open("rb") as file:
                connection.sendfile(file, int(offset), int(length))
