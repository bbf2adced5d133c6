# `undelete -r` reported success for a tree that was partly discarded

- **Found by** a model that read the operator's tools.
- **Symptom:** the quota or the retention had discarded the first files of a removal. `undelete -r` restored the rest, and exited with 0.
- **Cause:** the index kept no trace of a discarded version.
- **Fix:** from feature level 2 it records the retirement time of the last one, since it discards in that order. `undelete -r` restores what it
  can, and exits with 3 if that time is after `--at`, or less than the longest pause of a sequence (10 s) before the selected removals.
- **Rejected:** a record for each path, which would need an expiry of its own.
- **Cost (reasoned):** one more put for each discard. The error can be false, if the discarded version was elsewhere in the volume. Versions
  that a retention of 0 never retained leave no trace.
- **Tests:** `undelete_reports_a_tree_whose_first_removals_are_discarded`, `quota_and_expiry_record_until_when_versions_are_discarded`.
