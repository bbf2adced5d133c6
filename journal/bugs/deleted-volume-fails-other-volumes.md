# A lock in a deleted volume failed the mount's changes in all others

- **Found by** a model that tested [the rule for locks in other volumes](lock-misses-other-volume.md), of which this was a regression.
- **Symptom:** an idle process had an exclusive lock through a user's mount. About 20 s after that volume was deleted, or once it was created again, every change in another volume got `EIO`. A job whose output was already open exited 0, and its bytes were only in the recovery directory.
- **Cause:** a user gets the same error for a deleted volume as for [a removed grant](removed-grant-fails-other-volumes.md), and a new volume of that name only refuses to restore the lock.
- **Fix:** a lock session records the ID of its volume. If the next session has another ID, or the root index says that the ID was deleted, the lock is lost only for that name. Users may now ask the root index for an ID.
- **Cost (reasoned):** one query for each new lock session. Without a new volume that grants the user, the fix needs an upgraded root index.
- **Test:** `test_lock_in_a_deleted_volume_fails_no_change_in_another` failed before in all three cases.
