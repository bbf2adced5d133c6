# An index that an outage has shrunk does not restart without a voter (open)

- **Found by:** a model that tested the index's recovery.
- **Symptom:** With 3 of 8 peers off and then a power cut, an index stays unavailable that 9e1822f kept available.
- **Cause:** [The removal of silent voters](dead-voters-stay-in-small-group.md) shrinks the group, and a small group's recovery
  needs nearly all its voters.
- **Fix:** None. Without the removal, one restart stops a group whose voters are gone for good.
- **Why the removed voters cannot count:** With peers 5 to 7 removed, peers 0 to 3 acknowledge a write. Peers 2 to 7 are 6 of the former 8, and
  if 2 and 3 have old disks, none of them has it. So a group cannot both go on with 4 of its 5 live voters and recover from any 6 of the 8.
- **Rejected design:** Keep the silent voters as members that cannot vote, and also accept all 5 live ones as a recovery quorum. But a recovery
  by peers 2 to 7 can then commit on 2, 3, 5, 6 and 7, and a later one by 0 to 4, with 2 and 3 restored, misses that. It was not built.
- **Test:** `voters_that_were_removed_in_an_outage_count_after_a_power_cut` is the expected failure.
