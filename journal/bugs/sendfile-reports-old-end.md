# `sendfile` at the old end of a changed file returned 0 (partly open)

- **Found by** a model that checked histories. 9e1822f has the bug too.
- **Symptom:** 12 s after another host had replaced the file, or appended to it during an outage of the reader's mount, `sendfile` and `splice` reported its end. `pread` got an error or the new bytes.
- **Cause:** Linux ends such a read at its cached length without a request, as it does for `copy_file_range` and [for io_uring](io-uring-read-misses-replacement.md).
- **Fix:** Once the poll has found a replacement and the lease has ended, the mount drops the inode's pages and raises the kernel's length to 256 TiB. Every
  read then reaches the daemon, and gets `ESTALE`. `fstat` still returns the old size: an invalidation precedes its reply, so the kernel does not store that.
  A lock moves the inode and lowers the length, as for a file that has become shorter.
- **Not fixed:**
  - A file that has a writer, or a descriptor that takes locks or belongs to SQLite. Writers take offsets from the kernel's length, and the others would pay for lowering it at their next lock.
  - An append during an outage or a pause of the daemon. The inode must continue afterwards, and no notification lowers a length: until a reply happened to, its last page would show zeros or fail.
- **Cost,** not measured: two round trips to the watchdog for each replaced open file, and one for each later `fstat`. `FIONREAD` and `AT_STATX_DONT_SYNC`
  show the raised length. The raise has the [race of an append's](cached-read-returns-zero-for-append.md) with a reader that stalls in the kernel.
- **Tests:** `test_read_at_the_old_end_fails` and `test_lock_gives_a_stale_reader_the_new_end` failed before. `test_sendfile_at_the_old_end_fails_for_a_writer` and
  `test_sendfile_misses_no_append_while_the_daemon_is_paused` are the expected failures.
- **Since [the page cache](../page-cache.md):** io_uring and read-only SQLite connections are no longer affected.
