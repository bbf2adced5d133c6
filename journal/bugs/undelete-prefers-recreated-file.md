# `undelete -r` restored a running job's stub

- **Found by** a model that tested the fixes of `undelete`. It was a regression from a fix.
- **Symptom:** A job appended to a log while `rm -r` removed its directory. `undelete -r` restored 5 bytes instead of 1,000 lines.
- **Cause:** The job recreated the log between two batches, and the last removal of a path won.
- **Fix:** The first removal in a sequence wins again.
- **Cost:** None.
- **Test:** `recursive_removal_keeps_the_first_version_of_a_file_that_a_job_recreates`, which failed before.
