"""The checker in `audit` reports each kind of violation, and accepts the history without it."""

import random

import pytest

from audit.archive import PLAINTEXT_MARKER, generate_content
from audit.campus import Campus
from audit.check import check_history, print_report
from audit.clients import describe_content
from audit.disk_audit import classify_moves, find_duplicates, find_files_containing
from audit.suite import Checker, describe_result, parse_report

PATH = "/data/0/a"


def build_write(start, content, outcome="ok"):
    versions = {PATH: describe_content(content)}
    request = {"type": "write", "kind": "edit", "interface": "cli", "versions": versions}
    return request | {"start": start, "end": start + 1, "outcome": outcome}


def build_read(start, content, **fields):
    request = {"type": "read", "kind": "read", "interface": "cli", "path": PATH, "range_index": 0}
    result = {"outcome": "absent"}
    if content is not None:
        result = {"outcome": "ok", "digest": describe_content(content)["digests"][0]}
    return request | result | {"start": start, "end": start + 0.5} | fields


def build_log(ids):
    return {"type": "log", "path": "/log", "ids": ids}


def build_disks(copy_count):
    return {"type": "disks", "copy_counts": {str(copy_count): 1}, "missing_blobs": []}


def build_upload(start, copy_count, **fields):
    request = {"type": "upload", "interface": "cli", "start": start, "end": start + 1}
    return request | {"copy_count": copy_count} | fields


def build_sample(start, copy_count):
    return build_upload(start, copy_count, type="sample")


def build_fsck(*reported, max_undercount=0):
    """The file has one chunk with 6 copies, and one whose fifth copy appears during the command."""
    file = {"reported": reported, "fewest": {"4": 1, "6": 1}, "most": {"5": 1, "6": 1}}
    record = {"type": "fsck", "start": 0, "options": [], "max_undercount": max_undercount}
    return record | {"files": {PATH: file}}


def build_result(actual):
    return {"type": "result", "promise": "plaintext", "actual": actual, "expected": []}


def build_stability(is_stable, neighbor_count):
    return {"type": "stability", "is_stable": is_stable, "neighbor_count": neighbor_count}


def build_fault(kind, targets, start):
    fault = {"type": "fault", "kind": kind, "targets": targets, "repair_s": 1, "exited": []}
    return fault | {"start": start, "end": start + 3, "repaired_at": start + 4}


HISTORY = [
    build_write(0, b"old"),
    build_write(10, b"new"),
    build_write(20, b"refused", "unavailable"),
    build_write(40, None),
    build_fault("kill_many", [0, 1, 2], 19),
    build_fault("wipe", [0, 1], 29),
    build_fault("mass_shutdown", [0, 1, 2], 34),
    {"type": "append", "interface": "m", "path": "/log", "id": "1", "outcome": "ok"}
    | {"start": 0, "end": 1},
]
DESCRIPTOR = {"kind": "descriptor", "opened_at": 5}


@pytest.mark.parametrize(
    ("promise", "valid", "invalid"),
    [
        ("bytes", build_read(12, b"new"), build_read(12, b"nld")),
        ("bytes", build_read(25, b"new"), build_read(25, b"refused")),
        ("freshness", build_read(10.5, b"old"), build_read(12, b"old")),
        ("freshness", build_read(42, None), build_read(12, None)),
        ("freshness", build_read(39, b"new"), build_read(42, b"new")),
        ("lease", build_read(20, b"old", **DESCRIPTOR), build_read(22, b"old", **DESCRIPTOR)),
        (
            "availability",
            build_read(20, None, outcome="unavailable"),
            build_read(30, None, outcome="unavailable"),
        ),
        ("availability", build_read(35, b"new"), build_read(35, None, outcome="unavailable")),
        ("drop", build_sample(20, 3), build_sample(20, 2)),
        ("drop", build_sample(32.5, 1), build_sample(32.5, 0)),
        ("drop", build_sample(32.5, 2), build_sample(50, 2)),
        ("placement", *(build_upload(30, 6, always_on_count=count) for count in (2, 1))),
        ("placement", *(build_upload(start, 6, always_on_count=1) for start in (20, 35))),
        ("fsck", build_fsck({"5": 1, "6": 1}), build_fsck({"6": 2})),
        ("fsck", build_fsck({"4": 1, "6": 1}), build_fsck({"4": 1, "5": 1})),
        ("fsck", *(build_fsck({count: 1, "6": 1}, max_undercount=1) for count in "32")),
        ("fsck", build_fsck({"4": 1, "6": 1}), build_fsck({"6": 1})),
        ("fsck", build_fsck({"4": 1, "6": 1}), build_fsck()),
        ("fsck", build_fsck({"4": 1, "6": 1}), build_fsck(*[{"4": 1, "6": 1}] * 2)),
        ("plaintext", build_result([]), build_result(["chunks/a-1-1.0.100"])),
        ("append", build_log(["1"]), build_log([])),
        ("append", build_log(["1"]), build_log(["1", "1"])),
        ("copies", build_disks(3), build_disks(2)),
        ("copies", build_disks(6), build_disks(7)),
        ("acknowledgement", build_upload(20, 3), build_upload(20, 2)),
        ("acknowledgement", build_upload(30, 1), build_upload(30, 0)),
        ("stability", build_stability(True, 48), build_stability(False, 48)),
        ("stability", build_stability(True, 48), build_stability(True, 49)),
    ],
)
def test_violation_is_reported(promise, valid, invalid):
    assert list(check_history([*HISTORY, valid])) == []
    assert [text.split(":")[0] for text in check_history([*HISTORY, invalid])] == [promise]


