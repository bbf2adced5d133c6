# A mount with its cache directory inside the mount point deadlocked

- **Found by** a model that tested the clients.
- **Symptom:** the mount answered no request, and its daemon ignored `SIGTERM`.
- **Cause:** the daemon listed its spool through the new mount, before it served requests.
- **Fix:** such a directory is a usage error, also behind a symbolic link.
- **Cost:** None.
- **Tests:** `test_cache_directory_inside_the_mount_point_is_refused`, `test_mount_with_its_cache_directory_below_the_mount_point_ends`.
