# A marker in another directory passed a failed queued commit

- **Found by** a model that tested the mount.
- **Symptom:** `touch markers/done` succeeded 1 s after the output had become a recovery file.
- **Cause:** a queued commit did not know its writer's session.
- **Fix:** each writable handle has the session of its opener, and the record stores those with the boot ID.
- **Cost:** one `getsid` for each writable `open`.
- **Test:** `test_conflict_of_a_queued_commit_is_reported_once[session]`.
