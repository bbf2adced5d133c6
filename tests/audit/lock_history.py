"""Records and checks the history of jobs that take file locks on mounts, while those fail."""

import itertools
import json
import multiprocessing
import random
import sqlite3
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path

from audit.cluster import Cluster, Record, get_peer_ip
from audit.hosts import run_tool
from audit.lock_jobs import (
    COUNTERS,
    LOCK_VOLUME,
    SELF_LOCKED_COUNTERS,
    CorruptCounterError,
    create_counter,
    follow_counter,
    read_counter,
    run_jobs,
)
from audit.mount_history import run_processes
from local_cluster import pause_processes

# The first mount has this uplink.
SLOW_QUEUE = ("tbf", "rate", "10mbit", "burst", "32kb", "latency", "50ms")
FAULT_KINDS = ["pause_mount", "cut_mount", "kill_mount", "kill_peer"]
# The longest exceeds the expiry of a lock.
FAULT_DURATIONS_S = [1, 8, 40, 40]
# A shorter run has no killed mount, whose locks would stop the other jobs until its end.
MIN_EXPIRY_RUN_S = 60


@dataclass
class LockWorkload:
    # For each mount and each of its jobs on a counter, the share of the runs that are killed.
    kill_rates: list[list[float]]
    max_kill_delay_s: float


LOCK_WORKLOADS = {
    "three-mounts": LockWorkload([[0.5], [0.1], [0.1]], 0.1),
    # The requests of many killed processes then continue on one mount, and can wait for each other.
    "killed-holders": LockWorkload([[0.8, 0.8]], 1.5),
}


@dataclass
class LockHost(Cluster):
    """The clients of a cluster in a network namespace of their own."""

    index: int = 0

    def build_host_prefix(self) -> list[str]:
        return ["nsenter", f"--net={self.directory}/network-{self.index}"]

    def build_command(self, peer_index: int | None) -> list[str]:
        return [*self.build_host_prefix(), str(self.program)]

    def get_mount_name(self) -> str:
        return f"mount-{self.index}"

    def connect_network(self) -> None:
        network, link = self.directory / f"network-{self.index}", f"client{self.index}"
        network.touch()
        run_tool("unshare", f"--net={network}", "ip", "link", "set", "lo", "up")
        run_tool("ip", "link", "add", link, "type", "veth", "peer", "eth0", "netns", network)
        run_tool("ip", "address", "add", f"10.75.{self.index}.1/24", "dev", link)
        run_tool("ip", "link", "set", link, "up")
        commands = (
            f"link set eth0 up\naddress add 10.75.{self.index}.2/24 dev eth0\n"
            f"route add {get_peer_ip(-1)}/24 via 10.75.{self.index}.1"
        )
        run_tool(*self.build_host_prefix(), "ip", "-batch", "-", input=commands)

    def limit_uplink(self) -> None:
        run_tool(
            *self.build_host_prefix(), "tc", "qdisc", "add", "dev", "eth0", "root", *SLOW_QUEUE
        )


def create_host(cluster: Cluster, index: int) -> LockHost:
    arguments = (cluster.program, cluster.directory, cluster.peer_count, cluster.chunk_bytes)
    host = LockHost(*arguments, daemons=cluster.daemons, index=index)
    host.connect_network()
    return host


@contextmanager
def inject_fault(cluster: Cluster, kind: str, host: LockHost, peer_index: int) -> Iterator[None]:
    name = host.get_mount_name()
    match kind:
        case "pause_mount":
            with pause_processes([cluster.daemons[name].pid]):
                yield
        case "cut_mount":
            run_tool("ip", "link", "set", f"client{host.index}", "down")
            yield
            run_tool("ip", "link", "set", f"client{host.index}", "up")
        case "kill_mount":
            cluster.daemons[name].kill()
            cluster.daemons[name].wait()
            yield
            subprocess.run(["umount", "--lazy", cluster.directory / name], capture_output=True)
            (cluster.directory / name).rmdir()
            host.start_mount(name)
        case "kill_peer":
            cluster.stop_peer(peer_index)
            yield
            cluster.start_peer(peer_index)


