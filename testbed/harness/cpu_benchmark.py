"""Measure GB/s, core-seconds per GB and the peak memory of one client, on tmpfs."""

import argparse
import fnmatch
import json
import os
import shlex
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from adapters import heronfs_s3
from adapters.heronfs import PORT, VOLUME, HeronfsAdapter
from harness.adapter import wait_until
from harness.cli import prepare_process
from harness.cluster import Cluster, create_cluster
from harness.content import write_content
from harness.host import Host
from harness.network import run_batch
from harness.processes import read_group_usage
from harness.workload import MIB, ClusterSpec, ReaderSpec, SizeClass, Workload, WriterSpec

CLIENT_LINK_FACTOR = 10
JOB_COUNT = 4
RESET_PEAK_RSS = "5"
TIMEOUT_S = 300
SOURCE_PATH = f"/{VOLUME}/source"
# This volume has no retention, so that each run frees the copies of the previous one.
OUTPUT_PATH = "/scratch/output"
FIGURE_NAMES = ("gb_s", "client_core_s_per_gb", "server_core_s_per_gb", "daemon_peak_mib")


@dataclass(frozen=True)
class Case:
    """`script` prints the file, unless it `is_self_checking` or `verification` prints that."""

    script: str
    prepare: Callable[[], object] = lambda: None
    verification: str | None = None
    uses_peer: bool = False
    is_self_checking: bool = False


class ClientHost:
    """A host that stores no copy, with the executable that all its processes run."""

    def __init__(self, adapter: HeronfsAdapter, host: Host, binary: Path) -> None:
        self.host, self.binary, self._adapter = host, binary, adapter
        self._mount_point, self._has_peer = host.directory / "mount", False
        self._mount_point.mkdir()
        host.zone = 0

    def build_cases(self, source: Path) -> dict[str, Case]:
        output, url = self.host.directory / "output", "http://{}:{}".format(*heronfs_s3.ADDRESS)
        dd = f"dd if={self._mount_point}{SOURCE_PATH} status=none"

        def build_read_cases(uses_peer: bool, prepare: Callable[[], object]) -> dict[str, Case]:
            def prepare_case(start_daemon: Callable[[bool], None] | None = None) -> None:
                prepare()
                if start_daemon:
                    start_daemon(uses_peer)

            build_case = partial(Case, uses_peer=uses_peer)
            cat = shlex.join(self._build_argv(uses_peer, "cat", SOURCE_PATH))
            get = shlex.join(self._build_argv(uses_peer, "get", SOURCE_PATH, str(output)))
            curl = shlex.join([*heronfs_s3.CURL_ARGV, url + SOURCE_PATH])
            length = source.stat().st_size // JOB_COUNT
            job = f"{cat} --offset $0 --length {length} | cmp -i 0:$0 -n {length} - {source}"
            jobs = (
                f"seq 0 {length} {(JOB_COUNT - 1) * length} | "
                f"xargs -P {JOB_COUNT} -n 1 bash -o pipefail -c {shlex.quote(job)}"
            )
            return {
                "cat": build_case(cat, prepare_case),
                "jobs": build_case(jobs, prepare_case, is_self_checking=True),
                "pipe": build_case(f"{cat} | dd bs=1M status=none", prepare_case),
                "get": build_case(get, prepare_case, f"cat {output}; rm {output}"),
                "mount": build_case(f"{dd} bs=1M", partial(prepare_case, self._start_mount)),
                "mount_128k": build_case(f"{dd} bs=128K", partial(prepare_case, self._start_mount)),
                "s3": build_case(curl, partial(prepare_case, self._start_endpoint)),
            }

        cases = {
            f"{prefix}_{name}": case
            for prefix, uses_peer, prepare in (
                ("direct", False, lambda: None),
                ("cold", True, lambda: None),
                ("cached", True, partial(self._repeat_command, "cache", "warm", SOURCE_PATH)),
            )
            for name, case in build_read_cases(uses_peer, prepare).items()
        }
        put, cat, remove = (
            shlex.join(self._build_argv(False, name)) for name in ("put", "cat", "rm")
        )
        verification = f"{cat} {OUTPUT_PATH}; {remove} {OUTPUT_PATH}"
        write = f"dd if={source} of={self._mount_point}{OUTPUT_PATH} bs=1M conv=fsync status=none"
        return cases | {
            "write_put": Case(f"{put} {source} {OUTPUT_PATH}", verification=verification),
            "write_pipe": Case(f"cat {source} | {put} - {OUTPUT_PATH}", verification=verification),
            "write_mount": Case(write, partial(self._start_mount, False), verification),
        }

    def run_script(self, script: str) -> str:
        return self.host.run_command(["bash", "-e", "-o", "pipefail", "-c", script], TIMEOUT_S)

    def start_peer(self) -> None:
        if self._has_peer:
            return
        argv = self._build_argv(True, "peer", "--data-dir", str(self.host.data_directory))
        argv = [word.replace("admin.pem", "peer.pem") for word in argv]
        argv += ["--listen", f"{self.host.address}:{PORT}"]
        self.host.start_daemon(argv, {"HERONFS_CAPACITY": "1"})
        self._repeat_command("cache", "status")
        self._has_peer = True

    def take_peak_mib(self) -> int:
        """Return the sum of the daemons' peak resident memory since the previous call."""
        total_kib = 0
        for daemon in self.host.daemons:
            status = Path(f"/proc/{daemon.pid}/status").read_text()
            total_kib += int(status.partition("VmHWM:")[2].split()[0])
            Path(f"/proc/{daemon.pid}/clear_refs").write_text(RESET_PEAK_RSS)
        return total_kib // 1024

    def finish_run(self) -> None:
        """Stop the front end, and empty the cache, which would also serve the other clients."""
        while len(self.host.daemons) > self._has_peer:
            self.host.stop_last_daemon()
        if self._has_peer:
            self._repeat_command("cache", "clear")

    def _start_mount(self, uses_peer: bool) -> None:
        self.host.start_daemon(self._build_argv(uses_peer, "mount", str(self._mount_point)))
        wait_until(self._mount_point.is_mount, "the mount")

    def _start_endpoint(self, uses_peer: bool) -> None:
        argv = self._build_argv(uses_peer, "s3", "--listen", "{}:{}".format(*heronfs_s3.ADDRESS))
        keys = {"HERONFS_S3_ACCESS_KEY": heronfs_s3.KEY, "HERONFS_S3_SECRET_KEY": heronfs_s3.KEY}
        self.host.start_daemon(argv, keys)
        wait_until(lambda: heronfs_s3.is_listening(self.host), "the S3 endpoint")

    def _repeat_command(self, *arguments: str) -> None:
        """Run a command that needs the host's peer until it succeeds."""
        argv = self._build_argv(True, *arguments)
        wait_until(
            lambda: self.host.stream_command(argv, TIMEOUT_S, lambda _: None).is_success,
            shlex.join(arguments),
        )

    def _build_argv(self, uses_peer: bool, *arguments: str) -> list[str]:
        *prefix, _program = self._adapter.build_client_argv(self.host)
        prefix = [word for word in prefix if not word.startswith("HERONFS_CACHE_SIZE=")]
        prefix = [word.replace(f"{self.host.address}:{PORT},", "") for word in prefix]
        return [*prefix, *["HERONFS_CACHE_SIZE=0"] * (not uses_peer), str(self.binary), *arguments]


