# A lock on a directory is granted on two hosts (no fix possible)

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** Two hosts hold an exclusive `flock` on one directory.
- **Cause:** `fuse_dir_operations` in `fs/fuse/dir.c` has neither `lock` nor `flock`, so the kernel grants it alone.
- **Fix:** None. The daemon gets no request, so it can neither share nor refuse the lock.
- **Test:** `test_lock_on_a_directory_excludes_another_mount`, expected to fail.
