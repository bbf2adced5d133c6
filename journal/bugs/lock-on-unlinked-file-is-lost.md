# A lock on a file that its holder had unlinked was lost after a pause

- **Found by** a model that tested [the rule for a release](commit-follows-lock-release.md).
- **Symptom:** The mount refused all changes of the volume, although no other host had taken the lock.
- **Cause:** The restoration required the version from before the unlink.
- **Fix:** The unlink records that the node has no version.
- **Cost:** None known; not measured.
- **Test:** `test_expired_lock_on_a_file_that_its_holder_has_unlinked_is_restored`.
