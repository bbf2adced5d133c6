# `put` and S3 replace a locked file (open)

- **Found by:** the project, which has documented it since locks exclude other hosts.
- **Symptom:** They replace a file while a mount holds an exclusive lock on it.
- **Cause:** Locks are advisory, as on a local disk, and only a mount takes them.
- **Fix:** None was attempted.
- **Test:** `test_locked_file_is_not_replaced_by_another_client` is the expected failure.
