# SQLite called a database malformed after its lock was lost

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** `database disk image is malformed` for an intact database.
- **Cause:** SQLite reports `EIO` from a read as corruption.
- **Fix:** Such reads get `ESTALE`, which it reports as `disk I/O error`.
- **Cost:** Other programs get `ESTALE` instead of `EIO` too.
- **Test:** `test_sqlite_reports_a_lost_lock_as_an_io_error`, `test_killed_and_paused_mounts_lose_their_locks`.
