"""SQLite connections that map their database."""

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
