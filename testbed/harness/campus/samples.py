"""Each second's counters of a machine and of its hosts."""

import gzip
import itertools
import json
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from harness.campus.machine import Machine
from harness.campus.plan import PlannedHost
from harness.disks import read_disk_counters
from harness.processes import read_machine_cpu_s, read_machine_steal_s

HOST_COLUMNS = ("received_kib", "sent_kib", "disk_reads", "disk_kib", "peer_cpu_ticks")


def read_host_counters(machine: Machine, host: PlannedHost, links: dict[str, str]) -> list[int]:
    """Return the values of HOST_COLUMNS. The machine's end of a link sends what a host receives."""
    # The device is absent for a moment while its host powers on.
    link = links.get(host.device, "0 " * 16).split()
    read_count, read_bytes = read_disk_counters([host.disk_directory])
    cpu_ticks = 0
    with suppress(OSError, IndexError):
        status = Path(f"/proc/{machine.list_daemons(host)[0]}/stat").read_text()
        cpu_ticks = sum(map(int, status.rpartition(")")[2].split()[11:13]))
    return [int(link[8]) >> 10, int(link[0]) >> 10, read_count, read_bytes >> 10, cpu_ticks]


def record_samples(
    machine: Machine, origin: float, is_running: Callable[[], bool], path: Path
) -> None:
    """Write one row for each second from the Unix time `origin`: the increase of each counter."""
    rows: dict[str, list[list[int]]] = {}
    second = 0
    while is_running():
        time.sleep(max(0, origin + second - time.time()))
        lines = Path("/proc/net/dev").read_text().splitlines()[2:]
        links = dict(line.strip().split(":") for line in lines)
        for host in machine.hosts:
            rows.setdefault(str(host.index), []).append(read_host_counters(machine, host, links))
        cpu_ms = [round(1000 * read_machine_cpu_s()), round(1000 * read_machine_steal_s())]
        rows.setdefault("machine", []).append(cpu_ms)
        second += 1
    increases = {
        name: [
            [max(0, new - old) for old, new in zip(*pair, strict=True)]
            for pair in itertools.pairwise(values)
        ]
        for name, values in rows.items()
    }
    content = {"core_count": os.cpu_count(), "rows": increases}
    path.write_bytes(gzip.compress(json.dumps(content, separators=(",", ":")).encode()))
