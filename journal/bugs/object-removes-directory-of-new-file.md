# PutObject removes a directory whose only file is uncommitted (open)

- **Found by:** a model that tested [the fix for empty directories](empty-directories-refuse-keys.md).
- **Symptom:** The job's `close` fails, and its output is only in the mount's recovery directory.
- **Cause:** The index does not know a file before its commit, so the directory looks empty.
- **Fix:** None. The linked entry has the rejected designs. That fix stays, because the loss that it ended was worse.
- **Test:** `test_object_does_not_replace_the_directory_of_a_new_file_on_a_mount` is the expected failure.
