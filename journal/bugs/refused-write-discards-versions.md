# A refused write discarded retained versions

- **Found by:** models that tested the index and the operator's tools.
- **Symptom:** A stream that could not fit, or `put --if-absent` onto an existing file, was refused after 8 of 8 retained files
  had been destroyed.
- **Cause:** Each `Begin`, `Reserve` and `CommitPart` discarded in a log entry of its own. Only the last, refused entry was rolled
  back.
- **Fix:** From feature level 2 those only check, against a running total, that discarding would suffice. A commit
  discards until the committed bytes fit. Parts have a total of their own, so that another commit makes no space for them. `put`
  also checks its condition first, which helps at level 1.
- **Attempts:** Moving the existing target to the commit was rejected on paper: it subtracts every reservation, so one writer
  would discard for another.
- **Cost:** Between a reservation and its commit, disks exceed the quota by up to the discardable bytes. A commit can be refused
  after its upload if a restore has used them meanwhile. Streams stay affected until `upgrade finalize`, because voters of the
  earlier release must agree. Not timed.
- **Test:** `upload_discards_versions_only_at_its_commit`, `parts_discard_versions_only_at_their_completion` and
  `put_checks_its_condition_before_it_uploads` failed before. `upload_discards_versions_only_at_its_commit_before_finalization` is
  the expected failure.
