# `volume recover --force` printed "Nothing was changed" after an ordinary recovery

- **Found by:** a model that tested forced recoveries while the missing voters returned.
- **Symptom:** The index had no quorum at the start of the command and a new generation at its end.
- **Cause:** A proposer that finds a quorum recovers in the ordinary way, which loses nothing. Its reply is that of an index with a leader.
- **Fix:** The text is "No recovery was forced", which is true of both.
- **Cost:** None.
- **Test:** `forced_recovery_restores_a_volume_and_the_root_after_the_loss_of_a_majority`.
