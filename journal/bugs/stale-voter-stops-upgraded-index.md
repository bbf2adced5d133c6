# A voter from an earlier forced recovery stopped an upgraded index

- **Found by:** A model that tested [the conflict of forced recoveries](earlier-forced-recovery-prevails.md), of which this is a regression.
- **How it showed:** Two recoveries were forced from the same voters before `upgrade finalize`. A voter that had only the first returned afterwards,
  and the index stopped with "two conflicting logs".
- **Cause:** At feature level 1 the state records a superseded epoch only if it has a blob, so the current log did not show that it continued the other.
- **Fix:** An epoch that began at level 1 counts as epoch 0. Generations order such logs as before, and none replaces a recovery of level 2.
- **Cost:** None.
- **Test:** `voter_that_missed_the_second_of_two_recoveries_at_feature_level_1_rejoins_after_the_upgrade`,
  `recovery_at_feature_level_1_with_a_wrong_clock_does_not_replace_one_at_level_2`.
