# An unmount just after a read gets `EBUSY` (open)

- **Found by:** a model that tested the reads.
- **Symptom:** `dd if=FILE bs=1M count=6; umount MOUNTPOINT` failed 8 times in 10 if one page of the cached file had been evicted, and never in 0.3.0 or without that
  eviction. After a cold read of half of the file it failed 3 times in 10, and 6 times in 0.3.0. A repeated `umount` succeeds.
- **Cause:** The watchdog opens the file through the mount to list its holes, or to load pages ahead. That descriptor can outlast the reader's.
- **Fix:** None was built. The kernel refuses the unmount without a request to the daemon. A descriptor on a detached copy of the mount would not count,
  but `open_tree` needs `CAP_SYS_ADMIN`. The reader's `close` could wait for the watchdog, but a read-only descriptor sends no `FLUSH`, and `RELEASE` is asynchronous.
- **Test:** `test_mount_is_not_busy_after_a_read_of_a_partly_cached_file` is the expected failure. It passes with the code from before the queries for holes.
