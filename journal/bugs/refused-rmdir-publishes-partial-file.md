# A refused `rmdir` committed a lock holder's unfinished files

- **Found by** a model that tested [the fix for renamed directories](renamed-directory-passes-lock-early.md), which caused it.
- **Symptom:** an `rmdir` of the directory of a lock file got `ENOTEMPTY`, and other clients saw half of the holder's new file.
- **Cause:** every removal first committed the files of the holders below its path.
- **Fix:** `rmdir` skips that, because it cannot remove a lock file.
- **Cost:** none.
- **Test:** `test_refused_rmdir_commits_no_file_of_a_lock_holder` failed before.
