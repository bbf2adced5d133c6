# The release of an inner lock took the error of an outer one

- **Found by** a model that tested the mount in daily use. 9e1822f has it too.
- **Symptom:** Under `flock`, the stores into a `numpy.memmap` exceeded the quota. The job then updated an HDF5 file twice. Its unlock succeeded, and the stores were not saved.
- **Cause:** HDF5's `close` released its own lock, which cleared the mapping's error and had no caller to report it to.
- **Fix:** [No call clears that error](journal-removal-takes-unlock-error.md).
- **Cost:** Nested locks each report the error.
- **Test:** `test_unlock_reports_lost_stores_after_the_release_of_another_lock`, which failed before.
