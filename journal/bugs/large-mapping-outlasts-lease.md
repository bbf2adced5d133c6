# A large mapped file served a replaced version for up to 14 s

- **Found by** a model that tested the mount's limits.
- **Symptom:** 32 processes mapped a file of 4 GiB. Its last page was read for 11.9 to 13.7 s after another client had replaced it.
- **Cause:** the drop started at the end of the lease of 9 s, in one thread, and the kernel serves each page until it has dropped it.
- **Fix:** the pages are dropped once a renewal finds the replacement, about 4.5 s into the lease. For an outage or a paused daemon, a cache of 128 MiB or more is
  first dropped up to 3 s before its deadline, by its size and its handles, and in 16 parts at once.
- **Cost:** a mapping gets `SIGBUS` earlier. An index outage of 1.5 s can drop a cache of 4 GiB, instead of one of 4 s.
- **Tests:** `test_mapping_loses_a_replaced_version_before_the_end_of_its_lease`, `only_a_large_cache_is_dropped_before_its_deadline_and_not_before_its_renewal`.
