# An io_uring read at the old end of a replaced file returns 0 (open)

- **Found by:** a model that tested the mount. 9e1822f has it too.
- **Symptom:** 12 s after another host had replaced the file by a longer one, the read reported the end of the file, where `pread` got `ESTALE`.
- **Cause:** From Linux's source: `fuse_direct_IO` returns 0 for an offset at or beyond the inode's length, without a request. A replacement never raises the length of the old inode.
- **Not fixed:** The daemon gets no request to fail. Raising the old length would make `fstat` and mappings report bytes that the old version lacks. That was not tried.
- **Test:** `test_io_uring_read_at_the_end_of_a_replaced_file_fails` is the expected failure.
