# Locks on different ranges conflict between mounts (open)

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** The second lock waits, or gets `EAGAIN`.
- **Cause:** The index has one mode for each node and mount.
- **Fix:** Not built. The index would need every owner and range, and each `fcntl` call would be a commit.
- **Test:** `test_two_mounts_lock_different_ranges`, expected to fail.
