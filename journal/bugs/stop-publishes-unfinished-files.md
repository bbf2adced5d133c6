# A stopping mount replaced saved files with unfinished ones

- **Found by** a model that reviewed the changes to the mount, before their release.
- **Symptom:** after a SIGTERM of the daemon, the output of a running job was half written, and no recovery file existed. That happened in 10 of 10 stops, and in none with 0.3.0.
- **Cause:** the stop refuses writes and page faults, which ends a job with `EIO` or `SIGBUS`. Its exit then committed each file but the one whose `write` had failed.
- **Fix:** once the mount has refused a call, or is about to unmount, no commit starts. Each draft becomes a recovery file.
- **Cost:** a `close` during the stop gets `EIO` and a recovery file, even if its job has finished.
- **Test:** `test_job_that_a_stopping_mount_ends_leaves_a_recovery_file`.
