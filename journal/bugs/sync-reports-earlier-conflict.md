# `fsync` saved its writes and returned an earlier job's `ESTALE`

- **Found by:** a model that checked histories during upgrades. It is a regression of [the fix for `sync
  FILE`](sync-misses-failed-commit.md).
- **Symptom:** The bytes were committed, although `ESTALE` promises that nothing was saved.
- **Cause:** Every `fsync` reported the recorded error of its file.
- **Fix:** An `fsync` that has saved writes leaves a conflict to the next one without writes, and reports any other error as `EIO`.
- **Cost:** Such an `EIO` can follow a successful commit.
- **Test:** `test_sync_of_saved_writes_does_not_report_an_earlier_conflict`.
