"""Records the history of jobs on two mounts while peers and mounts fail."""

import json
import multiprocessing
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.context import ForkProcess
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.cluster import COMMAND_TIMEOUT_S, FIRST_GROUP_ID, Cluster, wait_until
from audit.faults import cut_connections
from audit.mount_jobs import JOB_NAMES, Job, rotate_directories
from audit.queue_jobs import BATCH_JOB_NAMES, log_record, run_batch_job
from audit.stuck_processes import describe_stuck_jobs
from local_cluster import pause_processes

MOUNT_GROUP_IDS = {"first-mount": FIRST_GROUP_ID - 1, "second-mount": FIRST_GROUP_ID - 2}
FAULT_KINDS = [
    *("kill_peers", "kill_all", "pause_peers", "pause_mount", "cut_mount", "kill_mount"),
    *("outage", "kill_mount_in_outage"),
]
# Some faults outlast it, so that commits fail or have an unknown outcome.
MOUNT_TIMEOUT_S = 4
FAULT_DURATIONS_S = [0.3, 1, 1, 2, 5, 12]
# This share of the run, at its start, has no fault.
FAULT_FREE_SHARE = 0.2


def start_mount(cluster: Cluster, name: str) -> Path:
    options = ("--timeout", MOUNT_TIMEOUT_S)
    return cluster.start_mount(name, group_id=MOUNT_GROUP_IDS[name], options=options)


@contextmanager
def kill_mount(cluster: Cluster, mount: str) -> Iterator[None]:
    """Kill the daemon, and start the next one after the block."""
    cluster.daemons[mount].kill()
    cluster.daemons[mount].wait()
    log_record(cluster.directory / "kills.jsonl", {"mount": mount})
    yield
    subprocess.run(["umount", "--lazy", cluster.directory / mount], capture_output=True)
    (cluster.directory / mount).rmdir()
    start_mount(cluster, mount)


@contextmanager
def inject_fault(cluster: Cluster, kind: str, generator: random.Random) -> Iterator[None]:
    all_indexes = list(range(cluster.peer_count))
    indexes = all_indexes if kind == "kill_all" else generator.sample(all_indexes, 2)
    mount = generator.choice(list(MOUNT_GROUP_IDS))
    match kind:
        case "kill_peers" | "kill_all":
            for index in indexes:
                cluster.stop_peer(index)
            yield
            for index in indexes:
                cluster.start_peer(index)
        case "pause_peers":
            with pause_processes([cluster.peers[index].pid for index in indexes]):
                yield
        case "pause_mount":
            with pause_processes([cluster.daemons[mount].pid]):
                yield
        case "cut_mount":
            with cut_connections([([MOUNT_GROUP_IDS[mount]], all_indexes)]):
                yield
        case "kill_mount":
            with kill_mount(cluster, mount):
                yield
        case "outage" | "kill_mount_in_outage":
            with pause_processes([peer.pid for peer in cluster.peers.values()]):
                yield
                # The kill meets a commit that is running, or one that is queued.
                time.sleep(MOUNT_TIMEOUT_S * (1.5 if kind == "outage" else generator.uniform(0, 2)))
                if kind == "kill_mount_in_outage":
                    with kill_mount(cluster, mount):
                        pass


def run_faults(cluster: Cluster, generator: random.Random, duration_s: float) -> None:
    """Inject every kind of fault once, and repeat that until `duration_s` has passed."""
    deadline = time.monotonic() + duration_s
    with (cluster.directory / "faults.jsonl").open("w") as log:
        while time.monotonic() < deadline:
            for kind in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
                start = time.monotonic()
                with inject_fault(cluster, kind, generator):
                    time.sleep(
                        min(generator.choice(FAULT_DURATIONS_S), duration_s / len(FAULT_KINDS))
                    )
                print(json.dumps({"kind": kind, "start": start, "end": time.monotonic()}), file=log)
                time.sleep(generator.uniform(0.5, 2))


@contextmanager
def run_processes(cluster: Cluster, processes: list[ForkProcess], stop: Event) -> Iterator[None]:
    """Run `processes` until the block ends, and then download the `final` tree."""
    for process in processes:
        process.daemon = True
        process.start()
    yield
    stop.set()
    for process in processes:
        process.join(COMMAND_TIMEOUT_S)
        running_ids = [it.pid for it in processes if it.pid and it.is_alive()]
        assert process.exitcode == 0, (
            f"a job has the exit code {process.exitcode}\n"
            + describe_stuck_jobs(cluster, running_ids)
        )

    def is_queue_empty() -> bool:
        return all(it["state"] != "queued" for it in cluster.query_records("recovery", "list"))

    assert wait_until(is_queue_empty, COMMAND_TIMEOUT_S), "commits stay queued without a fault"
    # What was acknowledged must not depend on the mounts.
    for daemon in cluster.daemons.values():
        daemon.kill()
    cluster.run_checked("get", "-r", "/data", cluster.directory / "final")


def record_mount_history(cluster: Cluster, seed: int, duration_s: float) -> None:
    """Write the logs of jobs and faults, and the `final` tree, to the cluster's directory."""
    volumes = [start_mount(cluster, name) / "data" for name in MOUNT_GROUP_IDS]
    context = multiprocessing.get_context("fork")
    stop = context.Event()
    processes = [context.Process(target=rotate_directories, args=(volumes, seed, stop))]
    for index, name in enumerate(JOB_NAMES):
        generator = random.Random(f"{seed} {name}")
        job = Job(name, volumes[index % 2], cluster.directory / f"{name}.jsonl", generator)
        processes.append(context.Process(target=job.run_operations, args=(stop,)))
    for name, volume in zip(BATCH_JOB_NAMES, volumes, strict=True):
        arguments = (volume / name, cluster.directory / f"{name}.jsonl", seed, stop)
        processes.append(context.Process(target=run_batch_job, args=arguments))
    with run_processes(cluster, processes, stop):
        time.sleep(duration_s * FAULT_FREE_SHARE)
        run_faults(cluster, random.Random(seed), duration_s * (1 - FAULT_FREE_SHARE))
    (cluster.directory / "listing.jsonl").write_bytes(
        cluster.run_checked("ls", "-R", "--json", "/data")
    )
