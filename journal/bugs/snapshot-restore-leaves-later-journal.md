# A `snapshot restore` that stopped left a database beside a later journal

- **Found by:** a model that tested the fixes of this release. Release 0.3.0 does not have it.
- **Symptom:** a restoration stopped at a protected file. SQLite then rolled a later hot journal back into the restored database, which had 200 rows of each state.
- **Cause:** added entries were removed after the files were restored, and not at all after an error.
- **Fix:** an added `-journal`, `-wal` or `-shm` file of a file in the snapshot is removed in the first pass.
- **Cost:** one `stat` for each added file with such a name. As in 0.3.0, a stop before the database is restored leaves that without its journal, which is retained.
- **Test:** `test_snapshot_restoration_that_stops_leaves_no_later_journal_of_a_database`.
