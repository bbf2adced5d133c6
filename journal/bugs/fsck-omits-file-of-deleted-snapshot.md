# `fsck` omits a lost file if a snapshot is deleted during the check

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `fsck` printed "0 unreadable" and exited 0, although a remaining snapshot had a file without a copy. The next run exited 4.
  The documented backup, which creates and deletes a snapshot, is such a deletion.
- **Cause:** a version that only snapshots have is listed once, with its number in the latest of them. `check_batch` (`admin/fsck.rs`) asks for that
  number of each file at risk, and takes "not found" for a discarded version. The dashboard uses the same check.
- **Fix:** a file of a snapshot is omitted only if the index says that one of its blobs is dead.
- **Test:** `test_fsck_reports_a_lost_file_of_a_snapshot_while_later_ones_are_deleted`.
