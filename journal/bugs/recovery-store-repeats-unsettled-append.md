# `recovery store` repeated an applied append after a revocation

- **Found by** a model that tested the mount.
- **Symptom:** the line was in the file twice, without `--force`.
- **Cause:** only the kind of the last error set `may_be_applied`, and a denied settlement is no unknown outcome.
- **Fix:** each recovery file takes the flag from its record, which has a request until the index is known to have refused it.
- **Cost:** none.
- **Test:** `test_append_whose_request_cannot_be_settled_is_stored_only_by_force`.
