# `undelete --at 10s` used its own host's clock

- **Found by:** a model that tested the operator's tools.
- **Symptom:** On a host 2 hours behind, it restored versions that were 2 hours old, and exited with 0.
- **Cause:** The duration was subtracted from the client's clock and compared with the index's times.
- **Fix:** The command logs an empty write and subtracts from the time of that.
- **Cost:** Two more requests. A duration needs an index that accepts writes, also with `--dry-run`.
- **Test:** `test_undelete_measures_a_duration_on_the_clock_of_the_index` failed before.
