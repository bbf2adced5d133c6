# The `close` of an `O_PATH` descriptor ended a POSIX lock

- **Found by** a model that tested [the check for closed descriptors](posix-lock-outlasts-close.md), before its release.
- **Symptom:** Another mount got the lock. A descriptor of the same file on a second mount had the same effect.
- **Cause:** The check compared only inode numbers.
- **Fix:** It also compares the device, and records only descriptors with read access.
- **Cost:** None known; not measured.
- **Test:** `test_close_of_a_path_descriptor_or_on_another_mount_leaves_posix_locks`.
