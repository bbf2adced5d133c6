# A rename of the directory above the mount point broke locks, `..` and the unmount

- **Found by** a model that tested a workstation's daily use.
- **Symptom:** after `mv project project-2027`, `flock` got `ENOLCK`, `..` kept a moved directory's old parent, and `SIGTERM` left a dead mount.
- **Cause:** the watchdog and the unmount used the path from the start.
- **Fix:** each use checks the device of the last known path, and otherwise finds the mount in `/proc/self/mountinfo`.
- **Cost:** three system calls for each task that opens a file.
- **Tests:** `test_mount_follows_the_rename_of_its_parent`.
