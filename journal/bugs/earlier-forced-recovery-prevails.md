# An earlier forced recovery replaced a later one

- **Found by:** A model that tested the fixes of the forced recovery.
- **How it showed:** A recovery was forced from 3 of 7 voters, which then failed, and another from the other 4. When the 3 returned, about
  half of the volumes lost the files that had been saved since.
- **Cause:** Both generations had the same round, so random bits ordered them.
- **What failed:** Ordering them by the proposer's clock, and then by the administrator's. A clock that was an hour ahead reversed either. The two
  sets of voters share no peer and no message, so each run looks the same to them in either order.
- **Fix:** They are not ordered. From feature level 2, a forced recovery records the epochs that it supersedes, and each message carries those of
  its sender's log. If the greater generation has not superseded the other's epoch, both stop and keep their logs. The administrator stops the
  peers of one and forces a recovery of the other, which supersedes the first. The command is refused while both answer.
- **Rejected:** Letting the index that has run since its recovery prevail over voters that have just started. It loses the later one's
  writes if that was forced behind a partition and has restarted.
- **Cost:** The index is unavailable from the return of the first voters until that command, also with right clocks. Reasoned: every recovery of a
  group that was once forced waits 0.8 to 4 s for a lookup of its voters, and its messages have about 10 more bytes for each epoch.
- **Test:** `conflicting_forced_recoveries_keep_their_logs_until_the_administrator_selects_one`,
  `voters_of_earlier_forced_recoveries_join_the_one_that_continues_them`.
