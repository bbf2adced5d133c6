# A copy whose source was reclaimed stayed queued, and blocked its volume

- **Found by** a model that tested the mount.
- **Symptom:** every change in that volume got `EIO` in a healthy cluster.
- **Cause:** the read of a discarded version is unavailable, which the mount took for an outage.
- **Fix:** after such a failure the draft asks the index for its base. If that is gone, the error is final.
- **Cost:** one query of at most 1 s after a failed commit of an edit. The copy is lost with `ESTALE`, and its own writes are a recovery file.
- **Test:** `test_copy_of_a_purged_source_fails_and_is_not_queued`.
