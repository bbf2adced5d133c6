# A `snapshot restore` that stopped left a private directory with mode 0755

- **Found by** a model that tested the namespace: the restoration stopped at a protected file, and another user read the restored files through a mount.
- **Cause:** directories got their modes in the last pass. Removals came first, so a file that was moved since the snapshot also had no current copy for a while.
- **Fix:** only entries of another type are removed first. Then directories are created with their modes or restricted, files are copied, and the rest is removed.
- **Cost:** five passes over both listings instead of three, and one `stat` for each added tree.
- **Tests:** `test_snapshot_restoration_that_stops_exposes_no_file`, `test_snapshot_restoration_that_stops_removes_no_added_file`.
