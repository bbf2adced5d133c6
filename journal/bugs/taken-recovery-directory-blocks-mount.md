# Any local user could prevent another's mounts

- **Found by** a model that stressed the read path.
- **Symptom:** after another user's `mkdir /var/tmp/heronfs-recovery-UID`, the mount exited with 1.
- **Cause:** the name was fixed.
- **Fix:** if the name is taken, the mount uses or creates a directory of its own with a random suffix, and logs it.
- **Cost:** The recovery directory can have another name.
- **Tests:** `test_mount_uses_another_recovery_directory_if_the_name_is_taken`.
