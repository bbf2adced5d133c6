# One user's writes at the quota stalled every volume

- **Found by:** a model that tested the index.
- **Symptom:** During a `put -r` at the quota, another volume gave no answer for up to 17 s.
- **Cause:** Each of 256 commits in a batch discarded up to 16,384 versions and rolled that back, on the thread that runs all
  groups.
- **Fix:** The mutations of a command share one read-only scan. At level 1 the attempt is skipped only if the scan proves that it
  would fail and use up the work budget, so voters of both releases agree. The stall was 0.1 s in one run.
- **Attempts:** Refusing the rest of the batch was rejected: it changes outcomes.
- **Cost:** See [the running total](pending-uploads-repeat-quota-scan.md), which replaced the scan at level 2.
- **Test:** `refused_writes_of_a_batch_share_one_scan_of_the_retained_versions` counts page reads, and failed before.
