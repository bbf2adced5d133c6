# A retirement left acknowledged entries on 2 peers

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** In a cluster of 4 with one follower just off, `retire` returned at once. Two lost disks then lost a write.
- **Cause:** A majority of the 3 remaining voters is 2, and only a set of 3 outgoing voters had to store a change.
- **Fix:** The leader leaves a joint configuration only once every set of three stores it, and starts a removal only if 3 remaining voters
  are current.
- **Cost:** Reasoned: if a remaining voter fails during the change, `retire` and writes wait until it returns or a recovery is forced.
- **Test:** `voter_retires_only_when_three_remaining_voters_store_the_log`,
  `retirement_that_a_remaining_voter_missed_ends_with_its_restart_or_by_force`, `recovery_is_safe_after_growth_and_shrinkage`.
