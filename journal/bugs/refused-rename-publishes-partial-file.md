# A refused rename commits a lock holder's unfinished files

- **Found by** a model that tested [the fix for `rmdir`](refused-rmdir-publishes-partial-file.md). [The fix for renamed directories](renamed-directory-passes-lock-early.md) caused it, and stays because that bug lost updates.
- **Symptom:** `rename("staging", "locks")` got `ENOTEMPTY`, and other clients saw half of the new file of the holder of `locks/job`.
- **Cause:** the rename first committed the files of the holders below both paths.
- **Fix:** a rename onto a directory first lists that, and fails if it has an entry. If another client adds the first entry just after that, the commit still precedes the refusal.
- **Cost (reasoned):** one query for each rename onto an existing directory.
- **Test:** `test_refused_rename_commits_no_file_of_a_lock_holder` failed before.
