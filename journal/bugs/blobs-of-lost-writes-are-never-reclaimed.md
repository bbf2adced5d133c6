# The chunks of writes that a forced recovery lost are never reclaimed (open)

- **Found by** a model that read the operator's tools.
- **Symptom:** they keep their disk space after `volume recover --confirm`, until the volume is deleted. They do not count against the quota.
- **Cause:** a blob is dead only if the state has allocated it, and the recovered state has not.
- **Rejected:** declaring every unlisted blob of an earlier epoch dead after the confirmation. The earlier index may still run behind a partition,
  allocate in that epoch, and later replace the recovered one by a higher generation. Its acknowledged files would then have no chunks.
- **Test:** `blob_of_a_lost_write_is_reclaimed_after_the_recovery_is_confirmed` is expected to fail.
