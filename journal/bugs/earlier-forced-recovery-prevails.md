# An earlier forced recovery replaced a later one

- **Found by:** A model that tested the fixes of the forced recovery.
- **How it showed:** A recovery was forced from 3 of 7 voters, which then failed, and another from the other 4. When the 3 returned, about
  half of the volumes lost the files that had been saved since.
- **Cause:** Both generations had the same round, so random bits ordered them.
- **Fix:** A forced generation is at least the Unix time in units of 10 ms. An ordinary one adds at most 64. The time was first the proposer's,
  and a model that tested that reversed the order with three peers an hour ahead. The command now sends the time of its own host.
- **Open:** The two sets of voters share no peer and no message, so each run looks the same to them in either order. Only a clock can order
  them, and an administrator's clock that is wrong by more than the time between the two recoveries still misorders them.
- **Cost:** One more round trip. Reasoned: concurrent proposers tie in 1 of 64 attempts, and then retry.
- **Test:** `later_of_two_forced_recoveries_from_different_voters_prevails`. Expected to fail:
  `later_of_two_forced_recoveries_prevails_although_the_clock_of_the_administrator_was_ahead`.
