# `undelete -r` restored only a part of an `rm -r` that had paused on a mount

- **Found by** a model that tested the operator's tools.
- **Symptom:** after a pause of 10 s, as in an outage, only the later removals were undone.
- **Cause:** the removals of a mount had no command ID.
- **Fix:** the mount gives one to each process named `rm`, and a sequence includes the first removal of each such process. An ID for every process was rejected:
  a job removes unrelated files for days. It would not separate a temporary file from a tree that the same process removes next, and S3 has no process, so those
  cases remain.
- **Cost:** one read of `/proc` for each removal, and two for `rm`.
- **Tests:** `test_removal_by_rm_is_undone_whole_after_a_long_pause`.
