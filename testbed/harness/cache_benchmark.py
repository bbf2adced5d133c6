"""Measure repeated reads on one host and in one zone. Every read is compared with its source."""

import argparse
import json
import mmap
import os
import random
import signal
import time
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from adapters import heronfs_s3
from adapters.heronfs import VOLUME
from adapters.heronfs_mount import HeronfsMountAdapter
from harness.adapter import wait_until
from harness.cli import ADAPTER_DIRECTORY, exit_on_signal
from harness.client import StreamDigest
from harness.cluster import TERMINATION_SIGNALS, create_cluster
from harness.content import write_content
from harness.host import Host
from harness.network import run_batch
from harness.tasks import run_concurrently
from harness.workload import MIB, load_workload

READER_ZONE = 0
READ_TIMEOUT_S = 600
PASS_COUNT = 3
HOST_JOB_COUNT = 8
RECORD_BYTES = 256 << 10


class CachingAdapter(HeronfsMountAdapter, heronfs_s3.HeronfsS3Adapter):
    """Default cache settings. The readers' zone stores no copy, so every first read is remote."""

    def _build_environment(self, host: Host, credential_name: str) -> dict[str, str]:
        environment = super()._build_environment(host, credential_name)
        environment.pop("HERONFS_CACHE_SIZE", None)
        return environment | ({"HERONFS_CAPACITY": "1"} if host.zone == READER_ZONE else {})

    def build_read_argv(self, host: Host, interface: str, name: str) -> list[str]:
        if interface == "cat":
            return self.build_client_argv(host, "cat", f"/{VOLUME}/{name}")
        return ["dd", f"if={self.get_directory(host, interface) / name}", "bs=1M", "status=none"]

    def get_directory(self, host: Host, interface: str) -> Path:
        """rclone mounts the S3 endpoint of another host, and has its own disk cache."""
        if interface == "mount":
            return self.get_mounted_directory(host)
        path = host.directory / "rclone"
        if not path.is_mount():
            path.mkdir()
            gateway, key = self.cluster.peers[-1], heronfs_s3.KEY
            address = f"{gateway.address}:{heronfs_s3.ADDRESS[1]}"
            gateway.start_daemon(
                self.build_client_argv(gateway, "s3", "--listen", address),
                {"HERONFS_S3_ACCESS_KEY": key, "HERONFS_S3_SECRET_KEY": key},
            )
            argv = ["rclone", "mount", f":s3:{VOLUME}", str(path), "--s3-provider=Other"]
            argv += [f"--s3-endpoint=http://{address}", f"--s3-access-key-id={key}"]
            argv += [f"--s3-secret-access-key={key}", "--vfs-cache-mode=full"]
            host.start_daemon([*argv, "--dir-cache-time=1s"])
            wait_until(path.is_mount, "rclone mount")
        return path


