# A load at another host's cache stranded its blocks

- **Found by** two models that tested reads through caches.
- **Symptom:** without any fault, a read failed after 28.5 s if the cache evicted a loaded chunk, or if a second job started earlier in the same file.
- **Cause:** both clear the cache's `available` bits but kept the load. Its blocks stayed assigned, so no holder got them, and no source could be asked. A loaded load has no timeout and is not hedged.
- **Fix:** one check at each tick ends every loaded load whose blocks are not available, whatever cleared them, and a cache's load that is unanswered for 5 s. A moved subscription also restricts `stored`. Behind that, a block that a stream has awaited for 1 s gets a request, a load or a lookup.
- **Cost:** a few word operations for each load and tick (reasoned).
- **Tests:** `chunks_that_a_cache_evicts_after_their_load_are_assigned_again`, `job_continues_when_a_second_one_moves_the_subscription_of_its_blob`, `no_job_fails_under_random_arrivals_evictions_and_short_outages`.
