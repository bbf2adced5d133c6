# The missing voters of a forced recovery replaced it

- **Found by:** A model that added the forced recovery to the recovery model.
- **How it showed:** In the simulated group, a survivor promised the forced generation and had none of its entries. Behind a partition it
  completed a quorum of the missing voters. When the sides met, their index answered.
- **Cause:** A recovery exceeds the greatest promise of its quorum, so the old log got a greater generation than the forced one.
- **Fix:** From feature level 2, a log replaces another only if it has superseded that one's epoch. Otherwise
  [both stop and keep their logs](earlier-forced-recovery-prevails.md).
- **Cost:** The administrator must select a log. That also happens in vain if the proposer of a forced recovery fails before it has sent an entry and
  returns later.
- **Test:** `missing_voters_that_recover_with_a_sealed_survivor_do_not_replace_the_forced_recovery`,
  `recovery_is_safe_when_voters_return_after_a_forced_one`.
