# A slow index disk blocks every volume of its peer (partly open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** All groups of the peer wait for one read. To the other voters and to clients that is a pause: they elect another leader after 0.6 s,
  and hedge to another voter.
- **Cause:** redb reads synchronously, on the one thread that all groups share.
- **Fix:** 44b87717 runs every transaction in a job. A write that misses the cache still delays the replies to other volumes' writes.
- **At first,** these were considered but not built. Queries could run on snapshots in other threads, but applying an entry reads too, and all groups share
  one write transaction. A database and a thread for each group would end the shared fsync, without which [100 volumes did not recover](../index-disks.md).
- **Test:** `query_that_misses_the_cache_blocks_no_other_group`.
