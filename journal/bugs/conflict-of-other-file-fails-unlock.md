# The conflict of another file made an unlock fail

- **Found by** a model that tested [the rule for a release](commit-follows-lock-release.md).
- **Symptom:** SQLite reported a committed transaction as failed, because its process had a log file with a conflict.
- **Cause:** The release returned the error of each file that it committed.
- **Fix:** It reports no conflict of another file.
- **Cost:** Only that file's own descriptor reports the conflict.
- **Test:** `test_conflict_of_another_file_does_not_fail_the_release`.
