# A step of the clocks shortens a retention before finalization (open)

- **Found by:** models that checked histories, as the rest of [the fix for outages](expiry-during-write-outage.md).
- **Symptom:** An outage, or a step of most clocks, takes up to 2 minutes from the retention of each version.
- **Cause:** A command of feature level 1 has only a wall time, from which the index clock advances.
- **Fix:** None but `upgrade finalize`. Voters of release 0.1.0 must reach the same state from the same log.
- **Test:** `step_takes_nothing_from_a_short_retention_before_finalization` is the expected failure.
