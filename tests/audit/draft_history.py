"""Runs jobs on a mount whose cache disk fills and fails, and whose daemon is stopped and killed.

A marker must follow its job's output. After a successful `sync FILE` that output must be in the
cluster, and after a successful sync of the mount point at least in a recovery file.
"""

import fcntl
import itertools
import json
import random
import struct
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from audit import draft_jobs
from audit.cluster import COMMAND_TIMEOUT_S, Cluster, Record, wait_until
from audit.draft_jobs import OUTPUT_BYTES, WRITER_KINDS, build_output
from audit.mount_check import Violation, load_records
from audit.queue_jobs import log_record
from local_cluster import pause_processes

FAULT_KINDS = ["full_disk", "failing_disk", "stop_mount", "kill_mount", "outage"]
MOUNT_TIMEOUT_S = 2
# What follows the program, by the name of the job. One job syncs the mount point, since a
# failure is reported to only one such call.
SCRIPTS = {
    "marker": '"$@" && mkdir "$NAME.done"',
    "status": '"$@" && mv "../pending/$NAME" "$NAME.done"',
    "file-sync": '"$@" && sync "$NAME"',
    "mount-sync": '"$@" "$MOUNT_POINT"',
}
LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 32
# The metadata and the directories of the cache disk are below this offset, and the drafts above.
METADATA_BYTES = 6 << 20


def limit_loop_device(mount_point: Path, limit_bytes: int) -> None:
    """Make the I/O of the device at `mount_point` fail beyond `limit_bytes`, unless that is 0."""
    device = subprocess.check_output(["findmnt", "-no", "SOURCE", mount_point], text=True).strip()
    with open(device, "r+b") as file:
        status = bytearray(fcntl.ioctl(file, LOOP_GET_STATUS64, bytes(232)))
        struct.pack_into("Q", status, LOOP_SIZE_LIMIT_OFFSET, limit_bytes)
        fcntl.ioctl(file, LOOP_SET_STATUS64, bytes(status))


