# A growing store delayed the scrub beyond its period

- **Found by** a model that tested [the scrub's order](scrub-never-returns-to-old-chunks.md). 9e1822f has the bug too.
- **Symptom:** A store grew from 100 to 400 chunks late in a pass, and a corrupt copy was found after 1.5 periods.
- **Cause:** Each pass took one period. New chunks move an old one to a later point of the next pass, by up to a whole pass.
- **Fix:** A pass takes half the period.
- **Cost:** Twice the reads: 165 kB/s for 100 GB (reasoned).
- **Test:** `chunk_is_checked_again_within_the_period_although_the_store_grows_late_in_a_pass` failed before. Two earlier tests of the scrub
  have other times, so that they keep their share of a pass.
