"""Short runs of the randomized checks, and tests that they reject wrong results."""

import os
import subprocess
import sys

import pytest

from audit.hosts import BLKIO_ROOT
from audit.lock_history import check_counter
from audit.mount_check import check_log, check_state
from differential.compare import replay_trace
from differential.generate import generate_trace
from local_cluster import BINARY, REPOSITORY

RUN_TIMEOUT_S = 600

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace needs root")


def run_module(*arguments):
    argv = [sys.executable, "-m", *map(str, arguments)]
    subprocess.run(argv, cwd=REPOSITORY / "tests", timeout=RUN_TIMEOUT_S, check=True)


def test_mount_agrees_with_a_local_directory():
    run_module("differential", "--sequences", 100, "--minimize-s", 5)


@requires_root
def test_edited_and_copied_files_keep_their_bytes_under_faults(tmp_path):
    run_module("audit", "run", tmp_path, "--program", BINARY, "--peers", 12, "--duration-s", 10)


@requires_root
def test_two_mounts_lose_no_acknowledged_byte_under_faults(tmp_path):
    run_module("audit", "mounts", tmp_path, "--program", BINARY, "--peers", 7, "--duration-s", 10)


@requires_root
def test_no_marker_or_sync_succeeds_beside_a_lost_draft(tmp_path):
    run_module("audit", "drafts", tmp_path, "--program", BINARY, "--peers", 3, "--duration-s", 5)


@requires_root
def test_release_waits_for_the_close_of_a_killed_holder(tmp_path):
    options = ("--peers", 3, "--filter", "delayed_close_of_a_killed_holder")
    run_module("audit", "scenarios", tmp_path, "--program", BINARY, *options)


@requires_root
def test_killed_lock_holders_lose_no_update(tmp_path):
    run_module("audit", "locks", tmp_path, "--program", BINARY, "--peers", 5, "--duration-s", 12)


@requires_root
def test_requests_of_many_killed_lock_holders_end(tmp_path):
    options = ("--peers", 5, "--lock-workload", "killed-holders", "--duration-s", 55)
    run_module("audit", "locks", tmp_path, "--program", BINARY, *options)


@requires_root
def test_request_with_an_unknown_outcome_does_not_follow_a_later_one(tmp_path):
    options = ("--peers", 9, "--filter", "order_of_a_delayed_request")
    run_module("audit", "scenarios", tmp_path, "--program", BINARY, *options)


@requires_root
@pytest.mark.skipif(not BLKIO_ROOT.exists(), reason="the hosts need the blkio cgroup")
def test_warm_caches_serve_no_replaced_or_removed_file(tmp_path):
    options = ("--peers", 6, "--filter", "replacement_of_cached_files")
    run_module("audit", "scenarios", tmp_path, "--program", BINARY, *options)


def test_differential_check_detects_an_acknowledged_write_that_is_not_saved(tmp_path):
    failure = replay_trace(generate_trace(0, 60), [tmp_path, tmp_path / "missing"])
    assert failure.kind == "acknowledgement"


def build_record(kind, content, start, error=None):
    times = {"start": start, "end": start + 1}
    return {"job": "job", "kind": kind, "content": content, "error": error} | times


@pytest.mark.parametrize(
    ("log", "read", "expected"),
    [
        ("ab", "ab", []),
        ("abc", "abc", []),
        ("a", "ab", ["lost append"]),
        ("abcc", "ab", ["repeated append"]),
        ("ba", "ab", ["append after a later one"]),
        ("abd", "ab", ["line that no job appended here"]),
        ("ab", "a", ["stale read"]),
        ("ab", "abb", ["read of a wrong or repeated line"]),
    ],
)
def test_history_check_of_a_log(log, read, expected):
    records = [
        build_record("append", "a", 0),
        build_record("append", "b", 2),
        build_record("append", "c", 4, "EIO"),
        build_record("read", list(read), 20),
    ]
    assert [kind for kind, _ in check_log(list(log), records)] == expected


def test_history_check_accepts_only_the_last_acknowledged_state_or_a_later_one():
    records = [
        build_record("overwrite", "a", 0),
        build_record("remove", None, 2),
        build_record("replace", "c", 4, "EIO"),
    ]
    accepted = [it for it in ["a", None, "c", ""] if not list(check_state(it, records))]
    assert accepted == [None, "c"]


@pytest.mark.parametrize(
    ("reads", "final_value", "expected"),
    [
        ((0, 1, 1), 2, []),
        ((0, 1, 2), 3, []),
        ((0, 1, 1), 1, ["increment that the final counter lacks"]),
        ((0, 0, 1), 2, ["increment that a later job has not seen"]),
        ((0, 1, 0), 1, ["two increments of one value", "increment that a later job has not seen"]),
    ],
)
def test_history_check_of_a_counter_whose_second_job_is_killed(reads, final_value, expected):
    records = [
        {"read": read, "exit_code": exit_code, "error": "", "start": start, "end": start + 1}
        for read, exit_code, start in zip(reads, (0, -9, 0), (0, 2, 4), strict=True)
    ]
    assert [kind for kind, _ in check_counter(records, final_value)] == expected
