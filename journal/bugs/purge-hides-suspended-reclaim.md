# `purge` and `volume encrypt` announced a reclaim that was suspended

- **Found by:** a model that read those commands.
- **Symptom:** After an unconfirmed forced recovery they said that the space is freed, while the chunks stayed on the disks.
- **Cause:** Neither asked whether the reclaim is suspended.
- **Fix:** Both say so, and name `--confirm`.
- **Cost:** One query.
- **Test:** `write_that_a_forced_recovery_has_lost_returns_with_the_superseded_index` checks `purge`.
