# A modified mapping overwrote another host's append with zeros

- **Found by** a model that tested the mount.
- **Symptom:** after a store into the last page, another host's append and a `stat`, `msync` succeeded and the appended bytes were zeros.
- **Cause:** the kernel wrote the page back up to the new length, and the daemon took its padding for an edit of the new version.
- **Fix:** a writeback skips the bytes that have changed since its page was read. Both changes are kept.
- **Failed attempt:** trusting a page that was read after the change. A writeback before the kernel has the new length zeroes its end, which the
  concurrent test on two mounts, `tests/concurrent_mounts.py`, showed within 20 s. Keeping those bytes stale and dropping the page again saved the
  data, but beside a loop of stores and writebacks `pread` still returned zeros 22 times in 3,000 appends. The read of that page now waits for the
  length: 0 times.
- **Cost:** See [mount-kernel-cache.md](../mount-kernel-cache.md).
- **Tests:** `test_modified_mapping_keeps_the_append_of_another_mount`, `test_writeback_of_the_last_page_shows_no_zeros_for_an_append`.
