# `rename` and an unlock succeeded after a failed writeback

- **Found by** a model that tested the mount's fixes.
- **Symptom:** with a full cache disk, the `rename` of a file that was filled through a mapping replaced the saved file by zeros. `flock(LOCK_UN)`
  succeeded in the same way.
- **Cause:** the failure discarded the draft, so both found nothing to commit. A mapping's process sees the error only in `msync` or `close`.
  [A failed commit](rename-ignores-failed-commit.md) had the same effect.
- **Fix:** the inode keeps either error. A rename fails while the failed descriptor exists, and once afterwards; the release of an exclusive lock fails
  once, for another file only if the error has followed the grant. A truncation to zero clears it. `ENOSPC` of another file now fails an unlock, as `EIO` and `EDQUOT` do.
- **Cost:** one rename can repeat an error that `msync` has reported. The kernel's eviction of the unused inode ends the record, and only `sync FILE`
  reports the error then.
- **Tests:** `test_failed_writeback_fails_the_call_that_publishes_the_file`.
