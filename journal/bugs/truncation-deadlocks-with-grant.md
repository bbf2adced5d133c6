# `truncate` by path deadlocked with the grant of a lock

- **Found by** a model that tested locks.
- **Symptom:** three processes on one mount waited for good.
- **Cause:** the grant held the file's mutex while it waited for a writeback. The kernel suspends writeback during a truncation, and the truncation waited for that mutex to read the index lock.
- **Fix:** the index lock is readable under a synchronous mutex. Only lock requests and flushes take the other one.
- **Cost:** none.
- **Test:** `test_truncation_by_path_does_not_deadlock_with_a_grant`.
