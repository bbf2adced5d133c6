"""Records a history under faults and checks it, or checks a saved one. Recording needs root."""

import argparse
import json
import os
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from audit.campus import start_campus
from audit.campus_history import record_campus_history
from audit.check import load_history, print_report
from audit.cluster import start_cluster
from audit.draft_history import print_draft_report, record_draft_history
from audit.faults import generate_faults
from audit.host_faults import generate_host_faults
from audit.hosts import start_hosts
from audit.lock_history import LOCK_WORKLOADS, print_lock_report, record_lock_history
from audit.mount_check import print_mount_report
from audit.mount_history import record_mount_history
from audit.record import record_history
from audit.scenarios import run_scenarios
from audit.suite import run_suite

ISOLATED_VARIABLE = "HERONFS_AUDIT_ISOLATED"


def enter_private_namespaces() -> None:
    if ISOLATED_VARIABLE not in os.environ:
        os.environ[ISOLATED_VARIABLE] = "1"
        shell = ["sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable]
        os.execvp("unshare", ["unshare", "--net", "--mount", *shell, *sys.orig_argv[1:]])


def print_totals(directory: Path, job_pattern: str, violation_count: int) -> int:
    """Return the exit code."""
    logs = {path.stem: path.read_text().splitlines() for path in directory.glob(job_pattern)}
    jobs = logs.keys() - {"faults", "kills", "listing"}
    faults = map(json.loads, (directory / "faults.jsonl").read_text().splitlines())
    print("operations:", sum(len(logs[job]) for job in jobs))
    print("faults:", dict(Counter(fault["kind"] for fault in faults)))
    print("violations:", violation_count)
    return int(violation_count > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "command",
        choices=[
            "run",
            "check",
            "scenarios",
            "mounts",
            "drafts",
            "locks",
            "hosts",
            "campus",
            "all",
        ],
    )
    parser.add_argument("directory", type=Path, help="a new directory, which is kept")
    parser.add_argument("--program", type=Path, default="../target/release/heronfs")
    parser.add_argument("--next-program", type=Path, help="to which `hosts` upgrades its peers")
    parser.add_argument("--previous-program", type=Path, help="from which `campus` upgrades")
    parser.add_argument("--shutdown", action="store_true", help="of 43%% of the peers of `campus`")
    parser.add_argument("--lock-workload", choices=LOCK_WORKLOADS, default="three-mounts")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--peers", type=int, default=30, help="a swarm has 20")
    parser.add_argument("--chunk-bytes", type=int, default=256 << 10)
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--bandwidth-limit", help="of each peer, so that repairs overlap faults")
    parser.add_argument("--filter", default="", help="a pattern for the scenarios or checkers")
    suite = parser.add_argument_group("options of `all`")
    suite.add_argument("--bench-program", type=Path, default="../target/release/heronfs-bench")
    suite.add_argument("--seeds", type=int, nargs="+", default=[0], help="each gets every checker")
    suite.add_argument("--time-limit-s", type=float, default=1800, help="of each checker")
    options = parser.parse_args()
    if options.command == "all":
        return int(not run_suite(options))
    program, directory = options.program.resolve(), options.directory.resolve()
    if options.command != "check":
        enter_private_namespaces()
    if options.command == "scenarios":
        return int(run_scenarios(program, directory, options.peers, options.filter) > 0)
    if options.command == "mounts":
        with start_cluster(program, directory, options.peers, options.chunk_bytes) as cluster:
            record_mount_history(cluster, options.seed, options.duration_s)
        return print_totals(directory, "*.jsonl", print_mount_report(directory))
    if options.command == "drafts":
        with start_cluster(program, directory, options.peers, options.chunk_bytes) as cluster:
            record_draft_history(cluster, options.seed, options.duration_s)
        return print_totals(directory, "job-*.jsonl", print_draft_report(directory))
    if options.command == "locks":
        with start_cluster(program, directory, options.peers, options.chunk_bytes) as cluster:
            workload = LOCK_WORKLOADS[options.lock_workload]
            record_lock_history(cluster, workload, options.seed, options.duration_s)
        return print_totals(directory, "jobs-*", print_lock_report(directory))
    if options.command == "run":
        limit = ["--bandwidth-limit", options.bandwidth_limit] if options.bandwidth_limit else []
        with start_cluster(
            program, directory, options.peers, options.chunk_bytes, *limit
        ) as cluster:
            faults = partial(generate_faults, cluster)
            record_history(cluster, options.seed, options.duration_s, faults)
    if options.command == "hosts":
        with start_hosts(program, directory, options.peers, options.chunk_bytes) as hosts:
            hosts.next_program = options.next_program
            faults = partial(generate_host_faults, hosts)
            record_history(hosts, options.seed, options.duration_s, faults)
    if options.command == "campus":
        with start_campus(
            program, options.previous_program, directory, options.peers, options.chunk_bytes
        ) as campus:
            record_campus_history(campus, options.seed, options.duration_s, options.shutdown)
    return int(print_report(load_history(directory)) > 0)


sys.exit(main())