class CpuBenchmark:
    def __init__(
        self, adapter: HeronfsAdapter, binaries: list[Path], file_mib: int, link_mbit: int
    ) -> None:
        self._link_mbit = link_mbit
        self._adapter, self._cluster = adapter, adapter.cluster
        hosts = zip(self._cluster.infrastructure, binaries, strict=True)
        self.clients = [ClientHost(adapter, host, binary) for host, binary in hosts]
        self.source, self._has_source = self._cluster.directory / "source", False
        write_content("cpu", file_mib * MIB, self.source)
        self._checksum = self.clients[0].run_script(f"cksum < {self.source}")
        self._run_on_server("volume", "create", "scratch")
        self._run_on_server("volume", "retention", "scratch", "0s")

    def measure_case(self, name: str, run_count: int, profile_directory: Path | None) -> None:
        """The clients take turns. The first run of each is verified, and is not counted."""
        if not name.startswith("write_") and not self._has_source:
            self._run_on_server("put", str(self.source), SOURCE_PATH)
            self._adapter.wait_for_replication()
            self._has_source = True
        if self._link_mbit:
            limit_links(self._cluster, self._link_mbit)
        rows: list[list[tuple[float, ...]]] = [[] for _ in self.clients]
        for run_index in range(run_count + 1):
            for client, client_rows in zip(self.clients, rows, strict=True):
                client_rows.append(self._run_case(client, name, run_index == 0))
        for index, (client, client_rows) in enumerate(zip(self.clients, rows, strict=True)):
            figures = {
                key: [round(function(values), 2) for function in (statistics.median, min, max)]
                for key, values in zip(
                    FIGURE_NAMES, zip(*client_rows[1:], strict=True), strict=True
                )
            }
            labels = {"binary": str(client.binary), "load": round(os.getloadavg()[0])}
            print(json.dumps({"case": name, **figures, **labels}), flush=True)
            if profile_directory:
                self._run_case(client, name, False, profile_directory / f"{name}-{index}.data")

    def _run_case(
        self, client: ClientHost, name: str, is_verified: bool, profile: Path | None = None
    ) -> tuple[float, ...]:
        case = client.build_cases(self.source)[name]
        if case.uses_peer:
            client.start_peer()
        case.prepare()
        checks_output = is_verified and not (case.verification or case.is_self_checking)
        script = f"({case.script}) " + ("| cksum" if checks_output else "> /dev/null")
        if profile:
            cores = ",".join(map(str, os.sched_getaffinity(0)))
            script = f"perf record -q -N -g -C {cores} -o {profile} bash -c {shlex.quote(script)}"
            process_ids = [daemon.pid for host in self._cluster.peers for daemon in host.daemons]
            profile.with_suffix(".servers").write_text(json.dumps(process_ids))
        client.take_peak_mib()
        cpu_before_s, started_at = self._read_cpu_s(client), time.monotonic()
        output = client.run_script(script)
        duration_s, cpu_after_s = time.monotonic() - started_at, self._read_cpu_s(client)
        peak_mib = client.take_peak_mib()
        client.finish_run()
        if case.verification:
            output = client.run_script(f"({case.verification}) | cksum")
        if (checks_output or case.verification) and output != self._checksum:
            raise RuntimeError(f"cksum of {name} printed {output!r}, expected {self._checksum!r}")
        if name.startswith("write_"):
            self._wait_for_reclaim()
        gigabytes = self.source.stat().st_size / 1e9
        cpu_s = (after - before for before, after in zip(cpu_before_s, cpu_after_s, strict=True))
        return gigabytes / duration_s, *(each / gigabytes for each in cpu_s), peak_mib

    def _read_cpu_s(self, client: ClientHost) -> tuple[float, float]:
        """Return the CPU time of the processes of `client`, and that of the servers."""
        total_s, usage = self._cluster.processes.get_cpu_s(), read_group_usage()

        def sum_daemons(hosts: list[Host]) -> float:
            return sum(usage[daemon.pid].cpu_s for host in hosts for daemon in host.daemons)

        server_s = sum_daemons(self._cluster.peers)
        other_s = sum_daemons([other.host for other in self.clients if other is not client])
        return total_s - server_s - other_s, server_s

    def _wait_for_reclaim(self) -> None:
        argv = self._adapter.build_client_argv(self._cluster.peers[0], "ls", "--json", f"/{VOLUME}")
        lines = self._cluster.peers[0].run_command(argv).splitlines()
        source_ids = {blob_id for line in lines for blob_id in json.loads(line)["blobs"]}

        def has_only_source() -> bool:
            chunk_ids = self._adapter.count_stored_copies(self._cluster.peers)
            return all(chunk_id.rpartition("/")[0] in source_ids for chunk_id in chunk_ids)

        wait_until(has_only_source, f"the reclaim of {OUTPUT_PATH}", TIMEOUT_S)

    def _run_on_server(self, *arguments: str) -> None:
        host = self._cluster.peers[0]
        host.run_command(self._adapter.build_client_argv(host, *arguments), TIMEOUT_S)


