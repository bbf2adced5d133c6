"""One machine's part of the preload, the plain TCP roofline and the load."""

import itertools
import random
import subprocess
import threading
import time
from pathlib import Path

from harness.adapter import wait_until
from harness.campus.machine import VOLUME, Machine
from harness.campus.plan import PlannedHost
from harness.campus.samples import record_samples
from harness.disks import EVICTION_PERIOD_S, evict_page_cache
from harness.fault_plan import plan_faults
from harness.processes import Process

MAX_WRITER_COUNT = 32
TCP_FLOW_COUNT = 20
TCP_DURATION_S = 15
# Machines without readers cannot see the end of the last read, so they sample this much longer.
DRAIN_S = 40


def wait_for_success(processes: list[Process]) -> None:
    exit_codes = [process.wait() for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"heronfs-bench exited with {exit_codes}")


def preload_files(machine: Machine, output_directory: Path) -> None:
    """Readers' hosts write, because their links are fast. A write leaves nothing in a cache."""
    writers = machine.plan.reader_indexes[:MAX_WRITER_COUNT]
    argv = ["heronfs-bench", "preload", f"--host-count={len(writers)}"]
    argv += [f"--output={output_directory}/preload-{machine.index}.jsonl"]
    hosts = [host for host in machine.readers if host.index in writers]
    wait_for_success(
        [
            machine.spawn(host, [*argv, f"--host-index={writers.index(host.index)}"])
            for host in hosts
        ]
    )


def measure_tcp(machine: Machine, origin: float, output_directory: Path) -> None:
    """All readers at once receive from TCP_FLOW_COUNT random hosts each."""
    plan = machine.plan
    schedule = [f"--start-at={origin}", f"--duration={TCP_DURATION_S}s", "--output=/dev/null"]
    others = [host for host in plan.hosts if host.index not in plan.reader_indexes]
    processes = []
    for host in machine.hosts:
        if host in machine.readers:
            senders = random.Random(host.index).sample(others, min(TCP_FLOW_COUNT, len(others)))
            commands = [
                ["tcp-read", f"--from={sender.machine_address}:{sender.port + 1}", "--size=100GB"]
                for sender in senders
            ]
        else:
            commands = [["tcp-serve", f"--listen={host.private_address}:{host.port + 1}"]]
        processes += [
            machine.spawn(host, ["heronfs-bench", *each, *schedule], stderr=subprocess.DEVNULL)
            for each in commands
        ]
    path = output_directory / f"tcp-{machine.index}.json.gz"
    record_samples(machine, origin, lambda: time.time() < origin + TCP_DURATION_S - 1, path)
    for process in processes:
        process.kill()
        process.wait()


def start_jobs(machine: Machine, host: PlannedHost, origin: float, output: Path) -> list[Process]:
    """The `host` of a record is its host's index, modulo `peer_count`."""
    workload = machine.plan.workload
    spec = workload.readers
    exponent = spec.zipf_exponent if spec.popularity == "zipf" else 0
    argv = ["heronfs-bench", "read", f"--zipf={exponent}", f"--output={output}"]
    if machine.plan.get_interface_name(host.index) == "mount":
        mount_point = machine.get_mount_point(host)
        if not mount_point.is_mount():
            mount_point.mkdir()
            machine.start_daemon(host, ["heronfs", "mount", str(mount_point)])
            wait_until(mount_point.is_mount, f"mount on host {host.index}")
        argv += [f"--mount-point={mount_point}"]
    jobs = []
    for job_index in range(spec.jobs_per_host):
        job_id = (int(origin) * spec.jobs_per_host + job_index) * len(machine.plan.hosts)
        job_id += host.index
        delay_s = random.Random(job_id).uniform(0, spec.start_spread_s)
        schedule = [f"--start-at={origin + delay_s}", f"--host-index={job_id}"]
        schedule += [f"--duration={round(1000 * (workload.duration_s - delay_s))}ms"]
        jobs.append(machine.spawn(host, argv + schedule))
    return jobs


def start_writer(machine: Machine, host: PlannedHost, origin: float, output: Path) -> list[Process]:
    """The host replaces and deletes its own files, and reads those of all writers."""
    writers, workload = machine.plan.writer_indexes, machine.plan.workload
    options = [f"--directory=/{VOLUME}/changing-{int(origin)}", f"--files={2 * len(writers)}"]
    options += ["--min-size=16MiB", "--max-size=64MiB", f"--output={output}"]
    options += [f"--start-at={origin}", f"--duration={workload.duration_s:.0f}s"]
    options += [f"--interval={workload.writers.think_s:.0f}s"]
    options += [f"--host-index={writers.index(host.index)}", f"--host-count={len(writers)}"]
    return [
        machine.spawn(host, ["heronfs-bench", *command, *options])
        for command in (["write"], ["read", "--zipf=0"])
    ]


def inject_faults(machine: Machine, origin: float) -> None:
    workload = machine.plan.workload
    for event in plan_faults(workload, set(workload.client_indexes)):
        for host in machine.hosts:
            if host.index in event.host_indexes:
                time.sleep(max(0, origin + event.at_s - time.time()))
                getattr(machine, event.action)(host)


def evict_periodically(machine: Machine) -> None:
    for host in itertools.cycle(machine.hosts):
        evict_page_cache(host.disk_directory)
        time.sleep(EVICTION_PERIOD_S / len(machine.hosts))


def run_load(machine: Machine, origin: float, output_directory: Path) -> None:
    workload = machine.plan.workload
    if any(fault.kind != "power_off" for fault in workload.faults):
        raise ValueError("expected only faults of kind power_off")
    machine.limit_disks()
    output = output_directory / f"reads-{machine.index}.jsonl"
    jobs = [job for host in machine.readers for job in start_jobs(machine, host, origin, output)]
    output = output_directory / f"changing-{machine.index}.jsonl"
    writers = [host for host in machine.hosts if host.index in machine.plan.writer_indexes]
    writer_jobs = [job for host in writers for job in start_writer(machine, host, origin, output)]
    if time.time() > origin:
        raise RuntimeError(f"the setup ended {time.time() - origin:.1f} s after the origin")
    threading.Thread(target=inject_faults, args=(machine, origin), daemon=True).start()
    threading.Thread(target=evict_periodically, args=(machine,), daemon=True).start()

    def is_running() -> bool:
        if jobs:
            return any(job.poll() is None for job in jobs)
        return time.time() < origin + workload.duration_s + DRAIN_S

    record_samples(machine, origin, is_running, output_directory / f"load-{machine.index}.json.gz")
    wait_for_success(jobs + writer_jobs)
