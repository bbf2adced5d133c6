# Root on one peer controls all data (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** Whoever has a peer's disk can read, change and delete everything.
- **Cause:** All peers share the fleet credential, and disks are not encrypted.
- **Fix:** None, and none was attempted.
- **Test:** `test_chunk_files_do_not_contain_the_plaintext` is expected to fail. The fleet credential's rights have no such test.
