# Cached reads returned zeros where a file had become shorter

- **Found by** the concurrent test on two mounts, `tests/concurrent_mounts.py`.
- **Symptom:** a follower read a record of zeros after a failed commit on its mount, once in a run of some minutes. Beside `truncate` by a thread of
  idle priority, a reader saw zeros in 6 of 6 runs.
- **Cause:** the kernel pads a short page read with zeros, and shows them while its own length is larger. For the record of zeros that cause is from
  reading, and the [writeback of the last page](mapping-zeroes-append.md) would explain it too.
- **Fix:** after a discarded draft, a page that needs such padding gets `ESTALE`, and lookups return a new inode. During a truncation it waits until
  the truncating thread has run.
- **Cost:** a failed commit that had extended a file changes its inode number. If another descriptor uses the page cache, its first read of the last
  page after a truncation waits up to 100 ms, or longer while the truncating thread lacks a core.
- **Tests:** `test_cached_reader_never_sees_zeros_for_truncated_bytes`. Only the concurrent test covers the failed commit.
