# An index that an outage has shrunk does not restart without a voter (open)

- **Found by:** a model that tested the index's recovery.
- **Symptom:** With 3 of 8 peers off and then a power cut, an index stays unavailable that 9e1822f kept available.
- **Cause:** [The removal of silent voters](dead-voters-stay-in-small-group.md) shrinks the group, and a small group's recovery
  needs nearly all its voters.
- **Fix:** None. Without the removal, one restart stops a group whose voters are gone for good.
- **Test:** `voters_that_were_removed_in_an_outage_count_after_a_power_cut` is the expected failure.
