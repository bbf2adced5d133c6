# POSIX locks outlasted the `close` of an earlier read-only descriptor

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** Another process was refused although the holder had closed a descriptor of the file.
- **Cause:** A read-only handle of a file without `fcntl` locks has `FOPEN_NOFLUSH`, and only a flush names the process that closes.
- **Fix:** A grant records the holder's read-only descriptors of the file. A lock request, the release of a handle and a check every 5 s end its POSIX locks once `/proc` shows that one is gone. After the end of the locking thread, it reads those of the main thread.
- **Considered:** A flush for every reader. The kernel lets no signal end that request, so each `close`, `exec` and exit of a process with an open file would block on a paused daemon.
- **Not fixed:** The lock still lasts longer if the daemon may not trace the holder, because it must [tell an OFD lock](ofd-cycle-gets-edeadlk.md); or if the descriptor's number is reused for that file before a check.
- **Cost:** While a file has a read-only handle, each POSIX grant lists the holder's descriptors (not measured).
- **Test:** `test_close_of_an_earlier_read_only_descriptor_ends_posix_locks`, whose variant in `test_mount_hidden_callers.py` is expected to fail, `test_close_of_an_earlier_read_only_descriptor_leaves_later_and_ofd_locks` and `test_close_ends_a_posix_lock_whose_thread_has_ended`. Also expected to fail: `test_close_ends_a_posix_lock_although_the_descriptor_number_is_reused`.
- **Since [0.3.0](../locks.md#without-the-callers-system-call):** The fix is gone, because it needed the right to trace.
