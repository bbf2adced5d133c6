# A voter of 3 took over only once in 5 minutes

- **Found by:** a model that tested [the fix for cut links](cut-link-stops-writes-of-three.md).
- **Symptom:** Links of the leader were cut in turn. The cut that needed the same successor again refused every write for 228 s.
- **Cause:** The delay before another takeover also applied after one that had succeeded.
- **Fix:** A takeover that has succeeded does not delay the next.
- **Cost:** None known.
- **Test:** `takeover_that_has_succeeded_does_not_delay_the_next`.
