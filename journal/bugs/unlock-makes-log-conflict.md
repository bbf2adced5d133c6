# A log that is written under a lock fails after another host's change (open)

- **Found by** a model that tested the mount. 9e1822f holds.
- **Symptom:** `job > job.log` printed while it had an HDF5 file open. Another host emptied or wrote that log, and the job's next `print` got `ESTALE`.
- **Cause:** each release commits the log, so its later writes are edits of that version.
- **Not fixed:** if they stayed a replacement, the former holder's next commit would erase what a later holder has written to that file under the lock.
- **Test:** `test_log_that_is_written_under_a_lock_survives_another_hosts_truncation` is the expected failure.
