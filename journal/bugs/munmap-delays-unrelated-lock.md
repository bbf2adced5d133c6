# A non-blocking lock took 5 s while another process waited in `munmap`

- **Found by:** a model that tested the mount's fixes.
- **Symptom:** An unrelated `flock(LOCK_NB)` took 5.0 s instead of 0.01 s.
- **Cause:** The search for a read's destination blocked a session thread, for which a lock request waits.
- **Fix:** [Searches run on spare threads](many-reads-deadlock-mount.md).
- **Cost:** That of those threads.
- **Test:** `test_processes_in_munmap_delay_no_other_read_or_lock` fails with the search back on the session thread.
