# A file of thousands of parts was never confirmed over a slow link

- **Found by:** a model that tested the core.
- **Symptom:** `cp` of an object with 4,000 parts exited with 4, "0 live peers confirmed chunk", from a client on 2 Mbit/s.
- **Cause:** All holders were asked about 4,096 segments at once, and a call that took 2 s was sent again.
- **Fix:** After such a call the check proceeds in batches of 256. That replaces the batching in its callers.
- **Cost:** The earlier batches of such a file are confirmed more than 2 s before the commit, as those beyond 4,096 segments
  already were.
- **Test:** `thousands_of_segments_are_confirmed_over_a_slow_link` failed before.
