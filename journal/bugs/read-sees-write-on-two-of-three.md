# In a cluster of 3, a read saw a write that was then lost

- **Found by:** The model check; a model then reproduced it on real peers.
- **How it showed:** One follower missed an entry. A read saw it, and the other two peers were wiped.
- **Cause:** A majority committed as soon as a voter lagged.
- **Fix:** Partial. A client's write now waits for all three. A new leader's first entry and a membership change still commit on two, and
  take earlier writes with them. A new leader cannot tell whether the third voter stored such a write and it was acknowledged. Hiding it
  could hide an acknowledged write, and waiting would stop reads whenever the leader of 3 fails under load.
- **What failed:** Waiting for all three behind any uncommitted write hid it after an election too. But reads then stopped when the leader failed
  during a write, and a restarted voter could not rejoin, because its change of members follows that write in the log. 7 of 28 seeds of
  `random_lifecycles` never settled. The loss needs three failures at once, and the stop needs one.
- **Why one case has no fix:** The leader sends a write to both followers and loses power. In one run it had stored and acknowledged the write, and
  in another its own fsync had not finished. The followers see the same. They must show the write in the first run or stop reads after one failure,
  so they show it in the second, where it is on two disks. Only a leader that fsyncs before it sends would avoid that, at two fsyncs in series for each write.
- **What failed in 0.4.0:** A leader of three voters held each append until its own fsync had ended. Both expected failures still lost the write: there it is
  on the leader's disk already, and the third voter lacks it. `reads_continue_after_the_leader_fails_or_a_disk_stalls_during_a_write` failed too, because it
  expects the followers to complete a write that the leader has not stored. The change can close only the case above, so it was not kept.
- **What a fix of the rest needs:** If the former leader still runs, it knows that the write was not acknowledged. But Raft commits a prefix, so its
  successor would have to drop the entry or serve reads below it, and pass that knowledge on at each further election. That was not built.
- **Cost:** None: such a write was not acknowledged before either.
- **Test:** `write_that_one_of_three_voters_lacks_stays_invisible`. Expected to fail:
  `write_that_one_of_three_voters_lacks_stays_invisible_after_an_election`, `write_that_one_of_three_voters_lacks_stays_invisible_after_a_change_of_members`.
- **Related:** [A takeover](takeover-exposes-unacknowledged-write.md) caused such an election.
