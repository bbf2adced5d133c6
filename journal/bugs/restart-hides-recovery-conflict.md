# The manual's steps did not end a conflict of forced recoveries after a restart

- **Found by:** a model that tested [that conflict](earlier-forced-recovery-prevails.md).
- **Symptom:** After the files of one log had been saved, `volume recover --force` reported a quorum, and the index stopped again when the other peers returned. Nothing was lost.
- **Cause:** A peer remembers the conflict only in memory, so the restarted peers recovered normally and superseded nothing.
- **Fix:** That is what lets an administrator read either log, so the product is unchanged. The steps have the logs meet again before the command.
  A stored conflict would need another command to read a log, and saves no write: the logs stop again whenever they meet.
- **Test:** `conflicting_forced_recoveries_keep_their_logs_until_the_administrator_selects_one` runs the steps from that meeting on.
  `each_conflicting_log_is_readable_after_a_restart_without_the_other` runs those before it.
