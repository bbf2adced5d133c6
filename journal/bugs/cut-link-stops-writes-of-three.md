# One cut link refused all writes in a cluster of 3

- **Found by:** a model that tested the operator's tools. 9e1822f has it too.
- **Symptom:** With the link between the leader and one follower cut, every write was refused for the 210 s of the trial, although the third peer reached both.
- **Cause:** A write needs all three voters. The leader kept its majority, so nothing started an election.
- **Fix:** A follower pings a voter that polls for a leader, and campaigns once that voter has answered without one for 10 s.
- **Attempts:** On paper, a leader that hands over whenever a voter is silent would do so for ever while that voter is only off, and each
  election can expose a write that is on two peers. The first fix [delayed the next takeover](takeover-delays-next-takeover.md).
- **Cost:** One election for each cut. Not timed.
- **Test:** `voter_that_reaches_both_others_becomes_the_leader_behind_a_cut_link` failed before. `voter_that_hears_nobody_does_not_change_the_leader` guards the limit.
