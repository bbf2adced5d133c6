# An unlock made an unrelated job's replacement fail

- **Found by** a model that tested [the rule for a release](commit-follows-lock-release.md).
- **Symptom:** `job > result` failed silently beside an unrelated SQLite transaction.
- **Cause:** Every draft that a release skipped lost the right to replace a later version.
- **Fix:** Only that of a holder's ancestor does.
- **Cost:** The replacement of a process that relies on a sibling's lock can [follow the next holder's](lock-misses-other-volume.md).
- **Test:** `test_release_leaves_the_file_of_another_process_open`.
