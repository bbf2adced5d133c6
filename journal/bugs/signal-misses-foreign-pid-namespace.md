# A signal does not end the wait of a caller outside the daemon's PID namespace (open)

- **Found by** a model that fixed [interrupted lookups](handled-signal-interrupts-lookup.md).
- **Symptom:** A killed caller waits for the cluster until `--timeout`. A wait for a lock does end.
- **Cause:** `FUSE_INTERRUPT` does not name its signal, and the request has the thread ID 0, so `/proc` cannot tell whether the signal is fatal.
- **Fix:** None. `EINTR` for every signal would make `stat` fail beside any timer, which is a wrong answer instead of a bounded delay. The kernel accepts no `ERESTARTSYS` from a daemon.
- **Test:** `test_fatal_signal_ends_the_wait_for_the_cluster`, expected to fail.
