# The returning voters of a volume that was deleted without them acknowledged writes

- **Found by:** a model that tested [an earlier fix](forced-recovery-deletes-used-volume.md), in 3 of 8 runs.
- **Symptom:** `volume create` was interrupted after the group had started. Its voters were paused or off while the volume was deleted and created
  again. For at least 16 s after their return they served the old volume under that name, and the writes that they acknowledged vanished.
- **Cause:** The deletion could not close the group, and a group with a leader asks the root index only every 10 minutes.
- **Fix:** No command deletes a volume without its group. [The blocked name](interrupted-creation-blocks-name.md) is prevented instead.
- **Rejected:** Deleting it if every founder answers that it is no member. A group that has started can have moved to other peers.
- **Test:** `deletion_keeps_an_interrupted_creation_whose_founders_are_silent`.
