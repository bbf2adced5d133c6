# One old disk replaced the indexes at the first start of the new release

- **Found by:** a model that tested [the fix for old disks](old-disk-replaces-index.md).
- **Symptom:** A founder was restored while all peers were off for the upgrade, and 9 of 9 indexes rolled back.
- **Cause:** A data directory of 0.1.0 has no mark of a large cluster, so reinstalled peers counted as empty disks.
- **Fix:** The mark comes from the stored neighbors.
- **Cost:** That of the same fix.
- **Test:** `stored_neighbors_of_an_earlier_release_show_a_large_cluster`.
