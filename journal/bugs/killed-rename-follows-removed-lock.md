# A holder's killed `mv` lands after the removal of its lock file

- **Found by** a model that tested the mount. 9e1822f had the bug too.
- **Symptom:** under a lock, `mv upload data` was killed while it committed 12 MiB over 40 Mbit/s. The holder removed the lock file, and the rename then replaced the next holder's synced `data`, in 3 of 3 runs.
- **Cause:** a release waited for the changes of killed callers, but `commit_holders_files` did not.
- **Fix:** the removal or rename of a lock file waits for the changes that were interrupted before it began. It cannot wait for later ones: if it is killed too, it would wait for itself.
- **Cost (reasoned):** that call waits as long as an unlock would.
- **Test:** `test_removal_of_a_lock_file_follows_the_rename_of_a_killed_caller` failed before.
