# The mount cannot see the boundary and the flags of a write

- **Found by** a model that tested the mount.
- **Symptom:** a `writev` of 300 buffers with `O_APPEND` and `O_DSYNC` was split by another host's append, and `RWF_NOAPPEND` appended.
- **Cause:** a request holds at most 256 buffers or pages, does not say whether more follow, and carries the flags of the descriptor.
- **Fix:** an append whose offset is below a length that the kernel certainly has can only be `RWF_NOAPPEND`. It gets `EOPNOTSUPP`, as before Linux
  6.9. Writing at that offset would destroy data if the daemon's bound were ever wrong.
- **Not fixed:** the split. The first request may be the whole call, so it must be committed before its reply, and the kernel sends the second only
  after that reply. Refusing or shortening a full request would split the call too, and only root can raise the kernel's limit of 256. `RWF_NOAPPEND`
  is not recognized at or beyond the known end, after a truncation, or if the file had another writer at the `open`: a true append can have any offset
  then.
- **Tests:** `test_write_that_must_not_append_is_refused`. Expected failures: `test_synchronous_append_of_many_buffers_is_one_version`,
  `test_write_that_must_not_append_is_not_appended_after_a_truncation`.
