# A takeover showed a write that only two of three voters had

- **Found by:** a model that ran the reproduction of [that bug](read-sees-write-on-two-of-three.md) again. It is a regression of [the fix
  for cut links](cut-link-stops-writes-of-three.md).
- **Symptom:** When a path dropped only large packets, a read saw the unacknowledged write again.
- **Cause:** The small probe reached the third voter, so an election began, whose first entry commits on two.
- **Fix:** The probe carries the uncommitted entries, so a takeover starts only if they reach the third voter.
- **Cost:** A larger probe.
- **Test:** `write_that_does_not_reach_the_third_voter_causes_no_takeover`, `takeover_completes_a_write_that_a_cut_link_has_interrupted`.
