# New reads postponed the lookup of holders

- **Found by** a model that stressed the read path.
- **Symptom:** the 3 holders of a file were off for 8 s while one job a second started on a mount. Every later job got `EIO` after 28.5 s, until jobs stopped arriving.
- **Cause:** each new read reset the segment's `progress_at`, from which the delay of the next lookup counts. It also reset the age at which a short read dials more holders.
- **Fix:** each extent has its own start time, so the oldest waiting read decides. The guard in `scheduler/stalls.rs` also looks up a block without a source every 2 s while other blocks of its segment arrive.
- **Rejected:** resetting the times only if no other stream waits needs a scan of the streams for each read.
- **Cost:** none expected; the same lookups start for a single read.
- **Test:** `arriving_jobs_do_not_postpone_the_lookup_after_an_outage`. On real peers 45 of 45 later jobs succeed.
