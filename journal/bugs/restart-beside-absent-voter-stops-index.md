# A restart stopped an index of 4 voters while another was off

- **Found by:** a model that tested rolling upgrades. 9e1822f has the bug too.
- **Symptom:** One of 4 peers was off. After a graceful restart of another, the index was unavailable until the first returned.
- **Cause:** A restart ends a voter's incarnation, so 2 of 4 remained. That needs a recovery, which [waits for all
  4](shrunken-group-waits-for-voter.md). The silent voter was removed only after 10 minutes.
- **Fix:** In a group of 4 or 5, the leader lets a voter without a replacement leave only after a heartbeat round. If its exit would end the majority, the leader first
  removes the silent voters. Two of the remaining 3 then readmit it. This is the shrinkage that `recovery_is_safe_after_growth_and_shrinkage` checks for any voter at any time.
- **Rejected:** Resuming the incarnation after a clean stop. An image from after that stop looks the same, and the two running voters cannot confirm that it has not run since: it may
  have answered only the silent one. It would also end the invariant that Raft's safety does not depend on a disk's content.
- **What failed:** Without the round, a new leader had not yet noticed the silent voter, and released the former leader at once.
- **Cost:** Such an exit waits up to 3 s for the failure detection. If the silent voter was only paused or cut off, and returns while the other stays off, writes are refused
  until that one is back. A group of 4 accepted them.
- **Open:** A crash instead of the graceful stop: `group_of_four_survives_a_crash_while_another_voter_is_off` is the expected failure.
- **Tests:** `group_survives_a_graceful_restart_of_one_of_its_last_three_running_voters`, `graceful_restart_removes_no_voter_that_a_majority_can_spare`, and in the simulator
  `rolling_restart_beside_a_peer_that_is_off_keeps_the_indexes_of_four_voters`.
