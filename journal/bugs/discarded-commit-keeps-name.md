# A discarded or failed queued commit kept its `O_EXCL` name for 60 s

- **Found by** a model that tested the clients.
- **Symptom:** the name gave `EEXIST`.
- **Cause:** the queue dropped the reservation without a release.
- **Fix:** it releases the name. That of an earlier daemon still expires.
- **Cost:** none.
- **Test:** `test_discarded_exclusive_file_frees_its_name`.
