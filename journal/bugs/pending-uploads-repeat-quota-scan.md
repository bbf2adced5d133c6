# Pending uploads made every write at the quota scan the versions again

- **Found by:** a model that tried to break [the fix of refused writes](refused-write-discards-versions.md).
- **Symptom:** With 24,000 retained files of 1 KiB, a `put -r` that fitted stalled another volume for 5 to 10 s, and one that did
  not for up to 55 s. Beside 16 MiB of parts, a write of 100 bytes was refused.
- **Cause:** The first fix checked each reservation by a scan of up to 16,384 versions. As nothing is discarded before a commit,
  each scan had to cover all running uploads.
- **Fix:** A stored cursor passes each version once, and reference counts keep a total of the discardable bytes. A commit discards
  within its work budget, and maintenance does the rest. The stall was 0.3 s in one run of each case.
- **Cost:** A volume with a quota has a record for each blob of a version that is over an hour old, and logs a command when
  versions reach that age. After a large commit it exceeds the quota until maintenance has caught up. Not timed.
- **Test:** `pending_upload_costs_other_writes_no_scan_and_its_commit_discards_in_bounded_steps` and
  `running_total_equals_a_scan`. Only the finder's scripts were run on the first fix.
