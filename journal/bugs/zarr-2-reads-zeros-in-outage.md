# Zarr 2 read zeros in an outage

- **Found by** a model that tested the connectors under faults.
- **Symptom:** an open array returned `[0, 0, 0, 0]` while the peers were paused. A partial write would have stored such zeros.
- **Cause:** its store takes every `OSError` for an absent chunk.
- **Fix:** `cat` returns or omits only the errors of absent files. The two methods of that store which catch `OSError` get a `RuntimeError`.
- **Cost:** the stack is read after an error.
- **Tests:** `test_outage_fails_each_read_and_each_partial_write`.
