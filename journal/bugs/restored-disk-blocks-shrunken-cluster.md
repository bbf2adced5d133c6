# One restored disk blocked the volumes of a cluster that had shrunk

- **Found by:** two models that tested [the fix for old disks](old-disk-replaces-index.md). It is a regression.
- **Symptom:** A cluster had shrunk from 10 or 12 peers to 5. After a power cut and one restore, a volume stayed unreadable beside 4 current
  logs.
- **Cause:** The backup had the mark of a large cluster, so the peer did not count for a group that it lacked.
- **Fix:** The second and third exception of that fix.
- **Cost:** A restored disk whose peer has neither restarted nor rejoined a group since the backup still does not count.
- **Test:** `cluster_that_was_once_large_recovers_with_a_disk_that_is_older_than_a_volume`,
  `restored_disk_from_a_large_cluster_counts_for_a_group_that_it_lacks`.
