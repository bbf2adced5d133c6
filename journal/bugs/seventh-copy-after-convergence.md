# A seventh copy appeared after convergence on a starved host

- **Found by:** a run of `.ci/run` at a load average of 300.
- **Symptom:** `history_under_random_faults_keeps_every_promise` failed once: a chunk got a seventh copy, and dropped it. It passed 24 repeats.
- **Cause:** a regression of 531511f. A peer whose timers fire late held back all its gossip for up to 8 s, also a new copy and a new claim.
  A peer with less lag waits only 1 s before it fills a segment, so it pulled a copy that already existed. Its own throttle could
  start that pull long after the upload. The model shows the seventh copy once the peers' lags differ; its earlier test gave all the same lag.
  The failed run itself left no log that proves this cause.
- **Fix:** the delay applies only to changes that alter no count: the completion of a claimed pull, and flags.
- **Second case:** the test failed again at a load average of 900, with a seventh copy of two chunks in turn. A peer whose claim outranks
  another's does not count that claim, so it pulls until it hears of the completion. The completion is therefore sent at once while another
  peer claims the chunk (`competing_claimant_hears_at_once_of_the_copies_of_a_peer_whose_timers_are_late`). This cause is inferred too.
  Two claims that cross on a starved host can still make a seventh copy for a moment.
- **The check was wrong too:** it took the first scan with 3 to 6 copies for convergence, directly after the last restart. That scan counts the disk of a
  returning holder, while a fill that began in its absence may still run. The promise allows 15 minutes for that. In the second failure, a holder of
  the chunk had just restarted. With restarts of 2 s and pulls of 500 kB/s, 3 of 24 runs had a surplus at their first scan; 32 runs on starved
  cores had none. The failure itself recurred in neither series.
- **Replacement:** the check now begins once every peer has a stable view, all its neighbors and no pull. Its assertions and its duration are the same.
  A false suspicion, or a claim that has no pull yet, can still fail it on a starved host.
- **A seventh copy after a refill** in one audit is not explained. In 4 runs, 12 peers with 600 chunks lost 2 peers: alone, with a restart of all others, and with random
  pauses of 0.7 s or 1.8 s. Scans every 0.3 s found no chunk above 6 copies. Returning or wiped peers and tiers were not tried.
- **Cost (reasoned):** a lagging peer sends about one more batch of gossip for each segment that it claims or is sent.
- **Test:** `uploads_to_hosts_with_unequal_lag_are_filled_without_a_seventh_copy`.
