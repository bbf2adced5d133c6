# No command stored the ranges of an edit once their base was discarded

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** `recovery store --force` exited 3.
- **Cause:** it always took the original base.
- **Fix:** `--force` then writes the ranges over the existing file. Without it, the error says so.
- **Cost:** none.
- **Test:** `test_ranges_of_a_discarded_version_are_written_over_the_current_one_by_force`.
