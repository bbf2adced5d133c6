# `scrub` reported no error for chunks that it could not read

- **Found by:** A model that tested the operator's tools.
- **How it showed:** With an inaccessible chunk directory it printed "0 chunks checked, 0 corrupt" and exited 0.
- **Cause:** A check without a verdict was not counted.
- **Fix:** The peer counts the chunks that it still has but could not check, and the command then exits 4.
- **Cost:** None. A peer of an earlier release reports no such count.
- **Test:** `scrub_fails_for_a_chunk_that_it_cannot_read`.
