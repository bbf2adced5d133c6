# A forced recovery left two indexes

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The missing voters returned with a quorum of their own. Both groups acknowledged writes, and were unchanged after 16
  minutes.
- **Cause:** Both filled up to 9 voters from different peers, and a member with a leader polled nobody.
- **Fix:** A leader polls the registered voters outside its configuration, and ends its incarnation if one has an entry of a later
  generation. A recovery ignores the leader of an earlier generation, and first waits for a lookup of the voters if one of its own is
  missing.
- **Cost:** Reasoned: 0.8 to 4 s for a recovery with a missing voter. While the partition lasts, the other side cannot learn of the
  recovery, so what it acknowledges is lost; no fix is possible.
- **Test:** `earlier_generation_with_other_voters_ends_when_the_partition_does`,
  `earlier_generation_yields_to_a_later_one_that_has_no_leader`, `returning_voters_find_the_later_generation_before_they_recover_their_own`.
  Expected to fail: `write_beyond_the_partition_of_a_forced_recovery_is_kept`.
