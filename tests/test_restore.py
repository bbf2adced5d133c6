"""`restore -r --at`, and what `undelete -r --at` says of the files that it leaves."""

import json
import sqlite3
import subprocess
from contextlib import closing
from datetime import UTC, datetime

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_S
from s3_helpers import BUCKET
from test_s3_upgrade import start_cluster_with_s3
from write_cluster_archive import PEER_COUNT

LEVEL_2_ARCHIVE_PATH = REPOSITORY / "crates/heronfs/tests/fixtures/feature-level-2.tar.gz"


def get_time() -> str:
    return datetime.now(UTC).isoformat()


def read_tree(directory) -> dict[str, bytes]:
    lines = directory.cluster.run("ls", "-R", "--json", directory.remote_path).stdout.splitlines()
    paths = [entry["path"] for entry in map(json.loads, lines) if entry["type"] == "file"]
    names = [path.removeprefix(f"{directory.remote_path}/") for path in paths]
    return {name: directory.read_remote(name) for name in names}


def run_restore(directory, time, *options, command="restore"):
    arguments = (command, "-r", directory.remote_path, "--at", time, *options)
    return directory.cluster.run(*arguments, check=False)


def test_undelete_at_a_time_fails_for_a_changed_file_and_restores_the_rest(directory):
    for name in "changed", "removed":
        (directory / name).write_bytes(b"good")
    time = get_time()
    (directory / "changed").write_bytes(b"")
    (directory / "removed").unlink()
    result = run_restore(directory, time, command="undelete")
    assert result.returncode == 7
    assert f"heronfs restore '{directory.remote_path}/changed' --at" in result.stderr.decode()
    assert read_tree(directory) == {"changed": b"", "removed": b"good"}


def test_restore_undoes_changes_and_can_itself_be_undone(cluster, directory, prefix):
    earlier = {name: name.encode() for name in ["changed", "d/moved", "removed", "same", "saved"]}
    for name, content in earlier.items():
        directory.write_remote(name, content)
    time = get_time()
    (directory / "changed").write_bytes(b"")
    (directory / "removed").unlink()
    (directory / "saved").rename(directory / "saved~")
    (directory / "saved").write_bytes(b"edited")
    cluster.run("mv", f"{directory.remote_path}/d", f"/data/{prefix}-outside")
    cluster.run("put", "-", f"/data/{prefix}-outside/moved", input=b"edited")
    later, later_time = read_tree(directory), get_time()

    records = map(
        json.loads, run_restore(directory, time, "--dry-run", "--json").stdout.splitlines()
    )
    actions = {it["path"].removeprefix(f"{directory.remote_path}/"): it["action"] for it in records}
    created = dict.fromkeys(["d", "d/moved", "removed"], "create")
    assert actions == created | dict.fromkeys(["changed", "saved"], "replace")
    assert read_tree(directory) == later

    for expected_count in 4, 0:
        result = run_restore(directory, time, "--json")
        summary = json.loads(result.stdout)
        assert (result.returncode, summary["written_count"]) == (0, expected_count)
        assert summary["kept_count"] == 1
        assert read_tree(directory) == earlier | {"saved~": b"saved"}
    assert run_restore(directory, later_time, "--delete").returncode == 0
    assert read_tree(directory) == later


def test_restore_of_one_file_selects_its_version_by_time(directory):
    directory.write_remote("file", b"first")
    time = get_time()
    for content in b"second", b"third":
        directory.write_remote("file", content)
    directory.run("restore", "file", "--at", time)
    assert directory.read_remote("file") == b"first"
    result = directory.cluster.run("restore", directory.remote_path, "--at", time, check=False)
    assert result.returncode == 2


def test_restore_reports_what_it_cannot_restore(directory):
    for name in "changed", "now-a-directory", "opened":
        directory.write_remote(name, b"good")
    time = get_time()
    directory.write_remote("changed", b"bad")
    (directory / "opened").chmod(0o666)
    (directory / "now-a-directory").unlink()
    directory.write_remote("now-a-directory/new", b"new")
    for options in ["--dry-run"], []:
        result = run_restore(directory, time, *options)
        conflict, mode = (line for line in result.stderr.splitlines() if b"/data/" in line)
        assert (result.returncode, b"/now-a-directory" in conflict) == (3, True)
        assert b"/opened" in mode
    assert read_tree(directory) == {
        "changed": b"good",
        "now-a-directory/new": b"new",
        "opened": b"good",
    }


