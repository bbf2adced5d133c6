# A removed grant on a volume with an exclusive lock fails the mount's changes in all others (open)

- **Found by:** a model that tested [the rule for locks in other volumes](lock-misses-other-volume.md), of which this is a regression. 8aa9c45 and 9e1822f hold.
- **Symptom:** An idle process had an exclusive lock through a user's mount. About 20 s after its grant was removed, every change in another volume got `EIO`, until the process ended. A job whose output was already open exited 0, and its bytes were only in the recovery directory; [the queue](../commit-queue.md#locks) now commits them at the release.
- **Cause:** Each change first confirms the mount's exclusive locks. The index refuses that without a grant. [A deleted volume](deleted-volume-fails-other-volumes.md) gave the same error.
- **Not fixed:** Without a grant the lock does expire, and another host can take it, so the holder's changes must be refused. An exemption for that error would let two holders write at once, and [nothing tells which processes rely on the lock](lock-misses-other-volume.md). The daemon logs the holder.
- **Test:** `test_removed_grant_on_a_locked_volume_fails_no_change_in_another` is the expected failure. `test_removed_grant_on_a_locked_volume_refuses_the_holders_change_in_another` shows what the rule protects.
