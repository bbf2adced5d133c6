# `undelete -r` did not restore a directory marker that was deleted before its files (partly open)

- **Found by:** a model that tested the upgrade and `undelete`. 9e1822f behaves the same.
- **Symptom:** After DeleteObject of `m/` and then of `m/x`, `undelete -r` restores the file and the directory. HeadObject of `m/` answers 404,
  and the marker's metadata is gone. In the other order, the marker returns.
- **Cause:** A marker is the metadata of a directory. While the directory has entries, the deletion only changes its attributes, and
  attributes have no versions.
- **Fix:** From feature level 2, that deletion stores its time in the directory, which keeps the marker's metadata. `undelete -r` restores a removed
  directory as the marker if that time is after `--at`, or under 10 s before the sequence. Otherwise it drops the metadata, with which a directory of
  another mode than 0755 used to revive an old marker.
- **Considered:** A retained copy of the directory would be a second removal at one path, which ends a sequence of removals, and `--at` would find two
  entries there.
- **Remains:** `undelete` sees only removed entries, so it misses the marker of a directory that stays. A directory that outlives its marker on purpose,
  as one from `mkdir` does, loses the metadata at the deletion.
- **Cost:** About 40 bytes in such a directory.
- **Test:** `test_undelete_restores_a_directory_marker` and `test_undelete_omits_a_marker_that_was_deleted_before_its_time`.
  Expected to fail: `test_undelete_restores_the_marker_of_a_directory_that_stays`, `test_undelete_restores_the_marker_of_a_directory_that_outlived_it`
  and, at level 1, `test_undelete_restores_a_marker_that_was_deleted_before_its_files`.
