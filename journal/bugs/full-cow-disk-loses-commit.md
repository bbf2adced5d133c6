# A kill of the daemon on a full disk that copies on write lost a closed file

- **Found by** the project's own list of known issues.
- **Symptom:** the next mount removed its bytes.
- **Cause:** the disk had no room for the commit record, and data without a record was deleted.
- **Fix:** the first write leaves a provisional description, and such data becomes a `.partial` recovery file.
- **Rejected:** a reserve file to delete first: a snapshot keeps its blocks too.
- **Cost:** it is not committed by itself.
- **Test:** `test_queued_commit_outlasts_its_daemon_on_a_full_disk_that_copies_on_write`.
