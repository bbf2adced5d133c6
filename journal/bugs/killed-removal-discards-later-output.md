# The removal of a killed process discarded a later job's output

- **Found by** a model that tested the mount.
- **Symptom:** After Ctrl-C for an `rm out` that waited for a slow commit, `dd of=out conv=fsync` exited 0 and stored nothing. After an interrupted `mv out old`, it overwrote `old`.
- **Cause:** An interrupted request continues after its `EINTR`, but the kernel releases its locks. The next lookup returned the inode that was about to lose its name.
- **Fix:** Each change names its targets, which are names or an inode. After `EINTR`, lookups of those wait for its end. That also orders an interrupted creation, truncation, write and `chmod` before later calls by path.
- **Cost (reasoned):** Such a lookup can wait as long as the change does, such as for a commit or until `--timeout` in an outage.
- **Test:** `test_change_of_a_killed_caller_precedes_later_calls`.
