# `: > log` beside an appender made cached reads return zeros

- **Found by** a model that tested the mount's fixes.
- **Symptom:** about 2% of the reads by `sendfile` or `read` had zeros.
- **Cause:** an `open` with `O_TRUNC` does not hold the kernel's inode lock. An append that took its offset before it raises the kernel's length to
  that old end, until the kernel zeroes it a second time.
- **Fix:** if the file has a writer and a reader of cached pages, the watchdog calls `ftruncate` first, which takes that lock. The daemon truncates
  while it holds that reply back. If the watchdog cannot reach the file, as on a detached mount, all pages are dropped before the reply to an overtaken
  append, and a padded page gets `ESTALE` until the truncating thread has run. That alone failed 113 of 842 reads.
- **Failed attempt:** delaying the append's reply and the padded page, instead of failing the read, still gave zeros in 13 of 3,438 reads. The next
  append and the truncation can both be waiting for that page.
- **Rejected:** without `FUSE_ATOMIC_O_TRUNC` the kernel would order both, but the `open` would no longer say that it truncates.
- **Result:** no zero and no error in 5,411 reads of four runs, with a truncating `open` in a loop beside two appenders.
- **Remainder:** under load, 1 of 10 runs with 300 truncations still read a zero. That had [another cause](cached-read-returns-zero-for-append.md).
- **Cost:** such an `open` waits for the watchdog's lookup and `open`, and for up to 100 ms behind a page read. inotify reports one more writer.
- **Test:** `test_truncating_open_beside_appends_shows_no_zeros`.
