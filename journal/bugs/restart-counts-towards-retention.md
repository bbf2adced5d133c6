# The downtime of an index counted towards the retention

- **Found by:** a model that checked histories. It was a regression from the confirmation of clock steps.
- **Symptom:** With a retention of 100 s, a removed file was destroyed 3 s after a restart that ended an outage of 110 s.
- **Cause:** The index clock advanced by the increase of the commands' wall time while the group accepted writes. The step after an
  outage now came one pass after the first write quorum, so it counted. Seed 2867 of the simulator lost a reserved name to steps in the same way.
- **Fix:** The index clock advances by the leader's monotonic time. At feature level 2, no wall clock affects it.
- **Cost:** None for users. A test can no longer age versions by stepping the wall clocks of a finalized cluster.
- **Test:** `outages_and_steps_take_nothing_from_a_short_retention` failed before.
