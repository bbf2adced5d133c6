# `snapshot restore` removes intact files, and stops at lost ones before it restores them

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a snapshot had 150 small files without a copy, and after them 1,000 intact ones whose directory had been renamed. `snapshot restore` exited 4
  with the intact files at neither path. A repeat stopped at the same files. They remain in the snapshot, and as retained versions.
- **Cause:** `restore_snapshot` (`snapshots/restoration.rs`) removes all later entries first, and its copy ends at the first error. Each copy of a lost file
  waits for the timeout, so 128 of them fill the window and no later file starts.
- **Fix:** removals follow the copies, and are omitted after an error. A file without enough copies no longer stops the others.
- **Test:** `test_snapshot_restore_keeps_renamed_files_beside_lost_ones`.
