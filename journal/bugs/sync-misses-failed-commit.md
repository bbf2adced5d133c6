# `fsync` and `rename` acted on one inode of a file

- **Found by** models that tested the mount.
- **Symptom:** `sync FILE` exited 0 after a commit had failed with a conflict, or after the kernel had evicted the inode. After another host's append, `fsync` and `rename` skipped an open file. An fsynced `O_TRUNC` had no effect after another host's edit.
- **Cause:** the error and the draft were looked for in the inode that the kernel passed. A version that causes a conflict gets a new one.
- **Fix:** errors are kept by node and by name, for up to 65,536 files; an older one goes to the next `fsync` in its volume. `fsync`, `rename` and `unlink` cover every open inode of the node. A truncation that another version has overtaken is reported as `ESTALE`.
- **Failed attempt:** every `fsync` [reported the recorded error](sync-reports-earlier-conflict.md).
- **A lead that was no loss:** three histories had an `fsync` that failed without a recovery file. Each was the next `fsync` of that file on a mount on which another job's `close` had just failed and kept its writes, and the log has no failed commit for it. One had the `ESTALE` of that attempt, and two the `EIO`, which `test_sync_saves_its_writes_and_reports_another_earlier_failure_as_eio` reproduces with the bytes saved.
- **Cost:** that `ESTALE` also follows a replacement, because a small edit is uploaded whole and looks like one. `sync FILE` can report the failure of an earlier writer that `close` has reported already.
- **Tests:** `tests/test_mount_sync.py`.
