# A mount publishes partial files, as a local disk shows them

- **Found by** a model that reviewed the known limits.
- **Symptom:** a half-written or empty version becomes current if its writer is killed, between the commands of `{ a; b; } > file`, when the spool is
  full, at the first lock of a new file, and when h5py opens with `w` a file that another host has open.
- **Cause:** each is a commit that the manual lists. No system call says that a file is finished.
- **Fix:** none. A second process on a local disk reads the same bytes in the four cases without a spool, and sees a prefix of a growing file at any
  time. The previous version is retained, and a `rename` publishes only complete files. [The split append](append-call-boundaries.md) has its own entry.
- **Tests:** `test_mount_partial_files.py` runs those four cases on both, and compares the bytes.
