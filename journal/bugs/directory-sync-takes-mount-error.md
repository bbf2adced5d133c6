# Another program's `fsync` of the root takes the error of `sync MOUNTPOINT`

- **Found by** a model that reviewed the changes to the mount.
- **Symptom:** a write had become a recovery file. `sqlite3` then changed a database in the root of a `--subdir` mount, and `sync MOUNTPOINT` succeeded.
- **Cause:** the mount reported each failure to one `fsync` of its root. SQLite makes that call for its journal, and ignores the error.
- **Fix:** the mount counts the reports for each kind of call. No other program consumes the report to the program `sync`, which it knows by its name in `/proc`,
  and no `fdatasync` consumes that to an `fsync`. A plain `sync MOUNTPOINT` consumes all of them.
- **Rejected:** a report to every session would fail the first directory sync of each later job, and would miss an `sqlite3` in the job's own session.
- **Cost:** one failure can fail up to four syncs of the root. A `sync` that the daemon cannot see in `/proc` counts as any other program.
- **Tests:** `test_sync_command_fails_once_after_another_program_has_synced_the_root`, `test_sync_of_the_mount_point_fails_after_another_session_has_synced_the_root`.
