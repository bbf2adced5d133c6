# The mount cannot see the boundary and the flags of a write

- **Found by** a model that tested the mount.
- **Symptom:** a `writev` of 300 buffers with `O_APPEND` and `O_DSYNC` was split by another host's append, and `RWF_NOAPPEND` appended.
- **Cause:** a request holds at most 256 buffers or pages, does not say whether more follow, and carries the flags of the descriptor.
- **Fix:** `RWF_NOAPPEND` gets `EOPNOTSUPP`, as before Linux 6.9. For an append whose offset is not the end, the daemon reads that flag in
  `/proc/TID/syscall`. For a caller that it may not trace, an offset below a length that the kernel certainly has shows it too. Writing at that offset
  would destroy data if that bound were ever wrong.
- **Not fixed:** the split. The first request may be the whole call, so it must be committed before its reply, and the kernel sends the second only
  after that reply. `/proc` would show the call's length, but the kernel can end it early without another request, as at a bad address, and would then
  acknowledge uncommitted bytes. Refusing or shortening a full request would split the call too, and only root can raise the kernel's limit of 256.
  Without tracing, `RWF_NOAPPEND` is not recognized beyond the known end, after a truncation, or if the file had another writer at the `open`.
- **Cost:** an append that follows another host's can read `/proc` once. Not measured.
- **Tests:** `test_write_that_must_not_append_is_refused`, `test_write_that_must_not_append_is_not_appended_after_a_truncation`. Expected failures:
  `test_synchronous_append_of_many_buffers_is_one_version`, `test_write_of_a_hidden_caller_that_must_not_append_is_not_appended`.
- **Since [the page cache](../page-cache.md):** A descriptor with `O_SYNC` or `O_DSYNC` commits once for each call, and `RWF_NOAPPEND` is recognized without tracing.
