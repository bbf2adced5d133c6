"""Runs a workload without faults at rising numbers of readers. Prints one JSON line for each."""

import argparse
import signal
import time
from pathlib import Path

from harness.adapter import Adapter, load_adapter_class
from harness.cli import ADAPTER_DIRECTORY, exit_on_signal
from harness.client import Client
from harness.cluster import TERMINATION_SIGNALS, create_cluster
from harness.disks import limit_disks, read_disk_counters
from harness.load import LoadGenerator
from harness.metrics import compute_throughput, summarize_reads
from harness.report import format_json
from harness.roofline import measure_roofline
from harness.tasks import run_concurrently
from harness.versions import VersionCatalog
from harness.workload import load_workload


def run_stages(adapter: Adapter, reader_counts: list[int]) -> None:
    cluster, workload = adapter.cluster, adapter.cluster.workload
    roofline = measure_roofline(*cluster.peers[:2])
    adapter.start_cluster()
    client = Client(adapter, VersionCatalog(cluster.directory / "sources", workload.seed), roofline)
    generator = LoadGenerator(cluster, client)
    generator.preload_dataset()
    adapter.wait_for_replication()
    ramp_s, duration_s = workload.readers.start_spread_s, workload.duration_s
    with limit_disks(cluster) as disks:
        for reader_count in reader_counts:
            client.history.clear()
            (_, disk_bytes), start_s = read_disk_counters(disks), client.get_time_s()
            jobs = generator.build_jobs(time.monotonic() + duration_s)
            run_concurrently(jobs[: reader_count * workload.readers.jobs_per_host])
            reads = summarize_reads(client.history, roofline)
            disk_bytes = read_disk_counters(disks)[1] - disk_bytes
            figures = {
                "reader_count": reader_count,
                "read_count": reads["count"],
                "failed_read_count": reads["failed"] + reads["wrong"],
                "slowdown_p50": reads["slowdown"]["p50"],
                "slowdown_p99": reads["slowdown"]["p99"],
                "read_mb_s": compute_throughput(
                    client.history, start_s + ramp_s, duration_s - ramp_s
                ),
                "disk_bytes_per_byte": disk_bytes / max(1, reads["byte_count"]),
            }
            print(format_json(figures), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="sweep", description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("reader_counts", type=int, nargs="+")
    parser.add_argument("--system", default="heronfs")
    parser.add_argument("--binary", type=Path, help="executable of the system")
    parser.add_argument("--duration-s", type=float, default=30, help="of each stage")
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, exit_on_signal)
    overrides = [
        f"readers.count={max(arguments.reader_counts)}",
        f"duration_s={arguments.duration_s}",
    ]
    workload = load_workload(arguments.workload, overrides)
    adapter_class = load_adapter_class(ADAPTER_DIRECTORY / f"{arguments.system}.py")
    adapter = adapter_class(arguments.binary and arguments.binary.resolve())
    adapter.check_installation()
    with create_cluster(
        workload, adapter.infrastructure_host_count, arguments.state_dir, None
    ) as adapter.cluster:
        run_stages(adapter, arguments.reader_counts)
    return 0
