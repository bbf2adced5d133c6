# A mount does not show its own writes after `> log` and another host's change

- **Found by:** a model that tested [the fix for hidden appends](appends-hidden-after-remote-truncation.md).
- **Symptom:** `cat log` had none of the 100 lines that a service on the same mount had written, and `gzip log` destroyed them without an error. 9e1822f hid them too, but reported `ESTALE`.
- **Cause:** Lookups return the inode of the other host's version, and the `unlink` discarded the draft of the old one.
- **Fix:** After such a reader, an `unlink` fails that draft with `ESTALE` and keeps it for recovery.
- **After an `fsync`:** A model found that the later writes, which are edits, were still discarded silently. The `unlink` now fails those too.
- **Readers:** A lookup now returns the inode of a replacement that was written after the other host's version, and fails an edit, which cannot commit.
  Always returning the replacement hid a version that was acknowledged after its last write. Committing it would publish a partial file.
- **Cost:** The host's clock and the index's decide which was later. Within their difference a reader can get the earlier one; no commit depends on it.
- **Tests:** `test_removal_fails_a_replacement_that_no_reader_could_see`, `test_reader_sees_the_replacement_of_its_mount_after_a_remote_change`,
  `test_edit_fails_before_a_reader_of_its_mount_misses_it`, `test_replacement_in_progress_does_not_hide_a_newer_version`.
