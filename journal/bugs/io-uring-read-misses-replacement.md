# An io_uring read at the old end of a replaced file returned 0 (partly open)

- **Found by:** a model that tested the mount. 9e1822f has it too.
- **Symptom:** 12 s after another host had replaced the file by a longer one, the read reported the end of the file, where `pread` got `ESTALE`.
- **Cause:** From Linux's source: `fuse_direct_IO` returns 0 for an offset at or beyond the inode's length, without a request.
- **Fix:** That [of `sendfile`](sendfile-reports-old-end.md), with the same limits.
- **Cost:** That of the same fix.
- **Test:** `test_read_at_the_old_end_fails[io_uring]` failed before.