def remove_shapers(cluster: Cluster) -> None:
    for host in cluster.peers + cluster.infrastructure:
        run_batch("tc", host.endpoint.namespace, ["qdisc del dev eth0 root"])
        run_batch("ip", host.endpoint.namespace, ["link set eth0 gso_max_size 65536"])
        command = f"qdisc del dev {host.endpoint.port} root"
        run_batch("tc", cluster.network.switch_namespace, [command])


def limit_links(cluster: Cluster, link_mbit: int) -> None:
    for hosts, factor in ((cluster.peers, 1), (cluster.infrastructure, CLIENT_LINK_FACTOR)):
        for host in hosts:
            cluster.network.set_link_rate(host.endpoint, link_mbit * factor)


def main() -> int:
    parser = argparse.ArgumentParser(prog="benchmark-cpu", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="CASE", help="a glob; default: all cases")
    parser.add_argument("--binary", type=Path, help="executable of heronfs")
    parser.add_argument(
        "--client-binary",
        type=Path,
        action="append",
        help="executable of a client's host; several take turns; default: --binary",
    )
    parser.add_argument("--file-mib", type=int, default=2048)
    parser.add_argument("--server-count", type=int, default=8)
    parser.add_argument(
        "--link-mbit",
        type=int,
        default=0,
        help=f"rate of a server's link; a client has {CLIENT_LINK_FACTOR} times that; 0: unlimited",
    )
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--profile-dir", type=Path, help="receives a perf profile of each case")
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--log-dir", type=Path, help="directory that receives the daemon logs")
    arguments = parser.parse_args()
    prepare_process()
    adapter = HeronfsAdapter(arguments.binary and arguments.binary.resolve())
    adapter.check_installation()
    binaries = [
        Path(each).resolve()
        for each in arguments.client_binary or [adapter.find_program("heronfs")]
    ]
    spec, dataset = ClusterSpec(arguments.server_count, 100_000), (SizeClass(1, 1, 1),)
    workload = Workload("cpu", 1, 1, spec, dataset, ReaderSpec(1), WriterSpec(), ())
    directories = arguments.state_dir, arguments.log_dir
    with create_cluster(workload, len(binaries), *directories) as adapter.cluster:
        if not arguments.link_mbit:
            remove_shapers(adapter.cluster)
        adapter.start_cluster()
        benchmark = CpuBenchmark(adapter, binaries, arguments.file_mib, arguments.link_mbit)
        names = list(benchmark.clients[0].build_cases(benchmark.source))
        for pattern in arguments.patterns or ["*"]:
            selected_names = fnmatch.filter(names, pattern)
            if not selected_names:
                parser.error(f"CASE {pattern!r} matches none of {', '.join(names)}")
            for name in selected_names:
                benchmark.measure_case(name, arguments.runs, arguments.profile_dir)
    return 0
