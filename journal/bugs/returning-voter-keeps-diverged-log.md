# A returning voter kept its diverged log and counted as a copy

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** After a forced recovery, writes were acknowledged on 2 peers, and lost with them.
- **Cause:** `Join` cleared the log only if the voter was still at the position that it had reported. One that had applied more kept it, and
  acknowledged its end.
- **Fix:** A log that has diverged is cleared also if it has grown. Any other voter that has advanced past the checked position reports
  again. The leader ignores an acknowledgement beyond its log.
- **What failed:** Stopping the instance before it reports again was rejected. That needs a promise, and the earlier leader would readmit
  the sealed voter with a generation above the forced one.
- **Cost:** Reasoned: one more round trip for a voter that applies an entry while it joins.
- **Test:** `voters_that_return_while_they_commit_writes_discard_their_logs`.
