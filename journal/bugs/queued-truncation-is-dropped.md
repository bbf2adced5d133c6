# A queued truncation was dropped after another host's append

- **Found by** a model that tested the mount.
- **Symptom:** `sync log` exited 0, and the log still had its old bytes.
- **Cause:** the replay let any later version supersede a draft without writes.
- **Fix:** as in a direct commit, only a removal or an empty version supersedes a truncation silently.
- **Cost:** a later whole file also fails the job's marker, because the replay cannot tell it from an edit.
- **Test:** `test_sync_reports_a_queued_truncation_that_an_append_has_overtaken`.
