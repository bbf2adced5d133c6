# The stores into a mapping under a lost lock reached no recovery file

- **Found by** a model that tested the mount.
- **Symptom:** `msync` got `EIO`, and the bytes were nowhere.
- **Cause:** The loss failed the handles before their pages were written back.
- **Fix:** It writes them back first, and a writeback no longer checks the lock; its commit does.
- **Cost:** None known; not measured.
- **Test:** `test_stores_into_a_mapping_under_a_lost_lock_are_kept_for_recovery`.
