# `fsck` counted too few copies while one peer at a time was away

- **Found by:** A model that tested for regressions.
- **How it showed:** On a link of 1 Mbit/s, with each of 6 peers paused once for 6 s, `fsck` reported files at risk.
- **Cause:** One round of calls spanned several absences, and the only retry discarded the confirmations of the first round.
- **Fix:** Confirmations are kept across rounds. Up to 6 rounds follow while a holder that did not answer has returned.
- **Cost:** A segment that really has fewer than 3 copies costs one more probe of its failed holders. A holder that the ring has dropped is still not counted.
- **Test:** `test_holders_that_are_silent_one_at_a_time_are_counted`
