# In a cluster of 3, a read saw a write that was then lost

- **Found by:** The model check; a model then reproduced it on real peers.
- **How it showed:** One follower missed an entry. A read saw it, and the other two peers were wiped.
- **Cause:** A majority committed as soon as a voter lagged.
- **Fix:** Partial. A client's write now waits for all three. A new leader's first entry and a membership change still commit on two, and
  take earlier writes with them. A new leader cannot tell whether the third voter stored such a write and it was acknowledged. Hiding it
  could hide an acknowledged write, and waiting would stop reads whenever the leader of 3 fails under load.
- **Cost:** None: such a write was not acknowledged before either.
- **Test:** `write_that_one_of_three_voters_lacks_stays_invisible`. Expected to fail:
  `write_that_one_of_three_voters_lacks_stays_invisible_after_an_election`.
