# A mount that locked a file again at once starved other mounts

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** A waiter on another mount never got the lock.
- **Cause:** A waiter polls, and the file was free for one round trip.
- **Fix:** After 2 s a waiter locks a marker, and blocking requests of other mounts then sleep for one poll interval.
- **Cost:** One more query for each blocking request.
- **Test:** `test_mount_that_locks_again_at_once_does_not_starve_another`.
