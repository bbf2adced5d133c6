# An `fsync` beside the rename of an open log onto its file failed the appends (partly open)

- **Found by** the project's own list of known issues.
- **Symptom:** the calls blocked for 4 timeouts, and the appends became a recovery file.
- **Cause:** the `fsync` holds its inode's lock and waits for the log's commit, which needs the log's lock. The rename holds that, and waits for the first.
- **Fix:** a change fails once an earlier commit has waited a timeout for the end of an append. The rename then arrives, and proves that end.
- **Cost:** the `fsync` gets `EIO` after one timeout. The waiting rename cannot be the proof, because the kernel sends it only once it has both locks.
- **Test:** `test_rename_onto_a_file_in_fsync_does_not_fail_the_appends`, which was an expected failure.
