# A disk that was unmounted at a storage directory's first start later hid its chunks (partly fixed)

- **Found by** a model that reviewed the storage directories.
- **Symptom:** the peer stored chunks on the file system of the mount point. Once the disk was mounted they were hidden, and had to be repaired.
- **Cause:** only later starts know the mount point of a directory.
- **Fix:** a new storage directory is refused while `/etc/fstab` lists a mount point at or above it that is not mounted. A disk that only a systemd unit or a script mounts is not recognized.
- **Cost:** a stale entry of `/etc/fstab` must be removed first.
- **Tests:** `configured_mount_point_of_a_directory_is_absent_until_it_is_mounted`.
