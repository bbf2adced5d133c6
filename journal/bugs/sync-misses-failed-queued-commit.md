# `sync FILE` succeeded although the queued commit had become a recovery file

- **Found by** a model that tested the mount.
- **Symptom:** after an outage in which another host renamed a file over the output.
- **Cause:** the queue knew only the old node, and not the name.
- **Fix:** the record has the name too. The error, and the wait for the queue, use both.
- **Cost:** a record is longer. Release 0.3.0 ignores the added bytes.
- **Test:** `test_conflict_of_a_queued_commit_is_reported_once[file]`.
