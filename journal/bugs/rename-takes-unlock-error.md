# Another process's `mv` took the error of a holder's unlock

- **Found by** a model that tested [the fix for removed lock files](removed-lock-file-passes-lock-early.md), which caused it. Another had suspected it from reading.
- **Symptom:** a holder's mapped stores exceeded the quota, and another process tried to rename the lock file. The unlock and `munmap` then succeeded, and the stores were not saved.
- **Cause:** the rename commits the holder's files, and so consumed an error that was reported only once.
- **Fix:** [no call clears the error](journal-removal-takes-unlock-error.md).
- **Cost:** the lock file cannot be renamed or removed until the release.
- **Test:** the last case of `test_failed_commit_of_a_mapping_fails_its_publication` failed before.
