# `: > log` beside an appender made cached reads return zeros

- **Found by** a model that tested the mount's fixes.
- **Symptom:** about 2% of the reads by `sendfile` or `read` had zeros.
- **Cause:** an `open` with `O_TRUNC` does not hold the kernel's inode lock. An append that took its offset before it raises the kernel's length to
  that old end, until the kernel zeroes it a second time.
- **Fix:** before the reply to such an append all pages are dropped, and a padded page gets `ESTALE` until the truncating thread has run or a later
  append has the right offset.
- **Failed attempt:** delaying the append's reply and the padded page, instead of failing the read, still gave zeros in 13 of 3,438 reads. The next
  append and the truncation can both be waiting for that page.
- **Not fixed:** the reader gets `ESTALE`: 113 of 842 reads with a truncating `open` in a loop beside two appenders. Without `FUSE_ATOMIC_O_TRUNC` the
  kernel would order both, but the truncation would look like one by path, which commits an empty file at once.
- **Cost:** such an `open` takes 100 ms longer if the file has both a writer and a reader of cached pages.
- **Tests:** `test_truncating_open_beside_appends_shows_no_zeros`, whose case without an error is an expected failure.
