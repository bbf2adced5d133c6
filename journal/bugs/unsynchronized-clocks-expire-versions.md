# Unsynchronized clocks made the time of commands oscillate, and expired versions

- **Found by:** a model that checked histories. It was a regression from the confirmation of clock steps.
- **Symptom:** On 5 peers whose clocks differed by 2 minutes each, a file with a retention of 1 hour was destroyed 5 to 10 s after its removal.
- **Cause:** The median of all voters started a round of readings, but the time stepped to the median of the first write quorum that
  answered. If those differed, the next round began at once, and each forward step advanced the index clock.
- **Fix:** Both medians use every voter's last reading, and the round waits for each voter that has not failed. The index clock
  [no longer depends on steps](restart-counts-towards-retention.md).
- **Attempts:** The first fix [left failed voters out of the median](paused-voters-leave-median.md).
- **Cost:** If a voter fails just before a step, writes wait until its 3 s timeout. Not timed.
- **Test:** `time_follows_the_median_of_unsynchronized_clocks_whichever_voters_answer` failed before.
