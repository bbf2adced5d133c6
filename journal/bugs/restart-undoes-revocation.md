# A restart undid a revocation that full disks had not stored

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `credential revoke` exited 0 while every disk was full. After a restart of all peers, the user read and overwrote a file.
- **Cause:** A peer acknowledged a list that it could not store, and did not retry.
- **Fix:** Only stored lists count, and a peer retries a failed write every second.
- **Cost:** The command exits 5 until 3 peers have stored the list.
- **Test:** `test_revocation_on_a_full_file_system_is_reported_and_stored_later`.
