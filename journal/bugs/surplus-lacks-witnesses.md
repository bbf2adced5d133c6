# A surplus stays if no holder reaches 6 others (open)

- **Found by:** a model that fixed [the surplus behind a cut link](cut-link-keeps-surplus.md).
- **Symptom:** The chunk keeps more than 6 copies.
- **Cause:** A holder drops its copy only with 6 witnesses. With 7 holders, this takes 4 lasting cuts, so that each holder misses another.
  Each then counts 6 copies, and sees no surplus.
- **Fix:** None. A member that sees all 7 could propose a drop with 5 witnesses. That was rejected by reasoning: the other holders would
  then count 5 and refill after the absence timeout, so the count would swing for as long as the cuts last.
- **Test:** `surplus_is_dropped_although_no_holder_reaches_six_others`, expected to fail.
