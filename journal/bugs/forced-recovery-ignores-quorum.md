# A forced recovery replaced an index that had a quorum

- **Found by:** A model that tested the index.
- **How it showed:** The command chose a follower that was cut off. Writes that the real leader acknowledged afterwards were lost.
- **Cause:** The client broke a tie of logs by contact, and only the chosen voter looked for a leader. An attempt also went on after a voter
  with a leader had refused its seal.
- **Fix:** The client prefers a leader, and then a member that has one. A forced attempt ends when a voter reports a leader.
- **Cost:** None.
- **Test:** `forced_recovery_goes_to_a_leader_before_a_member_that_is_cut_off`,
  `forced_recovery_is_abandoned_when_a_voter_with_a_leader_refuses_its_seal`.
