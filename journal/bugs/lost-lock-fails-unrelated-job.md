# A lost lock discarded the output of unrelated jobs in other volumes

- **Found by** a model that tested the mount.
- **Symptom:** `python -c 'print(1)' > f` exited 0, and its bytes were only in the recovery directory.
- **Cause:** The commit read its writers' ancestry from `/proc`, and took a process that was ending or had ended for a holder.
- **Fix:** A writer's relation to the holders is recorded at the grant, at its `open` and at its first write. An ended process counts only by that record.
- **Cost:** While a mount has an exclusive lock, each `open` for writing and each thread's first write to a file reads its ancestry, once for each lock (not measured).
- **Replaced:** A lost lock now [refuses every process](lock-misses-other-volume.md), at its `open` or `write`, so such a job exits with an error. One that has already written fails only at its `close`, which a shell ignores. The records still select the files that a release commits.
- **Test:** `test_lost_lock_refuses_every_change_until_its_release`.
