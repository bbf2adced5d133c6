# After an append, an edit of a replaced version succeeded

- **Found by** a model that tested the clients.
- **Symptom:** a descriptor whose reads got `ESTALE` could still `pwrite` and `fsync`, and overwrote another client's change, or its record at the old
  offset of a moved append.
- **Cause:** the commit of an append moved the inode to the current version and marked the handles stale, which only reads checked.
- **Fix:** edits, truncations and writebacks of a stale handle fail too.
- **Cost:** Such a writer must open the file again.
- **Tests:** `test_append_does_not_let_an_edit_of_a_replaced_version_through`, `test_edit_at_the_old_offset_of_a_moved_append_fails`.
