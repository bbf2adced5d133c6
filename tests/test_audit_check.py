"""The checker in `audit` reports each kind of violation, and accepts the history without it."""

import pytest

from audit.check import check_history
from audit.clients import describe_content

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


def build_upload(start, copy_count):
    return {"type": "upload", "start": start, "end": start + 1, "copy_count": copy_count}


def build_stability(is_stable, neighbor_count):
    return {"type": "stability", "is_stable": is_stable, "neighbor_count": neighbor_count}


def build_fault(kind, targets, start):
    fault = {"type": "fault", "kind": kind, "targets": targets, "repair_s": 1, "exited": []}
    return fault | {"start": start, "end": start + 3}


HISTORY = [
    build_write(0, b"old"),
    build_write(10, b"new"),
    build_write(20, b"refused", "unavailable"),
    build_write(40, None),
    build_fault("kill_many", [0, 1, 2], 19),
    build_fault("wipe", [0, 1], 29),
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
