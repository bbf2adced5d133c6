# Two hosts skipped the rollback of a killed SQLite writer

- **Found by** a model that ran real programs on the mount.
- **Symptom:** with SQLite's defaults, two hosts that opened a database together read 569 of the 1,000 rows of a killed transaction. The next commit made them permanent.
- **Cause:** SQLite takes a journal for live if `F_GETLK` finds any lock on its RESERVED byte. The index knows no ranges, so the mount reported the other host's read lock there.
- **Fix:** for exactly that byte, only an exclusive lock of another mount counts. `Upgrading` does not, because the host that starts the rollback has that mode.
- **Not built:** ranges in the index, which would make each `fcntl` call a commit. Hiding every remote read lock would make `F_GETLK` deny a conflict that `F_SETLK` then meets.
- **Cost:** none for SQLite, which never takes a read lock on that byte. Another program that tests only that byte sees no remote reader.
- **Test:** `test_remote_reader_does_not_appear_to_hold_the_reserved_byte_of_sqlite`.
