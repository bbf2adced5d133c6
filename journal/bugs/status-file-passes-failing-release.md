# `echo done > status` succeeded while the commit of an exited job was failing

- **Found by** a model that tested the mount.
- **Symptom:** the status file had `done`, and the output was a recovery file.
- **Cause:** an `open` with `O_TRUNC` or `O_APPEND` checked for failures without waiting for running releases or the queue.
- **Fix:** it, and `truncate` by path, wait like every other change.
- **Cost:** behind a queued commit, that `open` waits or fails, where it used to succeed and have its own commit queued.
- **Test:** `test_truncating_open_waits_for_the_failing_commit_of_an_exited_job`.
