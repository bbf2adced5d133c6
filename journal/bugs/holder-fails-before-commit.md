# A write is acknowledged after one of its holders has failed (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** The write has fewer than 3 live copies at its acknowledgement.
- **Cause:** Holders confirm up to 2 s before the commit is sent, and the commit can stall.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
