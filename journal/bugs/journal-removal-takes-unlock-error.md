# Another process takes the unlock error of the locked file itself

- **Found by** a model that tested [the fix for other files](rename-takes-unlock-error.md). 9e1822f holds for the journal's removal.
- **Symptom:** a holder's mapped stores into `data` exceeded the quota. Another process's `rm data-journal` or `mv data old` got `EDQUOT`, and the holder's unlock succeeded.
- **Cause:** `commit_locked_writes` always cleared the error, also when no release had called it.
- **Fix:** no call clears the error. It has a time, and fails the release of each exclusive lock that was granted before that.
- **Considered:** clearing it only at a release. The release of another lock, or a grant through another inode, then still took it. A model showed that with two HDF5 closes inside an `flock`.
- **Cost (reasoned):** until the release or `munmap`, the locked file cannot be renamed, nor its journal removed. Nested locks each report the error, and a lock that is granted after the failure reports nothing.
- **Test:** `test_unlock_reports_lost_stores_after_the_removal_of_a_journal` and `test_unlock_reports_lost_stores_after_the_release_of_another_lock` failed before.
