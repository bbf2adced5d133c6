# A healthy holder behind a dead one was avoided for 60 s

- **Found by:** a model that worked on the [upload chain](../upload-chain.md).
- **Symptom:** The writer's monitor, in virtual time, gives later chunks to a spare. It was not measured on real processes.
- **Cause:** A holder relays the blocks and reports of those behind it. While the timeout of a hop has grown beyond the writer's threshold
  for lag, the writer blames the next holder before the dead one has timed out.
- **Fix:** When a holder times out, those behind it in the chain lose a penalty for lag that they got in the last 3 s.
- **Cost (reasoned):** one of them that is really slow is detected again, in about a second.
- **Test:** `holder_that_lagged_behind_a_silent_one_is_used_again_once_that_times_out`.
