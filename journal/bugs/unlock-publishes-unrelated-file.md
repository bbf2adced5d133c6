# An unlock published the empty file of an unrelated job

- **Found by** a model that tested the mount.
- **Symptom:** `result` was empty while its job still ran, if the job's launcher had exited.
- **Cause:** An opener that had ended counted as a holder.
- **Fix:** [Relations are recorded](lost-lock-fails-unrelated-job.md) while the process lives.
- **Cost:** That of those records.
- **Test:** `test_release_leaves_the_file_of_an_unrelated_opener_that_has_ended`.
