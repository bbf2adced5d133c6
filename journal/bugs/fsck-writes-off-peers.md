# `fsck` called healthy files unreadable, and stopped at a half-deleted volume

- **Found by:** Models that tested the operator's tools and long checks.
- **How it showed:** While 6 peers were each away for 6 s, one after the other, it reported 2,328 of 4,000 files as unreadable. After an
  interrupted `volume delete` it exited 3 and checked no later volume.
- **Cause:** A peer that had missed one timeout was never asked again. A volume that was not found ended the command.
- **Fix:** A silent peer is skipped only while a probe to it is unanswered, and a peer that fails quickly is always asked. The same run
  reports no file at risk. A closed volume is empty, so it is named and skipped.
- **Considered:** An entry that expires would cost a timeout for each dead peer in every period, and would still be wrong within the period.
- **Cost:** One pending call for each silent holder.
- **Test:** `fsck_counts_the_copies_of_a_peer_that_has_returned` and `fsck_continues_after_a_volume_whose_deletion_was_interrupted`.
