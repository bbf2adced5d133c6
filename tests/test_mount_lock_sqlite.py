"""SQLite connections that map their database."""

import os
import sqlite3
import subprocess
import sys
import time
from contextlib import closing

import pytest

from local_cluster import TIMEOUT_S
from lock_helpers import LockProcess

QUERY = "select count(*) from sample"
INSERT = "insert into sample values (1)"
UNLOCKED_READER_SOURCE = """
import sqlite3, sys
database = sqlite3.connect(f"file:{sys.argv[1]}?mode=ro&nolock=1", uri=True)
database.execute("pragma mmap_size = 10000000")
rows = database.execute("select value from sample")
input(next(rows)[0][0] + "\\n")
print(*{row[0][0] for row in rows})
"""


def test_sqlite_writes_beside_a_mapped_connection_that_has_shared_a_lock(
    directory, second_directory
):
    # `run_sql` has one connection for each spelling of the path.
    path, alias, remote_path = (
        f"{directory.path}/db",
        f"{directory.path}/./db",
        f"{second_directory}/db",
    )
    with LockProcess() as reader, LockProcess() as writer, LockProcess() as remote:
        assert writer.run_call("run_sql", path, "create table sample (value)") == []
        steps = [
            (path, "begin"),
            (path, QUERY),
            (alias, "pragma mmap_size = 1000000"),
            (alias, QUERY),
            (path, "commit"),
        ]
        for step in steps:
            assert isinstance(reader.run_call("run_sql", *step), list)
        assert remote.run_call("run_sql", remote_path, INSERT) == []
        assert writer.run_call("run_sql", path, INSERT) == []
        assert reader.run_call("run_sql", alias, QUERY) == [(2,)]


def test_sqlite_continues_beside_an_unused_connection(directory, second_directory):
    path, remote_path = f"{directory.path}/db", f"{second_directory}/db"
    with LockProcess() as idle, LockProcess() as writer, LockProcess() as remote:
        assert writer.run_call("run_sql", path, "create table sample (value)") == []
        # This reads the header, and takes no lock.
        assert idle.run_call("run_sql", path, "pragma busy_timeout = 9000") == [(9000,)]
        for _ in range(2):
            assert remote.run_call("run_sql", remote_path, INSERT) == []
            assert writer.run_call("run_sql", path, INSERT) == []
        assert idle.run_call("run_sql", path, QUERY) == [(4,)]


@pytest.mark.xfail(strict=True, reason="`sendfile` can have sent cached pages without a request")
def test_sqlite_continues_beside_a_descriptor_that_has_not_read(directory, second_directory):
    path, remote_path = f"{directory.path}/db", f"{second_directory}/db"
    with LockProcess() as idle, LockProcess() as writer, LockProcess() as remote:
        assert writer.run_call("run_sql", path, "create table sample (value)") == []
        idle.open_file(directory / "db", os.O_RDONLY)
        assert remote.run_call("run_sql", remote_path, INSERT) == []
        assert writer.run_call("run_sql", path, INSERT) == []


def test_connection_without_locks_reads_one_version_of_a_mapped_database(directory, tmp_path):
    contents = []
    for value in "a", "b":
        with closing(sqlite3.connect(tmp_path / value)) as database, database:
            database.execute("create table sample (value)")
            database.executemany("insert into sample values (?)", [(value * 1000,)] * 400)
        contents.append((tmp_path / value).read_bytes())
    directory.write_remote("db", contents[0])
    # With cached pages, the query starts while the attributes of the header's read are valid.
    assert (directory / "db").read_bytes() == contents[0]
    argv = [sys.executable, "-c", UNLOCKED_READER_SOURCE, directory / "db"]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as reader:
        assert reader.stdout.readline() == b"a\n"
        directory.write_remote("db", contents[1])
        # A connection counts as idle half a second after its first read.
        time.sleep(1)
        assert (directory / "db").read_bytes() == contents[1]
        assert b"b" not in reader.communicate(b"\n", TIMEOUT_S)[0]
