# A restore exits 0 and keeps a lost file whose earlier version is equal and intact (open)

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a file was removed and uploaded again, and the new upload lost its chunks. `snapshot restore` and `restore -r --at` skipped it and exited 0. It stayed
  unreadable, although the snapshot's version and the retained one could be read.
- **Cause:** `Difference::is_change` (`snapshots/difference.rs`) and `is_identical` (`history/plan.rs`) compare the BLAKE3 hash and the attributes. `put -r` also counts the copies before it skips a file.
- **Suggested fix:** skip a file with other blobs only if it has 3 live copies. Keep the skip where the earlier version is the lost one, as after a restore from a backup.
- **Test:** `test_restore_replaces_a_lost_file_by_an_equal_intact_version`, an expected failure.
