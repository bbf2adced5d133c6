# HDF5 overwrote what another host had just written

- **Found by** a model that ran h5py on two mounts.
- **Symptom:** Of jobs that opened one file with `h5py.File(path, "a")`, 298 of 600 lost their dataset without an error.
- **Cause:** HDF5 reads the file's length before it locks it without blocking. The request retried a conflict for 250 ms, and so was granted just after the holder's commit.
- **Fix:** A request that has met a conflict is refused if the length has changed since then, since its `O_TRUNC`, or since an `open` under 2 ms before it. Without a conflict, that applies only to an exclusive lock on a file that was empty.
- **Considered:** Refusing every first lock after a change since the `open`. That refuses programs that have waited for the other host, and `flock -n` on a log to which another host appends.
- **Not fixed:** The commit can fall between the program's read and its request. The mount cannot tell that from a program that has waited on purpose. With a load average of 300 on 32 cores, 1 of 600 datasets was lost. `test_length_from_before_a_delayed_lock_includes_earlier_writes` is expected to fail.
- **Cost (reasoned):** One query at a conflict.
- **Test:** `test_nonblocking_lock_is_refused_if_the_holder_commits_during_the_call`, `test_nonblocking_lock_is_refused_if_an_empty_file_is_filled_just_after_its_open`.
- **Related:** The retry also affected [`h5py.File(path, "w")`](truncating-open-keeps-remote-bytes.md),
  [DuckDB](posix-lock-follows-commit.md) and [gdbm](gdbm-loses-keys.md).
