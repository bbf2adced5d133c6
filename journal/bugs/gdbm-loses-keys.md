# gdbm on two hosts lost keys (partly open)

- **Found by:** a model that tested the mount's fixes.
- **Symptom:** Jobs that opened a new file with `dbm.gnu.open(path, "c")` lost 117 of 320 keys.
- **Cause:** gdbm reads the length before its `flock`, as HDF5 does, and met [the retry of a lock that must not
  block](nonblocking-lock-follows-commit.md).
- **Fix:** That of HDF5.
- **Not fixed:** The commit can fall between the read and the request. Each of 7 runs lost 0 to 8 keys.
- **Cost:** None beyond that fix.
- **Test:** `test_nonblocking_lock_is_refused_if_an_empty_file_is_filled_just_after_its_open`.
  `test_length_from_before_a_delayed_lock_includes_earlier_writes` is expected to fail. No test runs gdbm.