def run_faults(cluster: Cluster, hosts: list[LockHost], seed: int, duration_s: float) -> None:
    generator, deadline = random.Random(seed), time.monotonic() + duration_s
    kinds = [it for it in FAULT_KINDS if it != "kill_mount" or duration_s >= MIN_EXPIRY_RUN_S]
    with (cluster.directory / "faults.jsonl").open("w") as log:
        while time.monotonic() < deadline:
            time.sleep(min(generator.uniform(5, 20), duration_s / 4))
            kind, host = generator.choice(kinds), generator.choice(hosts)
            record = {"kind": kind, "mount": host.index, "start": time.monotonic()}
            with inject_fault(cluster, kind, host, generator.randrange(cluster.peer_count)):
                time.sleep(min(generator.choice(FAULT_DURATIONS_S), duration_s / 8))
            print(json.dumps(record | {"end": time.monotonic()}), file=log, flush=True)


def record_lock_history(
    cluster: Cluster, workload: LockWorkload, seed: int, duration_s: float
) -> None:
    """Write the logs of jobs and faults, and the `final` tree, to the cluster's directory."""
    cluster.run_checked("volume", "retention", "data", "0s")
    cluster.run_checked("volume", "create", LOCK_VOLUME)
    hosts = [create_host(cluster, index) for index in range(len(workload.kill_rates))]
    volumes = [host.start_mount(host.get_mount_name()) / "data" for host in hosts]
    for name in COUNTERS:
        create_counter(volumes[0] / name)
    hosts[0].limit_uplink()
    context = multiprocessing.get_context("fork")
    stop, processes = context.Event(), []
    for index, volume in enumerate(volumes):
        jobs = itertools.product(COUNTERS, enumerate(workload.kill_rates[index]))
        for name, (job_index, kill_rate) in jobs:
            # The name is also the seed of the job.
            suffix = f"-{job_index}" if job_index else ""
            history_path = cluster.directory / f"jobs-{seed}-{index}-{name}{suffix}.jsonl"
            arguments = (volume / name, history_path, kill_rate, workload.max_kill_delay_s, stop)
            processes.append(context.Process(target=run_jobs, args=arguments))
        for name in (*SELF_LOCKED_COUNTERS, "rewrite"):
            processes.append(context.Process(target=follow_counter, args=(volume / name, stop)))
    with run_processes(cluster, processes, stop):
        run_faults(cluster, hosts, seed, duration_s)


def check_counter(records: list[Record], final_value: int) -> Iterator[tuple[str, Record]]:
    """Yield each violation. A job that fails or is killed may have incremented the counter."""
    yield from (("corrupt counter", it) for it in records if it["error"].startswith("corrupt"))
    readers = sorted((it for it in records if it["read"] is not None), key=itemgetter("read"))
    acknowledged = [record for record in readers if record["exit_code"] == 0]
    for first, second in itertools.pairwise(acknowledged):
        if first["read"] == second["read"]:
            yield "two increments of one value", second
    for record in acknowledged:
        if record["read"] >= final_value:
            yield "increment that the final counter lacks", record
        if any(it["start"] > record["end"] and it["read"] <= record["read"] for it in readers):
            yield "increment that a later job has not seen", record
    if final_value > len(readers):
        yield "more increments than jobs", {"final_value": final_value}
    if not acknowledged:
        yield "no acknowledged increment", {}


def print_lock_report(directory: Path) -> int:
    """Return the number of violations."""
    lines = (line for path in directory.glob("jobs-*") for line in path.read_text().splitlines())
    records, violation_count = list(map(json.loads, lines)), 0
    for name in COUNTERS:
        own_records = [record for record in records if record["counter"] == name]
        try:
            final_value = read_counter(directory / "final" / name)
            violations = list(check_counter(own_records, final_value))
        except (CorruptCounterError, sqlite3.DatabaseError) as error:
            final_value, violations = -1, [("corrupt final counter", {"error": str(error)})]
        exit_codes = dict(Counter(record["exit_code"] for record in own_records))
        print(f"{name}: final value {final_value}, exit codes {exit_codes}")
        for kind, record in violations[:3]:
            print(f"  VIOLATION, 1 of {len(violations)}: {kind}: {record}")
        violation_count += len(violations)
    return violation_count