@contextmanager
def mount_cache_disk(cache: Path) -> Iterator[None]:
    image = cache.with_suffix(".image")
    cache.mkdir()
    argv = ["mkfs.ext4", "-q", "-b4096", "-N8192", "-O^has_journal", str(image), "120m"]
    subprocess.run(argv, check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop,errors=continue", image, cache], check=True)
    try:
        for name in "heronfs-spool-0", "heronfs-recovery-0":
            (cache / name).mkdir()
            paths = [cache / name / f"{index:0200}" for index in range(2000)]
            for operation in Path.touch, Path.unlink:
                for path in paths:
                    operation(path)
        (cache / "ballast").write_bytes(bytes(METADATA_BYTES))
        subprocess.run(["sync", "--file-system", cache], check=True)
        yield
    finally:
        subprocess.run(["umount", "--lazy", cache], check=True)
        image.unlink()


def start_mount(cluster: Cluster) -> None:
    options = ("--cache-dir", cluster.directory / "cache", "--cache-size", 0)
    cluster.start_mount("mount", options=(*options, "--timeout", MOUNT_TIMEOUT_S))


def inject_fault(cluster: Cluster, kind: str, duration_s: float) -> None:
    cache, mount_point = cluster.directory / "cache", cluster.directory / "mount"
    match kind:
        case "full_disk":
            with open(cache / "filler", "wb", 0) as filler, suppress(OSError):
                while True:
                    filler.write(bytes(1 << 16))
            time.sleep(duration_s)
            (cache / "filler").unlink()
        case "failing_disk":
            limit_loop_device(cache, METADATA_BYTES)
            deadline = time.monotonic() + duration_s
            # This is what the kernel's writeback and memory pressure do, only more often.
            while time.monotonic() < deadline:
                for path in cache.glob("heronfs-spool-*/*.data"):
                    argv = ["dd", f"of={path}", "oflag=nocache", "conv=notrunc,nocreat", "count=0"]
                    for command in ["sync", str(path)], argv:
                        subprocess.run(command, capture_output=True, stdin=subprocess.DEVNULL)
                time.sleep(0.005)
            limit_loop_device(cache, 0)
        case "stop_mount" | "kill_mount":
            daemon = cluster.daemons["mount"]
            (daemon.terminate if kind == "stop_mount" else daemon.kill)()
            daemon.wait(COMMAND_TIMEOUT_S)
            subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
            mount_point.rmdir()
            start_mount(cluster)
        case "outage":
            with pause_processes([peer.pid for peer in cluster.peers.values()]):
                time.sleep(MOUNT_TIMEOUT_S + duration_s)


def run_job(cluster: Cluster, job: str, seed: int, stop: threading.Event) -> None:
    """Each step has its own session, and stays on the mount on which it has started."""
    generator, mount_point = random.Random(f"{seed} {job}"), cluster.directory / "mount"
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        kind, name = generator.choice(WRITER_KINDS), f"{job}-{number}"
        paths = {f"/data/{job}/{name}": bytes(OUTPUT_BYTES)}
        if job == "status":
            paths[f"/data/pending/{name}"] = b"done"
        for path, content in paths.items():
            cluster.run_checked("put", "-", path, input=content)
        argv = ["sh", "-c", f"cd $MOUNT_POINT/data/{job} && {SCRIPTS[job]}", "sh", sys.executable]
        result = subprocess.run(
            [*argv, "-I", "-S", draft_jobs.__file__, kind, name],
            env={"PATH": "/usr/bin:/bin", "NAME": name, "MOUNT_POINT": str(mount_point)},
            start_new_session=True,
            capture_output=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        record = {"job": job, "kind": kind, "name": name, "exit_code": result.returncode}
        log_record(cluster.directory / f"job-{job}.jsonl", record)


def record_draft_history(cluster: Cluster, seed: int, duration_s: float) -> None:
    """Write the logs, the `final` tree and the `recovery` files to the cluster's directory."""
    directory, generator, stop = cluster.directory, random.Random(seed), threading.Event()
    with mount_cache_disk(directory / "cache"), ThreadPoolExecutor(len(SCRIPTS)) as pool:
        start_mount(cluster)
        jobs = [pool.submit(run_job, cluster, job, seed, stop) for job in SCRIPTS]
        deadline = time.monotonic() + duration_s
        try:
            while time.monotonic() < deadline:
                for kind in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
                    time.sleep(generator.uniform(0.2, 1))
                    inject_fault(cluster, kind, generator.uniform(0.5, 2))
                    log_record(directory / "faults.jsonl", {"kind": kind})
            logs = [directory / f"job-{job}.jsonl" for job in SCRIPTS]
            wait_until(lambda: all(map(has_successful_step, logs)), COMMAND_TIMEOUT_S)
        finally:
            stop.set()
        for job in jobs:
            job.result()

        def is_queue_empty() -> bool:
            files = cluster.query_records("recovery", "list", "--cache-dir", directory / "cache")
            return all(file["state"] != "queued" for file in files)

        assert wait_until(is_queue_empty, COMMAND_TIMEOUT_S), "commits stay queued without a fault"
        cluster.daemons["mount"].terminate()
        cluster.daemons["mount"].wait(COMMAND_TIMEOUT_S)
        (directory / "recovery").mkdir()
        for path in (directory / "cache/heronfs-recovery-0").iterdir():
            # A file that the disk has left unreadable counts as lost.
            with suppress(OSError):
                (directory / "recovery" / path.name).write_bytes(path.read_bytes())
    cluster.run_checked("get", "-r", "/data", directory / "final")
    (directory / "listing.jsonl").write_bytes(cluster.run_checked("ls", "-R", "--json", "/data"))


def has_successful_step(log_path: Path) -> bool:
    return log_path.exists() and '"exit_code": 0' in log_path.read_text()


def check_step(directory: Path, step: Record, entries: dict[str, Record]) -> Iterator[Violation]:
    """`entries` are those of the final volume, by path."""
    job, name = step["job"], step["name"]
    path, description = f"/data/{job}/{name}", f"{name} ({step['kind']})"
    is_saved = (directory / "final" / job / name).read_bytes() == build_output(name)
    for marker in filter(None, (entries.get(f"{path}.{it}") for it in ("done", "early"))):
        # A renamed file keeps its version.
        is_ordered = marker["size"] > 0 or int(marker["version"]) > int(entries[path]["version"])
        if not (is_saved and is_ordered):
            yield "marker before its data", description
    if step["exit_code"] == 0 and not is_saved:
        recovery_paths = (directory / "recovery").glob(f"*-{name}")
        is_kept = any(it.read_bytes() == build_output(name) for it in recovery_paths)
        if job != "mount-sync" or not is_kept:
            yield "success with lost bytes", description


def print_draft_report(directory: Path) -> int:
    """Check the history in `directory`, and return the number of violations."""
    steps = [step for job in SCRIPTS for step in load_records(directory / f"job-{job}.jsonl")]
    lines = (directory / "listing.jsonl").read_text().splitlines()
    entries = {entry["path"]: entry for entry in map(json.loads, lines)}
    violations = [it for step in steps for it in check_step(directory, step, entries)]
    for job in SCRIPTS:
        outcomes = Counter(step["exit_code"] == 0 for step in steps if step["job"] == job)
        print(f"{job}: {outcomes[True]} steps succeeded, {outcomes[False]} failed")
        if not outcomes[True]:
            violations.append(("no progress", job))
    for kind, details in violations:
        print(f"{kind}: {details}")
    return len(violations)