class CacheBenchmark:
    def __init__(self, adapter: CachingAdapter, interface: str, file_mib: int) -> None:
        self.figures: dict[str, float] = {}
        self._adapter, self._cluster, self._interface = adapter, adapter.cluster, interface
        self._hosts = [host for host in self._cluster.peers if host.zone == READER_ZONE]
        self._source, self._size = self._cluster.directory / "file", file_mib * MIB
        self._checksum = write_content("cache", self._size, self._source)
        writer = self._cluster.peers[-1]
        put = adapter.build_client_argv(writer, "put", str(self._source), f"/{VOLUME}/file")
        writer.run_command(put, READ_TIMEOUT_S)

    def run_passes(self) -> None:
        """Read the file several times on one host, and then in other ways."""
        host = self._hosts[0]
        argv = self._adapter.build_read_argv(host, self._interface, "file")
        with self._measure_traffic(self._count_host_bytes):
            for number in range(1, PASS_COUNT + 1):
                with self._measure_time(f"pass_{number}_s"):
                    self._read_file(host, argv)
        # A pipe carries less than the cache, so only this pass is not compared.
        with self._measure_time("discarded_pass_s"):
            host.run_command(["sh", "-c", '"$@" > /dev/null', "sh", *argv], READ_TIMEOUT_S)
        with self._measure_time("local_pass_s"):
            self._read_file(host, ["dd", f"if={self._source}", "bs=1M", "status=none"])
        if self._interface != "cat":
            path = self._adapter.get_directory(host, self._interface) / "file"
            for prefix, each in ("", path), ("local_", self._source):
                self.figures[f"{prefix}shuffled_s"] = round(self._time_shuffled_reads(each), 3)
                for number in 1, 2:
                    with self._measure_time(f"{prefix}mmap_epoch_{number}_s"):
                        self._read_mapping(each)

    def run_jobs(self) -> None:
        """Start several jobs on one host, 1 s apart."""
        with self._measure_traffic(self._count_host_bytes):
            self._run_staggered([self._hosts[0]] * HOST_JOB_COUNT)

    def run_zone(self) -> None:
        """Start one job on each host of a zone, 1 s apart."""
        with self._measure_traffic(self._count_uplink_bytes):
            self._run_staggered(self._hosts)

    def _run_staggered(self, hosts: list[Host]) -> None:
        def run_job(delay_s: int, host: Host, argv: list[str]) -> None:
            time.sleep(delay_s)
            self._read_file(host, argv)

        jobs = [
            partial(
                run_job, index, host, self._adapter.build_read_argv(host, self._interface, "file")
            )
            for index, host in enumerate(hosts)
        ]
        with self._measure_time("all_jobs_s"):
            run_concurrently(jobs)

    def _count_host_bytes(self) -> int:
        return self._cluster.network.get_received_bytes([self._hosts[0].endpoint])

    def _count_uplink_bytes(self) -> int:
        command = f"qdisc show dev downlink{READER_ZONE}"
        output = run_batch("tc -s -j", self._cluster.network.switch_namespace, [command])
        return int(json.loads(output)[0]["bytes"])

    @contextmanager
    def _measure_time(self, name: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        self.figures[name] = round(time.perf_counter() - start, 3)

    @contextmanager
    def _measure_traffic(self, count_bytes: Callable[[], int]) -> Iterator[None]:
        """The counters include packet headers and gossip."""
        start = count_bytes()
        yield
        self.figures["bytes_per_unique_byte"] = round((count_bytes() - start) / self._size, 3)

    def _read_file(self, host: Host, argv: list[str]) -> None:
        digest = StreamDigest()
        result = host.stream_command(argv, READ_TIMEOUT_S, digest.update)
        if not result.is_success or (digest.length, digest.checksum) != (
            self._size,
            self._checksum,
        ):
            raise RuntimeError(f"{argv} failed or returned wrong bytes: {result.error}")

    def _time_shuffled_reads(self, path: Path) -> float:
        elapsed_s = 0.0
        offsets = list(range(0, self._size, RECORD_BYTES))
        random.Random(1).shuffle(offsets)
        actual, expected = bytearray(RECORD_BYTES), bytearray(RECORD_BYTES)
        with path.open("rb") as file, self._source.open("rb") as source:
            for offset in offsets:
                start = time.perf_counter()
                os.preadv(file.fileno(), [actual], offset)
                elapsed_s += time.perf_counter() - start
                os.preadv(source.fileno(), [expected], offset)
                if actual != expected:
                    raise RuntimeError(f"{path} has wrong bytes at offset {offset}")
        return elapsed_s

    def _read_mapping(self, path: Path) -> None:
        with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            if zlib.crc32(mapping) != self._checksum:
                raise RuntimeError(f"the mapping of {path} has wrong bytes")


def main() -> int:
    parser = argparse.ArgumentParser(prog="benchmark-cache", description=__doc__)
    parser.add_argument("scenario", choices=["passes", "jobs", "zone"])
    parser.add_argument("--interface", choices=["cat", "mount", "rclone"], default="cat")
    parser.add_argument("--binary", type=Path, help="executable of heronfs")
    parser.add_argument("--file-mib", type=int, help="default: that of the workload")
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--log-dir", type=Path, help="directory that receives the daemon logs")
    arguments = parser.parse_args()
    for signal_number in TERMINATION_SIGNALS:
        signal.signal(signal_number, exit_on_signal)
    name = "zone_cache" if arguments.scenario == "zone" else "host_cache"
    workload = load_workload(ADAPTER_DIRECTORY.parent / f"workloads/{name}.toml")
    adapter = CachingAdapter(arguments.binary and arguments.binary.resolve())
    adapter.check_installation()
    with create_cluster(workload, 0, arguments.state_dir, arguments.log_dir) as adapter.cluster:
        for host in adapter.cluster.readers:
            host.is_client = False
        adapter.start_cluster()
        file_mib = arguments.file_mib or int(workload.dataset[0].max_mib)
        benchmark = CacheBenchmark(adapter, arguments.interface, file_mib)
        getattr(benchmark, f"run_{arguments.scenario}")()
    print(json.dumps(benchmark.figures))
    return 0
