# The `close` of a killed holder landed after the next grant

- **Found by** a model that tested [the rule for a release](commit-follows-lock-release.md).
- **Symptom:** The commit undid later updates, if the holder had written only before its grant.
- **Cause:** A release waited only for the files that had changed under the lock.
- **Fix:** It waits for every running commit of the holder.
- **Cost:** The next grant waits for those commits.
- **Test:** `test_release_waits_for_the_close_of_a_killed_holder`.
