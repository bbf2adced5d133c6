# The writeback of a mapping stored zeros over an acknowledged append

- **Found by:** a model that looked for the cause of [zeros in cached reads](cached-read-returns-zero-for-append.md).
- **Symptom:** Under load, the first two appends beside a new mapping left `a\0a` in the file for good. No call failed.
- **Cause:** A write that extends a file without cached pages sends the kernel no update, and the kernel raises its length only at the end of the system
  call. A page that is loaded in between has bytes beyond that length. Linux 7.3 zeroes them when it writes the page back, and the next writeback stores the zeros.
  For a write of over 1 MiB the window lasts from its first request to its last.
- **Fix:** After such a write, the first page read of a file that is open with `O_RDWR` raises the kernel's length before it is answered.
- **Cost,** not measured: one round trip to the watchdog and about 2 ms for that read.
- **Test:** `test_writeback_during_an_unfinished_append_keeps_its_bytes` failed before.
