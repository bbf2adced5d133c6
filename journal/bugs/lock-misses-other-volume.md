# A lock did not protect a file in another volume

- **Found by** models that tested the locks, and recorded as a limit.
- **Symptom:** After a pause or a cut of 30 s, a delayed request of the holder, or a change by its parent or its background job, replaced the next holder's update.
- **Cause:** An index can check only its own locks. The mount checked the lease once before the request, and only for the holder's present descendants.
- **Fix:** Each lock has a proxy in every other volume: a shared lock on an unused node ID. The holder takes it, checks its lease, and sends the mutation with `RequireLock` for the proxy. The next exclusive holder's lookups, listings and changes in that volume wait until no other mount has the proxy. No clock is involved, and release 0.1.0 serves these requests. The rule covers the holder, its descendants and ancestors, and orphans that keep its descriptor.
- **Failed attempt:** The first version applied it to every process of the mount. One lost lock then [discarded the output of unrelated jobs](lost-lock-fails-unrelated-job.md) in all volumes, which is likelier than the loss that it prevented.
- **Not fixed:** A process that relies on the lock of a sibling, such as a coprocess, looks like an unrelated one. `test_lost_lock_refuses_the_holders_sibling_in_another_volume` is expected to fail.
- **Cost (reasoned):** For each grant, one query in each other volume that the mount uses. A burst of the holder's changes there takes two more commits, and delays the next holder by about 50 ms. Those changes fail while the lock's index is unavailable beyond the lease.
- **Test:** `test_delayed_change_in_another_volume_does_not_follow_the_next_holders`, `test_lost_lock_refuses_the_holders_parent_in_another_volume`, `test_lost_lock_refuses_a_background_job_in_another_volume`, `next_holder_waits_for_a_delayed_mutation_in_another_volume`, and the counter `foreign` of `audit locks`.
