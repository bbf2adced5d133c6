# A store into an inherited mapping was committed after the next grant

- **Found by** a model that tested [the rule for a release](commit-follows-lock-release.md).
- **Symptom:** The next holder read the old bytes of a file that the holder's parent had mapped.
- **Cause:** A store names no process, and the file's opener was no descendant of the holder.
- **Fix:** A release commits the mappings of the holder's ancestors too.
- **Cost:** Other clients can see those files unfinished.
- **Test:** `test_release_commits_a_mapping_of_the_holders_parent`.