@pytest.mark.parametrize("is_removed", [False, True])
def test_restore_reports_a_directory_whose_mode_has_changed(directory, is_removed):
    for name in "opened", "same":
        (directory / name).mkdir()
        (directory / name).chmod(0o700)
    time = get_time()
    (directory / "opened").chmod(0o777)
    (directory / "same").chmod(0o700)
    if is_removed:
        (directory / "opened").rmdir()
    result = run_restore(directory, time)
    (line,) = result.stderr.splitlines()
    assert (result.returncode, b"/opened: its mode was set" in line) == (3, True)


def test_restore_of_one_file_reports_a_later_mode(directory):
    directory.write_remote("file", b"first")
    time = get_time()
    (directory / "file").chmod(0o666)
    directory.write_remote("file", b"second")
    assert directory.run("restore", "file", "--at", time, check=False).returncode == 3
    assert directory.read_remote("file") == b"first"


@pytest.mark.parametrize("command", ["undelete", "restore"])
def test_private_file_does_not_return_into_a_more_open_directory(directory, command):
    directory.write_remote("private/file", b"secret")
    (directory / "private").chmod(0o700)
    time = get_time()
    directory.run("rm", "private", "-r")
    directory.write_remote("private/later", b"later")
    options = ["--at", time] if command == "restore" else []
    directory.run(command, "private", "-r", *options)
    assert directory.read_remote("private/file") == b"secret"
    assert (directory / "private").stat().st_mode & 0o777 == 0o700


def test_restore_opens_no_later_directory_and_reports_its_mode(directory):
    directory.run("mkdir", "d")
    time = get_time()
    (directory / "d").rmdir()
    (directory / "d").mkdir(0o700)
    result = run_restore(directory, time)
    assert (result.returncode, b"has mode 0700, not 0755" in result.stderr) == (7, True)
    assert (directory / "d").stat().st_mode & 0o777 == 0o700


def test_undelete_below_a_removed_private_directory_keeps_it_private(directory):
    directory.write_remote("private/file", b"secret")
    (directory / "private").chmod(0o700)
    directory.run("rm", "private", "-r")
    directory.run("undelete", "private/file")
    assert (directory / "private").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("is_raised", [False, True])
def test_restore_removes_nothing_if_the_earlier_tree_is_not_retained(cluster, prefix, is_raised):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "retention", prefix, "0s")
    cluster.run("put", "-", f"/{prefix}/file", input=b"first")
    time = get_time()
    cluster.run("put", "-", f"/{prefix}/file", input=b"second")
    if is_raised:
        cluster.run("volume", "retention", prefix, "1h")
    result = cluster.run("restore", "-r", f"/{prefix}", "--at", time, "--delete", check=False)
    assert (result.returncode, b"may be incomplete" in result.stderr) == (3, True)
    assert cluster.run("cat", f"/{prefix}/file").stdout == b"second"


def test_restored_database_gets_no_later_write_ahead_log(directory, tmp_path):
    def run_statement(statement):
        with closing(sqlite3.connect(tmp_path / "db", isolation_level=None)) as connection:
            connection.execute("pragma journal_mode = wal")
            connection.execute(statement)
            directory.cluster.run("put", "-r", tmp_path, directory.remote_path)

    run_statement("create table sample (value)")
    directory.cluster.run("put", tmp_path / "db", f"{directory.remote_path}/")
    for name in "db-wal", "db-shm":
        directory.run("rm", name)
    time = get_time()
    run_statement("drop table sample")
    result = run_restore(directory, time)
    assert (result.returncode, b"2 later files removed" in result.stdout) == (0, True)
    assert list(read_tree(directory)) == ["db"]
    with closing(sqlite3.connect(directory / "db")) as connection:
        assert connection.execute("select count(*) from sample").fetchone() == (0,)


def test_undelete_puts_no_earlier_database_beside_a_later_journal(directory):
    directory.write_remote("db", b"first")
    time = get_time()
    directory.write_remote("db-wal", b"later")
    directory.run("rm", "db")
    assert run_restore(directory, time, command="undelete").returncode == 7
    assert read_tree(directory) == {"db-wal": b"later"}


