# `rename(f, f)` marked a live file as unlinked

- **Found by** a model that tested the clients.
- **Symptom:** for as long as a reader kept the file open, fsynced writes succeeded and were never committed.
- **Cause:** after a replacement between its two lookups, the kernel sends that rename. The index does nothing, but the mount took the destination for replaced.
- **Fix:** the mount answers it without a request.
- **Cost:** none.
- **Test:** `test_rename_onto_itself_during_a_replacement_keeps_the_file`.
