# A seventh copy appeared after convergence on a starved host

- **Found by:** a run of `.ci/run` at a load average of 300.
- **Symptom:** `history_under_random_faults` failed once: a chunk got a seventh copy, and dropped it. It passed 24 repeats.
- **Cause:** a regression of 531511f. A peer whose timers fire late held back all its gossip for up to 8 s, also a new copy and a new claim.
  A peer with less lag waits only 1 s before it fills a segment, so it pulled a copy that already existed. Its own throttle could
  start that pull long after the upload. The model shows the seventh copy once the peers' lags differ; its earlier test gave all the same lag.
  The failed run itself left no log that proves this cause.
- **Fix:** the delay applies only to changes that alter no count: the completion of a claimed pull, and flags.
- **Cost (reasoned):** a lagging peer sends about one more batch of gossip for each segment that it claims or is sent.
- **Test:** `uploads_to_hosts_with_unequal_lag_are_filled_without_a_seventh_copy`.
