# A peer that was wiped during a retirement to 3 voters stopped all writes

- **Found by:** A model that tested the operator's tools. It is a regression of [the fix of retirements](retirement-leaves-two-copies.md); 9e1822f holds.
- **How it showed:** One of the three remaining peers lost its data directory within 0.5 s of `retire`. All volumes refused writes for good, and the
  command never returned. `volume recover --force` repaired a volume, but said that it had changed nothing.
- **Cause:** The leader stays in the joint configuration until all three remaining voters store it, and invites nobody meanwhile. A restarted voter
  polls the leader, which then founds a generation. A wiped peer knows of no group, and its new peer ID did not count as that voter.
- **Fix:** While such a change is incomplete, the leader invites the peers at its voters' addresses, and founds a generation once a substitute answers.
  The rule of that recovery is unchanged. A change that removes a dead voter takes the same path. If the wipe precedes that change, writes wait for the dead voter,
  as in [any small group that lacks one](shrunken-group-waits-for-voter.md).
- **Cost:** One lookup of the swarm every 3 s while the change is incomplete.
- **Test:** `wiped_peer_completes_a_retirement_that_its_voter_missed`.
