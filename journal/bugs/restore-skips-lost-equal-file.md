# A restore exits 0 and keeps a lost file whose earlier version is equal and intact

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a file was removed and uploaded again, and the new upload lost its chunks. `snapshot restore` and `restore -r --at` skipped it and exited 0. It stayed
  unreadable, although the snapshot's version and the retained one could be read.
- **Cause:** `Difference::is_change` (`snapshots/difference.rs`) and `is_identical` (`history/plan.rs`) compare the BLAKE3 hash and the attributes. `put -r` also counts the copies before it skips a file.
- **Fix:** for an equal file with other blobs, both commands and `undelete -r` count the copies. The earlier version replaces it if only that has 3 live copies. If only that can be
  read but it has fewer, the command fails for the file. A current file stays if the earlier version is the lost one.
- **Cost:** one count for each file that was uploaded again. `--dry-run` and `snapshot diff` still compare only the index.
- **Test:** `test_restore_replaces_a_lost_file_by_an_equal_intact_version`.
