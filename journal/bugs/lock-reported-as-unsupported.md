# A lock was reported as unsupported in an outage

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** HDF5 read a file without a lock.
- **Cause:** `flock(LOCK_SH | LOCK_NB)` returned `ENOSYS` on purpose, which HDF5 ignores.
- **Fix:** `ENOLCK`. A blocking request still waits through an outage: an error would end jobs that only have to wait, and a signal or `flock --timeout` ends the wait.
- **Cost:** HDF5 fails during an outage, unless its locking is disabled.
- **Test:** `test_index_without_writes_grants_no_lock_and_reports_enolck` fails on 9e1822f.
