# The removal of a lock file passed its lock on before the holder's commits

- **Found by** a model that tested the mount.
- **Symptom:** Jobs that unlinked their lock file before the unlock, and closed their output after it, counted 24 to 36 of 40 increments.
- **Cause:** The next holder creates and locks a new node, so the `unlink` is the release. Only the unlock committed the holder's other files.
- **Fix:** The removal, the rename and the replacement of an exclusively locked file commit them first.
- **Cost:** Other clients see those files, perhaps unfinished, from that call on instead of from the unlock.
- **Test:** `test_removal_of_a_lock_file_commits_the_holders_other_files`.
