# Parallel writers got a false `ENOSPC` from a small spool

- **Found by** a model that tested the clients.
- **Symptom:** 11 of 12 failed with `--spool-limit 2MiB`.
- **Cause:** a write that found no draft to commit was repeated once, and another writer could take the space first.
- **Fix:** at the limit, a failure is final only if no spool has changed since that search.
- **Failed first:** the same rule for a full disk never ended, because the refused write itself changes its charge.
- **Cost:** none.
- **Test:** `test_parallel_writers_share_a_small_spool`.
