# A holder's killed `mv` lands after the removal of its lock file (open)

- **Found by** a model that tested the mount. 9e1822f has the bug too.
- **Symptom:** under a lock, `mv upload data` was killed while it committed 12 MiB over 40 Mbit/s. The holder removed the lock file, and the rename then replaced the next holder's synced `data`, in 3 of 3 runs.
- **Cause:** a release waits for the changes of killed callers, but `commit_holders_files` does not.
- **Attempts:** none. The wait must exclude the calling operation and later ones, or two killed removals would wait for each other.
- **Test:** none; the finder's script needs a slow link.