@pytest.mark.parametrize(
    ("is_append", "start", "fields", "expected"),
    [
        (True, 14, DESCRIPTOR, []),
        (False, 14, DESCRIPTOR, ["bytes"]),
        (True, 11, DESCRIPTOR, ["bytes"]),
        (True, 14, DESCRIPTOR | {"opened_at": 10}, ["bytes"]),
        (True, 14, {}, ["bytes"]),
        (True, 32, DESCRIPTOR, ["lease"]),
    ],
)
def test_only_an_open_descriptor_follows_a_rename_and_an_append(is_append, start, fields, expected):
    target = "/data/0/b"
    renamed = {PATH: None, target: describe_content(b"old")}
    appended = {target: describe_content(b"old, new")}
    history = [
        build_write(0, b"old"),
        build_write(8, None) | {"kind": "rename", "versions": renamed},
        build_write(12, None) | {"versions": appended, "is_append": is_append},
        build_write(20, None) | {"versions": {target: None}},
        build_read(start, b"old, new", **fields),
    ]
    assert [text.split(":")[0] for text in check_history(history)] == expected


def test_planted_plaintext_and_duplicate_are_found_on_any_disk(tmp_path):
    campus = Campus(tmp_path, tmp_path, peer_count=2, chunk_bytes=1 << 16)
    stores = [it / "chunks" for index in (0, 1) for it in campus.list_storage_directories(index)]
    for store in stores:
        store.mkdir(parents=True)
    for store in stores[:2]:
        (store / "a-1-1.0.100").write_bytes(random.randbytes(100))
    assert find_files_containing(PLAINTEXT_MARKER, stores) == find_duplicates(campus) == []
    planted_path = stores[-1] / "a-1-1.0.100"
    planted_path.write_bytes(generate_content(random.Random(0), 1 << 17)[1 << 16 :])
    assert find_files_containing(PLAINTEXT_MARKER, stores) == [str(planted_path)]
    assert find_duplicates(campus) == ["a-1-1.0 on peer 1"]


@pytest.mark.parametrize(
    ("previous", "current", "expected"),
    [
        ({0, 4, 5}, {0, 1, 5}, ["urgent_moves"]),
        ({0, 1, 5}, {0, 1, 2}, ["tier_moves"]),
        ({0, 1, 5}, {0, 1, 6}, ["merges"]),
        ({0, 1, 5}, {0, 1, 7}, ["other_moves"]),
        ({0, 1, 5}, {0, 1, 5}, []),
    ],
)
def test_moves_are_classified_by_tier_and_by_the_holders_of_the_segment(
    previous, current, expected
):
    others = {"a-1-1.63": {0, 1, 6}, "a-1-1.64": {0, 1, 7}}
    holders = ({"a-1-1.0": it} | others for it in (previous, previous, current))
    assert list(classify_moves(*holders, {0, 1, 2, 3})) == expected


@pytest.mark.parametrize(
    ("content", "move_count", "exit_code", "expected"),
    [
        (b"new", 1, 0, "passed"),
        (b"old", 1, 1, "VIOLATED"),
        (b"new", 0, 0, "INCOMPLETE: no merges"),
        (b"new", 1, 1, "ERROR: exit code 1"),
        (b"new", 1, 124, "TIMEOUT"),
    ],
)
def test_suite_passes_only_a_whole_run_that_has_exercised_its_features(
    capsys, content, move_count, exit_code, expected
):
    features = {"type": "features", "counts": {"merges": move_count}}
    print_report([*HISTORY[:-1], features, build_read(12, content)])
    summary = parse_report(capsys.readouterr().out)
    assert (summary.operation_count, summary.fault_count) == (5, 3)
    assert describe_result(Checker("", "", ("merges", "wipe")), summary, exit_code) == expected
