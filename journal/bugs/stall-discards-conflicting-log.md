# A stall during a refused `volume recover --force` discarded a conflicting log

- **Found by:** a model that tested [that conflict](earlier-forced-recovery-prevails.md), as a lead. Another reproduced it.
- **Symptom:** The peers of both logs ran, so the command should have been refused. Those of one log were paused for 7 s while it ran. It exited 0,
  and their files were gone. Without a pause that long it failed after its timeout.
- **Cause:** The refusal was `Unavailable`, which the client repeats until its timeout. Each repeat took 1.5 s of silence as the administrator's selection.
- **Fix:** The refusal is `Response::Failed`, which ends the command, also in a client of 0.1.0. A log is superseded only once its peers have been silent for 10 s.
- **Limit:** Peers that are silent for those 10 s cannot be told from stopped ones.
- **Cost:** The command waits up to 10 s after the peers were stopped.
- **Test:** `forced_recovery_does_not_supersede_a_conflicting_log_whose_peers_stall`, `conflicting_forced_recoveries_keep_their_logs_until_the_administrator_selects_one`.
