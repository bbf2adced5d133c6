# A cycle of OFD locks got `EDEADLK`

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** A wait failed that another thread could have ended. Linux lets it wait.
- **Cause:** The FUSE request is the same as for a POSIX lock.
- **Fix:** A blocking request reads its `fcntl` command from `/proc/TID/syscall`.
- **Not fixed:** If the daemon may not trace the caller, the lock counts as a POSIX lock. Otherwise POSIX cycles would hang.
- **Cost:** One read of `/proc` for each blocking `fcntl` lock (not measured).
- **Test:** `test_cycle_of_ofd_locks_gets_no_edeadlk`, whose variant in `test_mount_hidden_callers.py` is expected to fail.
- **Since [0.3.0](../locks.md#without-the-callers-system-call):** The fix is gone, because it needed the right to trace.
