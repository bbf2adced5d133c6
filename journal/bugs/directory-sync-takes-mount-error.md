# Another program's `fsync` of the root takes the error of `sync MOUNTPOINT` (open)

- **Found by** a model that reviewed the changes to the mount.
- **Symptom:** a write had become a recovery file. `sqlite3` then changed a database in the root of a `--subdir` mount, and `sync MOUNTPOINT` succeeded.
- **Cause:** the mount reports each failure to one `fsync` of its root. SQLite makes that call for its journal, and ignores the error.
- **Considered, not built:** a report to every session would fail the first directory sync of each later job. A report only to `fsync`, and not to `fdatasync`,
  would exempt some programs and break `sync --data`.
- **Test:** `test_sync_of_the_mount_point_fails_after_another_session_has_synced_the_root`, an expected failure.
