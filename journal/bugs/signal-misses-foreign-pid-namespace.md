# A signal does not end the wait of a caller outside the daemon's PID namespace (open)

- **Found by:** a model that fixed [interrupted lookups](handled-signal-interrupts-lookup.md).
- **Symptom:** The caller keeps waiting for the cluster.
- **Cause:** The daemon cannot see that process in `/proc`.
- **Fix:** None.
- **Test:** None; an expected-failure test is still missing.
