"""`undelete -r` of what programs have done on a mount."""

import re
import shlex
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing
from datetime import UTC, datetime

import pytest

from local_cluster import wait_until
from mount_helpers import run_shell


def connect_database(directory, journal_mode: str = "delete") -> closing:
    connection = sqlite3.connect(directory / "it's.db", isolation_level=None)
    connection.execute(f"pragma journal_mode = {journal_mode}")
    connection.execute("create table if not exists sample (value)")
    return closing(connection)


def count_rows(directory) -> int:
    with connect_database(directory) as connection:
        return connection.execute("select count(*) from sample").fetchone()[0]


def list_names(directory) -> list[str]:
    return sorted(path.name for path in directory.path.iterdir())


@pytest.mark.parametrize("journal_mode", ["delete", "wal"])
@pytest.mark.parametrize("options", [(), ("--within", "1h")])
def test_removal_directly_after_a_transaction_keeps_it(directory, journal_mode, options):
    with connect_database(directory, journal_mode) as connection:
        connection.execute("insert into sample values (1)")
    (directory / "it's.db").unlink()
    directory.cluster.run("undelete", "-r", directory.remote_path, *options)
    assert list_names(directory) == ["it's.db"]
    assert count_rows(directory) == 1


def test_directory_that_put_created_as_a_parent_returns_with_its_mode(directory):
    directory.write_remote("private/file", b"content")
    (directory / "private").chmod(0o700)
    directory.cluster.run("rm", "-r", directory.remote_path)
    directory.cluster.run("undelete", "-r", directory.remote_path)
    entry = directory.cluster.get_entry(f"{directory.remote_path}/private")
    assert entry["mode"] == "0700"


def test_journal_of_a_running_program_is_printed_and_hides_no_removal(directory):
    directory.write_remote("notes", b"notes")
    with connect_database(directory) as connection:
        (directory / "notes").unlink()
        connection.execute("insert into sample values (1)")
        result = directory.cluster.run("undelete", "-r", directory.remote_path)
        assert list_names(directory) == ["it's.db", "notes"]
        assert count_rows(directory) == 1
    (message,) = result.stderr.decode().splitlines()
    directory.cluster.run(*shlex.split(message.partition("to restore it: heronfs ")[2]))
    assert list_names(directory) == ["it's.db", "it's.db-journal", "notes"]


def test_journal_at_a_time_is_restored_only_with_the_database_of_that_time(directory):
    with connect_database(directory) as connection:
        # A small cache makes SQLite fsync the journal before the transaction ends.
        connection.executescript("pragma cache_size = 1; begin")
        connection.executemany("insert into sample values (?)", [(bytes(4096),)] * 5)
        time = datetime.now(UTC).isoformat()
        connection.execute("commit")
    undelete = ("undelete", "-r", directory.remote_path, "--at", time)
    assert b"db-journal" in directory.cluster.run(*undelete, check=False).stderr
    assert count_rows(directory) == 5
    shutil.rmtree(directory.path)
    directory.cluster.run(*undelete)
    assert list_names(directory) == ["it's.db", "it's.db-journal"]
    assert count_rows(directory) == 0


def test_copied_tree_returns_whole_with_a_journal_that_rm_removed(directory, tmp_path):
    names = ["a", "db", "db-journal", "db-shm", "db-wal", "z"]
    for name in names:
        (tmp_path / name).write_text(name)
    script = f"cp -r {tmp_path} tree && rm -r tree"
    assert run_shell(script, directory.path).returncode == 0
    assert not directory.run("undelete", "tree", "-r", "--within", "1h").stderr
    assert sorted(path.name for path in (directory / "tree").iterdir()) == names


def test_removal_that_a_commit_overlapped_is_refused_with_its_possible_starts(directory):
    for name in "first", "second":
        directory.write_remote(name, b"content")
    (directory / "first").unlink()
    (directory / "output").write_bytes(b"output")
    for name in "second", "output":
        (directory / name).unlink()
    undelete = ("undelete", "-r", directory.remote_path)
    result = directory.cluster.run(*undelete, check=False)
    assert (result.returncode, list_names(directory)) == (2, [])
    earlier, later = re.findall(r"--at (\S+) is before", result.stderr.decode())
    directory.cluster.run(*undelete, "--at", later)
    assert list_names(directory) == ["output", "second"]
    directory.cluster.run(*undelete, "--at", earlier)
    assert list_names(directory) == ["first", "output", "second"]


def test_removal_by_rm_is_undone_whole_after_a_long_pause(directory):
    for name in "first", "second":
        directory.write_remote(name, b"content")
    argv = ["rm", "-i", "first", "second"]
    with subprocess.Popen(argv, cwd=directory.path, stdin=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"y\n")
        wait_until(lambda: not directory.has_remote("first"), "the first removal")
        # A pause of 10 s ends a sequence of removals.
        time.sleep(10.5)
        process.communicate(b"y\n")
    directory.cluster.run("undelete", "-r", directory.remote_path)
    assert list_names(directory) == ["first", "second"]


@pytest.mark.xfail(strict=True, reason="the index does not know which process removed an entry")
def test_temporary_file_that_was_removed_just_before_a_tree_stays_removed(directory):
    for name in "file", "temporary":
        directory.write_remote(name, b"content")
    for name in "temporary", "file":
        (directory / name).unlink()
    directory.cluster.run("undelete", "-r", directory.remote_path, check=False)
    assert "temporary" not in list_names(directory)


@pytest.mark.xfail(strict=True, reason="what was missing before `heronfs rm -r` is not its tree")
def test_removal_that_a_mount_began_and_a_command_completed_is_undone_whole(directory):
    for name in "first", "second":
        directory.write_remote(f"tree/{name}", b"content")
    (directory / "tree/first").unlink()
    directory.run("rm", "tree", "-r")
    directory.run("undelete", "tree", "-r")
    assert directory.has_remote("tree/first")
