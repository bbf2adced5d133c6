# A mount whose `--cache-dir` is below its mount point deadlocks

- **Found by:** a model that tested the mount, with release 0.3.0.
- **Symptom:** `heronfs mount m --cache-dir m/cache` mounts, answers no request and ignores `SIGTERM`. `SIGKILL` ends it.
- **Cause:** The spool is created below the mount point, which then hides it. By reading, `start_queue` lists it through the new mount before the session's threads run.
- **Fix:** See [its record](cache-directory-inside-mount-point.md).
- **Test:** `test_mount_with_its_cache_directory_below_the_mount_point_ends` failed before.
