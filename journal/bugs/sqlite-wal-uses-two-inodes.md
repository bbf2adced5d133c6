# SQLite in WAL mode lost commits beside a read-only connection, or after a remote `VACUUM`

- **Found by** a model that tested [the first fix](sqlite-connections-share-lock.md).
- **Symptom:** Two processes on one mount lost 5 of 40 commits. One had been idle while another host committed.
- **Cause:** The lookup did not move the old inode beside a read-only handle, or to a shorter version. Each process then missed the other's checkpoints.
- **Fix:** A handle that has read SQLite's header counts as one that locks, also if it is read-only. Where a second inode still arises, the mount refuses
  SQLite's shared lock through it while the other inode and the `-shm` file are locked. If both have that lock already, it refuses the locks of the `-shm` file.
- **Considered:** A conflict of all shared locks through different inodes would also fail readers with a rollback journal. A lookup cannot lower the kernel's length reliably.
- **Cost:** After a shrink, or beside another program's descriptor, the second connection gets "database is locked" until the first is closed.
  The shrink in `test_idle_sqlite_connections_in_wal_mode_continue_beside_a_new_one` is the expected failure.
- **Test:** `test_sqlite_connection_in_wal_mode_waits_for_those_of_another_inode`, `test_wal_index_is_refused_while_two_inodes_of_its_database_are_locked`,
  `test_sqlite_connections_in_wal_mode_exclude_each_other`.
- **Since [0.3.0](../locks.md#without-the-callers-system-call):** A lookup no longer moves the inode.
