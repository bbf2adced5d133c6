# Closed temporary files kept their spool

- **Found by** a model that tested the commit queue.
- **Symptom:** a job that wrote one unlinked file of 16 MiB at a time got `ENOSPC` at the fourth, with a spool of 64 MiB.
- **Cause:** the draft ends with its inode, which the list of read inodes kept for up to 4 s, and the renewal of its page lease for 1 s.
- **Fix:** neither keeps an inode that the kernel has forgotten. A write that finds the spool full waits for the kernel to forget closed, unlinked files.
- **Cost:** None.
- **Tests:** `test_closed_temporary_files_free_their_spool`.
