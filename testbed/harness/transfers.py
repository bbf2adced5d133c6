"""Benchmarks of single transfers. Each trial prints one JSON line."""

import argparse
import json
import os
import shlex
import signal
import socket
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.adapter import Adapter, load_adapter_class, wait_until
from harness.cli import ADAPTER_DIRECTORY, exit_on_signal
from harness.cluster import TERMINATION_SIGNALS, create_cluster
from harness.disks import limit_disks
from harness.faults import FaultInjector
from harness.host import Host
from harness.roofline import measure_rate, measure_roofline, send_until_closed
from harness.settle import MAX_COPIES
from harness.workload import MIB, ClusterSpec, ReaderSpec, SizeClass, Workload, WriterSpec

SMALL_FILE_COUNT = 10_000
SMALL_FILE_BYTES = 16 << 10
SEGMENT_MIB = 256
CHUNKS_PER_SEGMENT = 64
TIMEOUT_S = 900
# About the duration of one read of the night workload.
READ_DURATION_S = 3
# As on the campus, which has 300 jobs and 4,000 peers.
PEERS_PER_READER = 13


class Trial:
    """One fresh cluster, with one client host."""

    def __init__(self, adapter: Adapter, size_mib: int) -> None:
        self.adapter = adapter
        self.cluster = adapter.cluster
        self.host = self.cluster.readers[0]
        self.others = [host for host in self.cluster.peers if host is not self.host]
        self.injector = FaultInjector(self.cluster, adapter)
        self.size_mib = size_mib
        self.roofline = measure_roofline(self.host, self.others[0])
        spec = self.cluster.workload.cluster
        holder_rate = min(self.roofline, spec.disk_mib_s * MIB or self.roofline)
        self.put_roofline = spec.client_link_factor * holder_rate
        adapter.start_cluster()

    def time_command(self, argv: list[str]) -> float:
        start = time.monotonic()
        self.host.run_command(argv, TIMEOUT_S)
        return time.monotonic() - start

    def create_file(self, size_mib: int) -> Path:
        source = self.cluster.directory / "large"
        with source.open("wb") as file:
            for _ in range(size_mib):
                file.write(os.urandom(MIB))
        return source

    def put_file(self, source: Path, is_pipe: bool = False) -> dict[str, float]:
        argv = self.adapter.build_put_argv(
            self.host, "large", Path("/dev/stdin") if is_pipe else source
        )
        if is_pipe:
            argv = ["sh", "-c", f"cat {shlex.quote(str(source))} | {shlex.join(argv)}"]
        duration_s = self.time_command(argv)
        return {
            "duration_s": duration_s,
            "slowdown": duration_s * self.put_roofline / source.stat().st_size,
            **self.summarize_copies(),
        }

    def verify_file(self, source: Path) -> None:
        cat = shlex.join(self.adapter.build_cat_argv(self.host, "large", None))
        self.time_command(["sh", "-c", f"{cat} | cmp - {shlex.quote(str(source))}"])

    def summarize_copies(self) -> dict[str, float]:
        counts = (self.adapter.count_copies(self.injector.get_live_peers()) or {"": 0}).values()
        return {
            "min_copies": min(counts),
            "mean_copies": sum(counts) / len(counts),
            "surplus_copies": sum(max(0, count - MAX_COPIES) for count in counts),
            **self.summarize_placement(),
        }

    def summarize_placement(self) -> dict[str, float]:
        """Return how many always-on hosts hold each chunk, and how many hosts each segment."""
        holders: defaultdict[tuple[str, int], set[int]] = defaultdict(set)
        segment_holders: defaultdict[tuple[str, int], set[int]] = defaultdict(set)
        for host in self.injector.get_live_peers():
            for path in host.data_directory.glob("chunks/*.*.*"):
                blob_id, index, _ = path.name.split(".", 2)
                holders[blob_id, int(index)].add(host.index)
                segment_holders[blob_id, int(index) // CHUNKS_PER_SEGMENT].add(host.index)
        always_on_indexes = self.cluster.workload.always_on_indexes
        if not holders or not always_on_indexes:
            return {}
        counts = [len(indexes & always_on_indexes) for indexes in holders.values()]
        holder_counts = [len(indexes) for indexes in segment_holders.values()]
        return {
            "min_always_on_copies": min(counts),
            "share_below_4_always_on": sum(count < 4 for count in counts) / len(counts),
            "mean_segment_holders": sum(holder_counts) / len(holder_counts),
            "max_segment_holders": max(holder_counts),
        }

    def list_holders(self) -> list[Host]:
        """Return the hosts, other than the client's, that store a heronfs chunk."""
        return [host for host in self.others if any(host.data_directory.glob("chunks/*.*.*"))]


def put_large_file(trial: Trial, is_pipe: bool) -> dict[str, float]:
    source = trial.create_file(trial.size_mib)
    result = trial.put_file(source, is_pipe)
    trial.verify_file(source)
    return result


def put_beside_readers(trial: Trial) -> dict[str, float]:
    """Read small files in a loop on ordinary hosts, first alone and then during a large write."""
    small = trial.create_file(READ_DURATION_S * int(trial.roofline) // MIB)
    read_bytes = small.stat().st_size
    hosts = trial.others[-len(trial.others) // PEERS_PER_READER :]
    for host in hosts:
        trial.time_command(trial.adapter.build_put_argv(trial.host, f"small{host.index}", small))
    source, is_written = trial.create_file(trial.size_mib), threading.Event()

    def measure_read(host: Host) -> float:
        argv = trial.adapter.build_cat_argv(host, f"small{host.index}", None)
        start = time.monotonic()
        result = host.stream_command(argv, TIMEOUT_S, lambda _: None)
        if not result.is_success:
            raise RuntimeError(f"a read on host {host.index} failed: {result.error}")
        return (time.monotonic() - start) * trial.roofline / read_bytes

    def measure_reads(host: Host) -> list[float]:
        slowdowns = [measure_read(host)]
        while not is_written.is_set():
            slowdowns.append(measure_read(host))
        return slowdowns

    with ThreadPoolExecutor(len(hosts)) as pool:
        slowdowns_before = list(pool.map(measure_read, hosts))
        readers = pool.map(measure_reads, hosts)
        try:
            result = trial.put_file(source)
        finally:
            is_written.set()
        slowdowns = [slowdown for reader in readers for slowdown in reader]
    return {
        **result,
        "max_read_slowdown_before": max(slowdowns_before),
        "mean_read_slowdown": sum(slowdowns) / len(slowdowns),
        "max_read_slowdown": max(slowdowns),
    }


def put_concurrently(trial: Trial) -> dict[str, float]:
    """Start one write on each client host at the same time."""
    source, hosts = trial.create_file(trial.size_mib), trial.cluster.readers

    def measure_slowdown(host: Host) -> float:
        argv, start = trial.adapter.build_put_argv(host, f"{host.index}", source), time.monotonic()
        host.run_command(argv, TIMEOUT_S)
        return (time.monotonic() - start) * trial.put_roofline / source.stat().st_size

    with ThreadPoolExecutor(len(hosts)) as pool:
        slowdowns = list(pool.map(measure_slowdown, hosts))
    return {
        "mean_slowdown": sum(slowdowns) / len(slowdowns),
        "max_slowdown": max(slowdowns),
        **trial.summarize_copies(),
    }


def put_with_fault(trial: Trial, inject: Callable[[list[Host], int], None]) -> dict[str, float]:
    """Apply `inject` to a holder as soon as one stores a chunk."""

    def inject_fault() -> None:
        wait_until(trial.list_holders, "the first chunk")
        inject(trial.list_holders()[-1:], 0)

    source = trial.create_file(trial.size_mib)
    with ThreadPoolExecutor(1) as pool:
        injection = pool.submit(inject_fault)
        result = trial.put_file(source)
        injection.result()
    trial.verify_file(source)
    return result


def copy_small_files(trial: Trial) -> dict[str, float]:
    source, copy = trial.cluster.directory / "small", trial.cluster.directory / "copy"
    for index in range(SMALL_FILE_COUNT):
        path = source / f"{index // 100}" / f"{index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(SMALL_FILE_BYTES))
    put_s = trial.time_command(trial.adapter.build_put_tree_argv(trial.host, "small", source))
    get_s = trial.time_command(trial.adapter.build_get_tree_argv(trial.host, "small", copy))
    subprocess.run(["diff", "-r", source, copy], check=True)
    link_s = SMALL_FILE_COUNT * SMALL_FILE_BYTES / trial.roofline
    return {"put_s": put_s, "get_s": get_s, "link_s": link_s}


def open_flow(sender: Host, receiver: Host) -> socket.socket:
    with sender.call_in_namespace(lambda: socket.create_server((sender.address, 0))) as listener:
        address = listener.getsockname()
        flow = receiver.call_in_namespace(lambda: socket.create_connection(address, 10))
        threading.Thread(
            target=send_until_closed, args=(listener.accept()[0],), daemon=True
        ).start()
    return flow


def repair_segment(trial: Trial, has_load: bool) -> dict[str, float]:
    """Power off four holders of one segment, and wait for the third copy.

    With `has_load`, one TCP flow fills each direction of every live link, so the repair cannot
    avoid a busy source or a busy target. The flows stand for readers in other processes.
    """
    trial.put_file(trial.create_file(min(trial.size_mib, SEGMENT_MIB)))
    victims = trial.list_holders()[:4]
    live = [host for host in trial.cluster.peers if host not in victims]
    pairs = zip(live, live[1:] + live[:1], strict=True)
    flows = [open_flow(sender, receiver) for sender, receiver in pairs if has_load]

    def measure_worst_slowdown() -> float:
        if not flows:
            time.sleep(0.2)
            return 0
        with ThreadPoolExecutor(len(flows)) as pool:
            rates = pool.map(lambda flow: measure_rate(flow, READ_DURATION_S), flows)
            return trial.roofline / min(rates)

    measure_worst_slowdown()
    slowdown_before = measure_worst_slowdown()
    trial.injector.power_off(victims, 0)
    start, slowdowns = time.monotonic(), [measure_worst_slowdown()]
    with ThreadPoolExecutor(1) as pool:
        repair = pool.submit(
            wait_until,
            lambda: min((trial.adapter.count_copies(live) or {"": 0}).values()) >= 3,
            "3 copies",
            TIMEOUT_S,
        )
        while not repair.done():
            slowdowns.append(measure_worst_slowdown())
        repair.result()
    result = {"repair_s": time.monotonic() - start}
    if has_load:
        result["slowdown_before"] = slowdown_before
        result["slowdown_first_minute"] = max(slowdowns[: 60 // READ_DURATION_S])
        result["slowdown_max"] = max(slowdowns)
    return result


SCENARIOS: dict[str, Callable[[Trial], dict[str, float]]] = {
    "put": lambda trial: put_large_file(trial, is_pipe=False),
    "put-pipe": lambda trial: put_large_file(trial, is_pipe=True),
    "put-beside-readers": put_beside_readers,
    "put-concurrent": put_concurrently,
    "put-power-off": lambda trial: put_with_fault(trial, trial.injector.power_off),
    "put-slow": lambda trial: put_with_fault(trial, trial.injector.throttle_links),
    "small-files": copy_small_files,
    "repair-idle": lambda trial: repair_segment(trial, has_load=False),
    "repair-busy": lambda trial: repair_segment(trial, has_load=True),
}


def main() -> int:
    parser = argparse.ArgumentParser(prog="transfers", description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--system", default="heronfs")
    parser.add_argument("--binary", type=Path, help="executable of the system")
    parser.add_argument("--link-mbit", type=float, default=200)
    parser.add_argument("--disk-rate", type=int, default=0, help="IOPS and MiB/s of each disk")
    parser.add_argument("--disk-iops", type=int, default=0, help="if it is not --disk-rate")
    parser.add_argument("--client-link-factor", type=float, default=1)
    parser.add_argument("--chunk-size", default="", help="such as 1MiB")
    parser.add_argument("--size-mib", type=int, default=512)
    parser.add_argument("--peer-count", type=int, default=16)
    parser.add_argument("--writer-count", type=int, default=4, help="for put-concurrent")
    parser.add_argument("--always-on-fraction", type=float, default=0)
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--log-dir", type=Path, help="directory that receives the daemon logs")
    arguments = parser.parse_args()
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, exit_on_signal)
    adapter_class = load_adapter_class(ADAPTER_DIRECTORY / f"{arguments.system}.py")
    adapter = adapter_class(arguments.binary and arguments.binary.resolve())
    version = adapter.check_installation()
    spec = ClusterSpec(
        arguments.peer_count,
        arguments.link_mbit,
        client_link_factor=arguments.client_link_factor,
        chunk_size=arguments.chunk_size,
        disk_iops=arguments.disk_iops or arguments.disk_rate,
        disk_mib_s=arguments.disk_rate,
        always_on_fraction=arguments.always_on_fraction,
    )
    dataset = (SizeClass(1, arguments.size_mib, arguments.size_mib),)
    clients = ReaderSpec(arguments.writer_count if arguments.scenario == "put-concurrent" else 1)
    workload = Workload("transfers", 1, TIMEOUT_S, spec, dataset, clients, WriterSpec(), ())
    with create_cluster(
        workload, adapter.infrastructure_host_count, arguments.state_dir, arguments.log_dir
    ) as adapter.cluster:
        trial = Trial(adapter, arguments.size_mib)
        with limit_disks(adapter.cluster):
            result = SCENARIOS[arguments.scenario](trial)
    figures = {key: round(value, 3) for key, value in result.items()}
    print(json.dumps({"scenario": arguments.scenario, "system": version, **figures}))
    return 0
