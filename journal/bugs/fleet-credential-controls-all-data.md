# Root on one peer controls all data (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** Whoever has a peer's disk can read, change and delete everything.
- **Cause:** All peers share the fleet credential, and disks are not encrypted.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
