"""`heronfs recovery` on the files of failed commits."""

import errno
import json
import os
from pathlib import Path

import pytest

from mount_helpers import MIB, create_directory, expect_errno, list_recovery_files

BASE = bytes(range(256)) * (MIB // 256)
EDITED = BASE[:1000] + b"edit" + BASE[1004:]


@pytest.fixture
def directory(cluster, prefix, tmp_path):
    with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path):
        yield create_directory(cluster, tmp_path / "mount", prefix)


@pytest.fixture
def run_recovery(cluster, tmp_path):
    def run_command(*arguments, exit_code=0):
        result = cluster.run("recovery", *arguments, "--json", "--cache-dir", tmp_path, check=False)
        assert result.returncode == exit_code, result.stderr
        return [json.loads(line) for line in result.stdout.splitlines()]

    return run_command


def fail_edit(directory, name: str = "file") -> None:
    directory.write_remote(name, BASE)
    with expect_errno(errno.ESTALE), open(directory / name, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"edit", 1000)
        directory.write_remote(name, b"remote")


@pytest.mark.parametrize("is_complete", [True, False])
def test_conflicting_edit_is_stored_only_elsewhere_or_by_force(
    directory, run_recovery, is_complete
):
    for name in "first", "second":
        fail_edit(directory, name)
    first, second = run_recovery("list")
    assert (first["state"], first["size"], first["complete"]) == ("failed", MIB, True)
    assert first["path"] == f"{directory.remote_path}/first" and "version" in first["reason"]
    if not is_complete:
        for path in (Path(it["local_path"]) for it in (first, second)):
            path.write_bytes(bytes(1000) + b"edit" + bytes(MIB - 1004))
            Path(f"{path}.ranges").write_text("1000 4\n")

    run_recovery("store", first["name"], exit_code=7)
    run_recovery("store", first["name"], f"{directory.remote_path}/second", exit_code=7)
    [stored] = run_recovery("store", first["name"], f"{directory.remote_path}/copy")
    assert stored["size"] == MIB
    run_recovery("store", second["local_path"], "--force")
    contents = [directory.read_remote(name) for name in ("first", "copy", "second")]
    assert contents == [b"remote", EDITED, EDITED]
    assert run_recovery("list") == []


def test_discard_removes_only_known_files(directory, run_recovery, tmp_path):
    fail_edit(directory)
    [failed] = run_recovery("list")
    (tmp_path / "other").touch()
    for name in "../other", tmp_path / "other":
        run_recovery("discard", failed["name"], name, exit_code=2)
    assert run_recovery("discard", failed["name"]) == [failed]
    assert list_recovery_files(tmp_path) == [] and (tmp_path / "other").exists()
    assert list(tmp_path.rglob("origin-*")) == []


def test_files_of_release_0_2_0_are_stored_at_a_given_path(directory, run_recovery, tmp_path):
    recovery_directory = tmp_path / f"heronfs-recovery-{os.geteuid()}"
    files = {"1-whole": b"whole", "2-edit": b"\0\0XY\0", "2-edit.ranges": b"2 2\r\n\r\n"}
    for name, content in (files | {"3-edit.partial": b"\0Z"}).items():
        (recovery_directory / name).write_bytes(content)
    listed = [(it["name"], it["path"], it["complete"]) for it in run_recovery("list")]
    assert listed == [
        ("1-whole", None, True),
        ("2-edit", None, False),
        ("3-edit.partial", None, False),
    ]

    path = f"{directory.remote_path}/file"
    run_recovery("store", "1-whole", exit_code=2)
    run_recovery("store", "2-edit", path, "--force", exit_code=3)
    run_recovery("store", "1-whole", path)
    run_recovery("store", "2-edit", path, exit_code=2)
    run_recovery("store", "2-edit", path, "--force")
    run_recovery("store", "3-edit.partial", path, "--force", exit_code=2)
    assert directory.read_remote("file") == b"whXYe"
    assert [it["name"] for it in run_recovery("list")] == ["3-edit.partial"]
