# With an older fsspec, every write after a failed transaction was lost

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** after a commit had raised, later files returned from `close` and were not stored.
- **Cause:** fsspec before 2026.9.0 leaves its flag set if a commit raises.
- **Fix:** the package keeps the state itself, and ends the transaction before its first commit.
- **Cost:** CI runs the package's tests a second time, with the oldest accepted fsspec.
- **Tests:** `test_write_after_a_failed_transaction_is_stored`.
