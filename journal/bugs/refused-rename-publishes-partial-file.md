# A refused rename commits a lock holder's unfinished files (open)

- **Found by** a model that tested [the fix for `rmdir`](refused-rmdir-publishes-partial-file.md). [The fix for renamed directories](renamed-directory-passes-lock-early.md) caused it, and stays because that bug lost updates.
- **Symptom:** `rename("staging", "locks")` got `ENOTEMPTY`, and other clients saw half of the new file of the holder of `locks/job`.
- **Cause:** the rename first commits the files of the holders below both paths.
- **Attempts:** none. A destination that is a directory needs no commit; a source needs a check that the destination is empty.
- **Test:** `test_refused_rename_commits_no_file_of_a_lock_holder` is the expected failure.
