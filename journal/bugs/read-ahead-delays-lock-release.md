# Read-ahead made a closed descriptor refuse a lock

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** `close(a); flock(b, LOCK_EX | LOCK_NB)` was refused.
- **Cause:** The kernel sends the release after the handle's read-ahead.
- **Fix:** A conflict waits for the page reads of the conflicting handle.
- **Cost:** A lock that must not block can wait for those reads.
- **Test:** `test_read_ahead_does_not_make_a_closed_descriptor_refuse_a_lock`.
