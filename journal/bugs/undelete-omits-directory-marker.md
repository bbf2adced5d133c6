# `undelete -r` does not restore a directory marker that was deleted before its files (open)

- **Found by:** a model that tested the upgrade and `undelete`. 9e1822f behaves the same.
- **Symptom:** After DeleteObject of `m/` and then of `m/x`, `undelete -r` restores the file and the directory. HeadObject of `m/` answers 404,
  and the marker's metadata is gone. In the other order, the marker returns.
- **Cause:** A marker is the metadata of a directory. While the directory has entries, the deletion only changes its attributes, and
  attributes have no versions.
- **Fix:** None.
- **Attempts:** On paper only. A retained copy of the directory would be a second removal at one path, which ends a sequence of removals,
  and `--at` would find two entries there. Metadata that stays in the directory has no position among the removals, so a marker that was
  deleted weeks earlier would return too.
- **Test:** `test_undelete_restores_a_directory_marker[first]` is the expected failure.
