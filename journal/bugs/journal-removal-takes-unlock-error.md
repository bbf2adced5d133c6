# Another process takes the unlock error of the locked file itself (open)

- **Found by** a model that tested [the fix for other files](rename-takes-unlock-error.md). 9e1822f holds for the journal's removal.
- **Symptom:** a holder's mapped stores into `data` exceeded the quota. Another process's `rm data-journal` or `mv data old` got `EDQUOT`, and the holder's unlock succeeded.
- **Cause:** `commit_locked_writes` always clears the error, also when no release has called it.
- **Attempts:** none. Only a release should clear it.
- **Test:** `test_unlock_reports_lost_stores_after_the_removal_of_a_journal` is the expected failure.