@pytest.mark.parametrize("command", ["undelete", "restore"])
@pytest.mark.parametrize("has_time", [False, True])
@pytest.mark.parametrize("is_later", [False, True])
def test_database_alone_returns_beside_its_journal_but_not_a_later_one(
    directory, command, has_time, is_later
):
    for name in "db", "db-wal":
        directory.write_remote(name, b"first")
    options = ["--at", get_time()] if has_time else []
    directory.run("rm", "db")
    if is_later:
        directory.write_remote("db-wal", b"later")
    result = directory.run(command, "db", *options, check=False)
    assert (result.returncode, directory.has_remote("db")) == (7 if is_later else 0, not is_later)


def test_commands_restore_a_tree_before_finalization(tmp_path):
    subprocess.run(["tar", "-xzf", LEVEL_2_ARCHIVE_PATH, "-C", tmp_path], check=True)
    with start_cluster_with_s3(tmp_path, PEER_COUNT) as (cluster, s3):
        assert json.loads(cluster.run("upgrade", "status", "--json").stdout)["feature_level"] == 2
        s3.put_object(Bucket=BUCKET, Key="run/", Metadata={"run": "17"})
        for name in "changed", "renamed":
            cluster.run("put", "-", f"/data/run/{name}", input=b"good")
        s3.delete_object(Bucket=BUCKET, Key="run/")
        cluster.run("rm", "-r", "/data/run")
        cluster.run("undelete", "-r", "/data/run")
        assert s3.head_object(Bucket=BUCKET, Key="run/")["Metadata"]["run"] == "17"

        time = get_time()
        cluster.run("put", "-", "/data/run/changed", input=b"bad")
        cluster.run("mv", "/data/run/renamed", "/data/run/other")
        result = cluster.run("restore", "-r", "/data/run", "--at", time, "--delete", check=False)
        assert (result.returncode, b"upgrade finalize" in result.stderr) == (6, True)
        assert cluster.run("cat", "/data/run/changed").stdout == b"bad"
        cluster.run("upgrade", "finalize")
        result = cluster.run("restore", "-r", "/data/run", "--at", time, "--delete", check=False)
        assert (result.returncode, b"cannot restore /data/run/other" in result.stderr) == (3, True)
        for name in "changed", "other":
            assert cluster.run("cat", f"/data/run/{name}").stdout == b"good"

        # No file had this path at that time.
        cluster.run("rm", "/data/run/other")
        for command in "undelete", "restore":
            result = cluster.run(command, "/data/run/other", "--at", time, check=False)
            assert (result.returncode, b"got its path" in result.stderr) == (3, True)


def test_restore_returns_a_marker_that_was_deleted_and_keeps_the_objects(s3, directory, prefix):
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/d/", Metadata={"run": "17"})
    s3.put_object(Bucket=BUCKET, Key=f"{prefix}/d/file", Body=b"content")
    time = get_time()
    s3.delete_object(Bucket=BUCKET, Key=f"{prefix}/d/")
    assert run_restore(directory, time).returncode == 0
    assert s3.head_object(Bucket=BUCKET, Key=f"{prefix}/d/")["Metadata"]["run"] == "17"


def test_concurrent_restorations_both_succeed(cluster, directory, tmp_path):
    for index in range(100):
        (tmp_path / str(index)).mkdir()
        (tmp_path / str(index) / "file").write_text(str(index))
    cluster.run("put", "-r", tmp_path, f"{directory.remote_path}/tree")
    time = get_time()
    directory.run("rm", "tree", "-r")
    argv = [BINARY, "restore", "-r", directory.remote_path, "--at", time]
    processes = [subprocess.Popen(argv, env=cluster.environment) for _ in range(2)]
    assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0]
    assert len(list(directory.path.glob("tree/*/file"))) == 100


def test_tree_that_exceeds_the_memory_limit_returns_whole(cluster, prefix, tmp_path):
    """Its lists move to temporary files. The cache directory does not exist."""
    source, remote = tmp_path / "source", f"/data/{prefix}"
    for index in range(2500):
        path = source / f"{index % 7:0250}" / f"{index:0250}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(str(index).encode() if index % 10 == 0 else b"")
    cluster.run("put", "-r", source, remote)
    time = get_time()
    for command in ["undelete"], ["restore", "--at", time]:
        cluster.run("rm", "-r", remote)
        cluster.run(*command, "-r", remote, "--cache-dir", tmp_path / "missing")
        cluster.run("check", source, f"heronfs:{remote}")
