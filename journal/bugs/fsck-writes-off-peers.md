# `fsck` called healthy files unreadable

- **Found by:** a model that tested long checks.
- **Symptom:** While 6 peers were each away for 6 s, one after the other, it reported 2,328 of 4,000 files as unreadable.
- **Cause:** A peer that had missed one timeout was never asked again.
- **Fix:** A silent peer is skipped only while a probe to it is unanswered, and a peer that fails quickly is always asked. The same run
  reports no file at risk.
- **Considered:** An entry that expires would cost a timeout for each dead peer in every period, and would still be wrong within the period.
- **Cost:** One pending call for each silent holder.
- **Test:** `fsck_counts_the_copies_of_a_peer_that_has_returned`.
