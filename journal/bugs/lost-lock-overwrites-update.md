# The holder of a lost lock overwrote later updates

- **Found by** a model that checked the locks, and recorded as a limit.
- **Symptom:** after a pause of 30 s, the manual's own counter ended at 1 after 6 increments that all exited 0.
- **Cause:** only the commits of the locked file required the lock.
- **Fix:** while a mount has exclusive locks in a volume, each of its mutations there restores them if necessary and starts with `RequireLock`. They share a session, so one covers all. The client adds it when it sends the request: a lock that was chosen before a long upload would often be released by its end. The release of a lost lock fails every draft that changed under it.
- **Other volumes** need [a second mechanism](lock-misses-other-volume.md).
- **Cost:** every program on that mount gets `EIO` for its changes until the holder releases the lock. Attribution by process cannot be relied on for that.
- **Test:** `test_lost_lock_refuses_every_change_until_its_release`, `test_commit_in_another_volume_fails_if_the_lock_is_lost_during_its_upload`.
