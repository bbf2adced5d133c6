# `h5py.File(path, "w")` kept another host's bytes in the new file

- **Found by:** a model that ran h5py on two mounts. It is a regression of [the fix for waiting
  truncations](waiting-truncation-erases-write.md).
- **Symptom:** The 99,998 unwritten elements of a dataset had the other host's values instead of 0.
- **Cause:** After [the retry of a lock that must not block](../locks.md#a-lock-after-an-unlocked-read), the grant discarded the `O_TRUNC`, while
  HDF5 took the file for empty.
- **Fix:** A request that has met a conflict is refused if the length has changed since its `O_TRUNC`.
- **Cost:** One query at a conflict (reasoned).
- **Test:** The case with `O_TRUNC` of
  `test_nonblocking_lock_is_refused_if_the_holder_commits_during_the_call`.
