# A removed grant on a volume with an exclusive lock fails the mount's changes in all others (open)

- **Found by:** a model that tested [the rule for locks in other volumes](lock-misses-other-volume.md), of which this is a regression. 8aa9c45 and 9e1822f hold.
- **Symptom:** An idle process had an exclusive lock through a user's mount. About 20 s after that volume was deleted or its grant removed, every change in another volume got `EIO`, until the process ended. A job whose output was already open exited 0, and its bytes were only in the recovery directory.
- **Cause:** Each change first confirms the mount's exclusive locks. A deleted volume is exempt, but only an administrator learns of that: a user gets the same error as without a grant.
- **Not fixed:** Without a grant the lock does expire, and another host can take it, so the holder's changes must be refused. An exemption for that error would let two holders write at once, and the index hides on purpose which of the two cases applies. A fix needs a new reply that tells a former user of the deletion. The daemon logs the holder.
- **Test:** `test_removed_grant_on_a_locked_volume_fails_no_change_in_another` is the expected failure.
