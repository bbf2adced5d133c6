# A background mount kept its caller's locks and directory, and outlasted an interrupt

- **Found by** a model that reviewed `--background`.
- **Symptom:** `flock FILE heronfs mount --background` kept the lock, an interrupted start still mounted, and by the kernel's source an automounter would make the daemon wait for its own mount.
- **Cause:** the daemon inherited all descriptors and the working directory, and left the caller's process group at once. autofs exempts only that group.
- **Fix:** it gives both up after it has read its settings, and leaves the group only when it is ready. If nobody reads that report, it unmounts.
  With only that change, `x-systemd.automount` still timed out on Debian 12: the watchdog's probe waited for the pending mount. The watchdog now leaves the group after its probe.
- **Cost:** None.
- **Tests:** `test_background_mount_closes_the_descriptors_of_its_caller`, `test_background_mount_leaves_the_working_directory_of_its_caller`,
  `test_interrupted_background_mount_leaves_no_mount`. The last checks the process group. No test in CI runs an automounter; in a virtual machine, two automounts succeeded.
