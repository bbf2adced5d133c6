# `sync --delete` took any mount for the recorded one

- **Found by** a model that tested the connectors under faults.
- **Symptom:** a bind mount showed the empty mount point of an absent disk, and all files of that disk were removed from the volume.
- **Cause:** the record had only the path.
- **Fix:** it also has the type of the file system, the inode and the birth time of its root, and the UUID of its device. A run without `--delete` adds an
  identity and replaces none. Release 0.3.0 ignores the new items.
- **Cost:** after a deliberate change of a disk, or a new tmpfs, the record must be removed.
- **Tests:** `test_delete_removes_nothing_without_the_recorded_file_system`.
