# Eight processes that wait in `munmap` delay the reads of others (open)

- **Found by:** a model that tested the mount's fixes.
- **Symptom:** A read of one byte took 11 s; with 7 processes, 0.01 s.
- **Cause:** They take all 16 [permits for searches](many-reads-deadlock-mount.md).
- **Fix:** None was attempted beyond the limit for each process.
- **Test:** `eight_blocked_processes_do_not_delay_the_search_of_another` is the expected failure.
