# PutObject removed a directory whose only file was uncommitted

- **Found by:** a model that tested [the fix for empty directories](empty-directories-refuse-keys.md).
- **Symptom:** The job's `close` failed, and its output was only in the mount's recovery directory.
- **Cause:** The index does not know a file before its commit, so the directory looked empty.
- **Fix:** Before `create` returns, the mount reserves a random name in the directory. All its new files there share that reservation, which
  ends 2 s after their last commit. From feature level 2 the endpoint removes the tree in one mutation, which fails as a whole for a
  reservation. It retries for its timeout and then answers 503, because zarr must still get its key once a mount has finished or died.
- **Considered:** A reservation for each file would double the index writes of small files. One that starts after a delay would leave a window.
  The commit cannot create the directory again, because an acknowledged object has its name. Sparing every directory that a mount has used
  would bring back zarr's loss.
- **Limits:** `create` waits at most 1 s for the reservation, so that it still works while the index refuses writes; the attempts continue.
  A tree of over 1,024 directories is removed in steps. Feature level 1 has no such mutation, so it refuses the key, as
  9e1822f did (`test_object_spares_the_directory_of_a_new_file`).
- **Cost:** Two index writes for each series of new files in a directory, one of them within `create` (reasoned).
- **Test:** `test_object_does_not_replace_the_directory_of_a_new_file_on_a_mount` and `empty_tree_stays_whole_while_it_has_a_file_or_a_reserved_name`.
- **Related:** `create` [ignored a removed directory](create-succeeds-in-replaced-directory.md), and [an old
  mount](../old-releases.md) reserves nothing.
