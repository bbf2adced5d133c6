# A seventh copy appeared after convergence on a starved host (open)

- **Found by:** a run of `.ci/run` at a load average of 300.
- **Symptom:** `history_under_random_faults` failed once. It passed 24 repeats.
- **Cause:** Not shown. The suspect is the delay for host lag in 531511f.
- **Fix:** None, and none was attempted.
- **Test:** `history_under_random_faults`, which does not show it reliably.
