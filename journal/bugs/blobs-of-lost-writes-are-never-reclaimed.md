# The chunks of writes that a forced recovery lost were never reclaimed

- **Found by:** A model that read the operator's tools.
- **How it showed:** They kept their disk space after `volume recover --confirm`, until the volume was deleted.
- **Cause:** A blob was dead only if the state had allocated it, and the recovered state had not.
- **Rejected at first:** Declaring every unlisted blob of an earlier epoch dead. The earlier index could still replace the recovered one by a higher
  generation, and its acknowledged files would then have had no chunks.
- **Fix:** From feature level 2, [that replacement cannot happen](missing-voters-outrank-forced-recovery.md). So after the confirmation, every
  unlisted blob of a superseded epoch is dead. A recovery that was forced at level 1 still leaks them.
- **Cost:** After the confirmation, a return to the superseded log no longer restores the lost writes.
- **Test:** `blob_of_a_lost_write_is_reclaimed_after_the_recovery_is_confirmed`. Expected to fail:
  `blob_of_a_lost_write_is_reclaimed_after_a_recovery_before_finalization`.
