"""SQLite connections that map their database."""

import os

import pytest

from lock_helpers import LockProcess

QUERY = "select count(*) from sample"
INSERT = "insert into sample values (1)"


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
