# A failed io_uring write erased another host's appends

- **Found by** a model that tested the mount. 9e1822f has it for `EFBIG` and `EFAULT`; the refusal of a write over unseen appends made it common.
- **Symptom:** After a write had failed with `ESTALE`, the stored file had 10 of 12 acknowledged appends.
- **Cause:** After a failed extending asynchronous write, Linux truncates the file to the length that it knows (`fuse_do_truncate`). The mount followed
  the newest version first, and then cut it. The request does not differ from that of `ftruncate`.
- **Fix:** A descriptor's truncation that would remove only bytes that no reply has shown gets `ESTALE`, unless `/proc` shows its thread in `ftruncate`.
- **Cost:** In that conflict, io_uring's truncation and the `ftruncate` of [some callers](hidden-caller-cannot-truncate.md) get `ESTALE` too.
- **Test:** `test_failed_io_uring_write_keeps_the_append_of_another_host`, `test_ftruncate_to_the_known_length_removes_the_append_of_another_host`.
