# `retire` stalled with a few chunks that already had three other copies

- **Found by:** a model that tested the operator's tools. 9e1822f has it too.
- **Symptom:** With `--target-copies 3` and another peer paused for 6 s, about one retirement in five kept 2 to 173 chunks for minutes, without a warning.
- **Cause:** Only the primary of a segment tells a guest to drop, and its own claim postpones that decision. After it withdrew a claim, it
  evaluated the segment again only if it held a chunk of it.
- **Fix:** Every withdrawal schedules another evaluation.
- **Attempts:** 60 seeds of the simulator did not show it. Later gossip usually causes the missing evaluation, so the test checks before that.
- **Cost:** One more evaluation for each withdrawn claim. Not timed.
- **Test:** `primary_without_a_copy_releases_a_guest_after_it_withdraws_its_claim` failed before.
