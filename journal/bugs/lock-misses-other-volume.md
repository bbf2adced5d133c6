# A lock did not protect a file in another volume

- **Found by** models that tested the locks, and recorded as a limit.
- **Symptom:** After a pause or a cut of 30 s, a delayed request of the holder, or a change by its parent, its background job or a sibling, replaced the next holder's update.
- **Cause:** An index can check only its own locks. The mount checked the lease once before the request, and only for the holder's present descendants.
- **Fix:** Each lock has a proxy in every other volume: a shared lock on an unused node ID. The mount takes it, checks its lease, and sends the mutation with `RequireLock` for the proxy. The next exclusive holder's lookups, listings and changes in that volume wait until no other mount has the proxy. No clock is involved, and release 0.1.0 serves these requests. The client applies this to every mutation, as it does with the fence in the lock's own volume. After a loss, each `open` for writing and each `write` fails too, because many programs ignore the error of a `close`.
- **Failed attempt:** Only the holder's descendants and ancestors were refused, to [spare unrelated jobs](lost-lock-fails-unrelated-job.md). That missed a process that relies on the lock of a sibling, such as a coprocess. It sends the same requests as an unrelated one, so no rule can refuse only one of them.
- **Considered:** Refusing only the changes of files that another client has written since the expiry. The next holder may have read such a file and not yet written it.
- **Not fixed:** [A sibling's open file](sibling-file-outlasts-release.md) at an ordinary release.
- **Cost (reasoned):** For each grant, one query in each other volume that the mount uses. A burst of the mount's changes there takes two more commits for each exclusive lock, and delays the next holder by about 50 ms. All of them fail while a process keeps a lost lock, or while the lock's index is unavailable beyond the lease. That includes [a removed grant](removed-grant-fails-other-volumes.md); the log names the holder.
- **Test:** `test_delayed_change_in_another_volume_does_not_follow_the_next_holders`, `test_lost_lock_refuses_the_holders_parent_in_another_volume`, `test_lost_lock_refuses_the_holders_sibling_in_another_volume`, `test_lost_lock_refuses_a_background_job_in_another_volume`, `next_holder_waits_for_a_delayed_mutation_in_another_volume`, and the counter `foreign` of `audit locks`.
