# A command of the first login wrote below the mount point

- **Found by** a model that tested a workstation in a virtual machine.
- **Symptom:** `ssh workstation 'mkdir -p heronfs/v/run && ...'` succeeded on the local disk, and the mount then hid its output.
- **Cause:** a login waits for the user's `basic.target`, and the unit started after that. Its mount point was writable.
- **Fix:** the unit precedes `basic.target`. Its mount point has the mode 500, so a write also fails after a crash or a failed start. The daemon adds
  the write bit only for the call of `fusermount3`, and logs a mount point that is not empty.
- **Cost:** the first login waits for the mount, which takes 2 s longer without a network.
- **Tests:** `test_login_waits_for_the_user_unit`, `test_commands_of_the_user_unit_notify_once_the_mount_is_usable`, `test_unprivileged_user_mounts_if_the_device_permits_it`.
