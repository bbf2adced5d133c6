# A peer that stalled during `volume recover --force` recovered from its own log alone

- **Found by:** a model that read the code for [a related stall](stall-discards-conflicting-log.md).
- **Symptom:** 3 of 7 voters ran, and the one with the request was paused for 3 s. It restarted the index "from 1 of 7 voters" in 3 of 3 runs.
  That loses the writes that only the other two have, and ignores a leader that they know.
- **Cause:** The 1.5 s of polling were measured on the clock. After the pause they were over, and every report had expired.
- **Fix:** A poll that is 0.5 s late ends the request as `Unavailable`, and the client repeats it. All 3 voters then took part, in 3 of 3 runs.
- **Cost:** 1.5 s more for each such stall. With a proposer that was paused for 0.7 s in every 1.4 s, the command failed after its 30 s.
  With 2,000 leaderless volumes on shared cores, it recovered 12 of 12 indexes.
- **Test:** `proposer_that_stalls_does_not_force_a_recovery_from_its_own_log_alone`.
