# A lock holder with `O_TRUNC` silently replaced the version of a `put`

- **Found by** the project's own list of known issues.
- **Symptom:** its `close` succeeded, although the file had changed under its exclusive lock. An edit got `ESTALE`.
- **Cause:** the last of two whole files wins, whatever the locks.
- **Fix:** under the file's exclusive lock, only an empty later version is replaced. The lock stays advisory.
- **Cost:** the holder's bytes become a recovery file.
- **Test:** `test_lock_holder_erases_no_version_of_a_client_that_takes_no_lock`.
