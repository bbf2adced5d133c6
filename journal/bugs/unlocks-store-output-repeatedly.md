# A file that is written under many locks uses several times its size of the quota (open)

- **Found by** a model that tested the mount. 9e1822f holds.
- **Symptom:** a job wrote 32 MiB in 256 parts, while it or its parent ran SQLite transactions. It got `EDQUOT` with 105 MB stored.
- **Cause:** each release commits the file. A commit uploads its short end again and merges small uploads, and each version is retained.
- **Not fixed:** without the commit the next holder reads the old version, and nothing tells which files a lock is meant for. Exempting those versions from the retention would change the index's log commands; that was not tried.
- **Test:** `test_file_that_is_written_under_many_locks_is_stored_once` is the expected failure.
