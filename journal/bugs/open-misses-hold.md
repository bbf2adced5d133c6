# A file that was opened during its local replacement lost its content

- **Found by** a model that tested the clients.
- **Symptom:** without retention, 25 to 39 of 300 such descriptors got `ESTALE`.
- **Cause:** the rename held the old version only if it already had a reader.
- **Fix:** an `open` of an unlinked inode holds its version. If that is gone, it gets `ESTALE` and the kernel looks the name up again.
- **Cost:** Such an `open` sends one more request (reasoned).
- **Tests:** `test_file_that_is_opened_during_its_local_replacement_stays_readable`.
