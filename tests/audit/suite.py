"""Runs every checker concurrently, each in its own namespaces, and prints one table."""

import argparse
import ast
import itertools
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

# The exit codes of `timeout`, after SIGINT and after SIGKILL.
TIMEOUT_EXIT_CODES = (124, -9)
CLEANUP_TIMEOUT_S = 30
FRONT_ENDS = "--mount-clients 2 --s3-clients 2 --library-clients 2 --partitions"
CAMPUS_FEATURES = (
    *("striped_files", "packed_files", "snapshot_files", "reclaimed_blobs", "storage_peers"),
    *("chunks_on_further_disks", "caches_serving_hosts", "fsck_comparisons"),
)


@dataclass
class Checker:
    name: str
    # A subcommand of `audit`, or `faults` of `heronfs-bench`, and its options.
    arguments: str
    # Its report must have a positive count for each of these features or kinds of fault.
    features: tuple[str, ...] = ()


CHECKERS = [
    Checker(
        "shutdown",
        "campus --peers 28 --chunk-bytes 131072 --shutdown",
        (*CAMPUS_FEATURES, "large_peers", "mass_shutdown", "tier_moves", "urgent_moves", "merges"),
    ),
    Checker(
        "upgrade",
        "campus --peers 14 --chunk-bytes 131072 --previous-program {previous_program}",
        (*CAMPUS_FEATURES, "downgrade", "finalizations", "plaintext_files", "converted_blobs"),
    ),
    Checker(
        "disks",
        "campus --peers 14 --chunk-bytes 65536",
        (*CAMPUS_FEATURES, "hung_disk", "detected_disk_failures"),
    ),
    Checker(
        "linearizability",
        f"faults --peers 20 --index-peers 9 --cache {FRONT_ENDS}",
        ("library_operations", "mount_operations", "s3_operations", "cli_operations"),
    ),
    Checker("snapshots", f"faults --peers 9 --snapshots {FRONT_ENDS}", ("snapshot_operations",)),
    Checker("edits", "run --peers 24 --bandwidth-limit 16MiB"),
    Checker("hosts", "hosts --peers 12 --chunk-bytes 4194304"),
    Checker("mounts", "mounts --peers 9"),
    Checker("drafts", "drafts --peers 5"),
    Checker("locks", "locks --peers 9"),
    Checker("killed-holders", "locks --peers 5 --lock-workload killed-holders"),
]


@dataclass
class Summary:
    operation_count: int = 0
    fault_count: int = 0
    # It is `None` if the checker has printed no report.
    violation_count: int | None = None
    features: dict[str, int] = field(default_factory=dict)
    fault_kinds: dict[str, int] = field(default_factory=dict)


def parse_report(text: str) -> Summary:
    """Parse the output of a checker of `audit` or of `heronfs-bench faults`."""
    summary = Summary()
    for label, value in re.findall(r"^(operations|violations): (\d+)", text, re.MULTILINE):
        setattr(summary, f"{label[:-1]}_count", int(value))
    for label, value in re.findall(r"^(faults|features): [\d ]*(\{.*\})$", text, re.MULTILINE):
        setattr(summary, "fault_kinds" if label == "faults" else label, ast.literal_eval(value))
    summary.fault_count = sum(summary.fault_kinds.values())
    pattern = r"^  (Library|Cli|Mount|S3) (Snapshot)?\w+: (\{.*\})$"
    for *labels, responses in re.findall(pattern, text, re.MULTILINE):
        for name in (f"{label.lower()}_operations" for label in labels if label):
            count = sum(ast.literal_eval(responses).values())
            summary.features[name] = summary.features.get(name, 0) + count
    return summary


def describe_result(checker: Checker, summary: Summary, exit_code: int) -> str:
    counts = summary.features | summary.fault_kinds
    counts |= {"operations": summary.operation_count, "faults": summary.fault_count}
    missing = [it for it in ("operations", "faults", *checker.features) if not counts.get(it)]
    if exit_code in TIMEOUT_EXIT_CODES:
        return "TIMEOUT"
    if summary.violation_count:
        return "VIOLATED"
    if exit_code or summary.violation_count is None:
        return f"ERROR: exit code {exit_code}"
    return f"INCOMPLETE: no {', '.join(missing)}" if missing else "passed"


def run_checker(options: argparse.Namespace, checker: Checker, seed: int) -> list[object]:
    """Return its row of the table. The directory of a run that has passed is removed."""
    directory = options.directory.resolve() / f"{checker.name}-{seed}"
    verb, *arguments = (it.format(**vars(options)) for it in checker.arguments.split())
    program, duration = [sys.executable, "-u", "-m", "audit"], f"--duration-s={options.duration_s}"
    if verb == "faults":
        program, duration = [str(options.bench_program)], f"--duration={options.duration_s:.0f}s"
    command = ["timeout", "--signal=INT", f"--kill-after={CLEANUP_TIMEOUT_S}"]
    command += [str(options.time_limit_s), *program, verb, str(directory), *arguments, duration]
    command += [f"--seed={seed}", f"--program={options.program.resolve()}"]
    start, log_path = time.monotonic(), directory.with_suffix(".log")
    with log_path.open("w") as log:
        print(*command, file=log, flush=True)
        exit_code = subprocess.run(command, stdout=log, stderr=log).returncode
    summary = parse_report(log_path.read_text(errors="replace"))
    result = describe_result(checker, summary, exit_code)
    if result == "passed":
        shutil.rmtree(directory)
    print(f"{log_path}: {result}", file=sys.stderr, flush=True)
    features = ", ".join(f"{name} {count:,}" for name, count in sorted(summary.features.items()))
    return [
        *(checker.name, seed, round(time.monotonic() - start), f"{summary.operation_count:,}"),
        *(summary.fault_count, summary.violation_count, result, features),
    ]


def run_suite(options: argparse.Namespace) -> bool:
    """Return whether every run has passed."""
    checkers = [checker for checker in CHECKERS if re.search(options.filter, checker.name)]
    for option in ("program", "bench_program", "previous_program"):
        path = getattr(options, option)
        if not (path and path.is_file()):
            sys.exit(f"--{option.replace('_', '-')} is {path}, expected the path of a program")
    if not checkers:
        sys.exit(f"--filter {options.filter!r} matches none of {[it.name for it in CHECKERS]}")
    options.directory.mkdir(parents=True)
    runs = list(itertools.product(checkers, options.seeds))
    with ThreadPoolExecutor(len(runs)) as pool:
        rows = list(pool.map(lambda run: run_checker(options, *run), runs))
    print("| checker | seed | seconds | operations | faults | violations | result | features |")
    print("|---" * len(rows[0]) + "|")
    for row in rows:
        print("|", " | ".join(map(str, row)), "|")
    return all(row[-2] == "passed" for row in rows)
