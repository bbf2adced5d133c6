# A wiped peer blocked a small index if the cluster grew during a power cut (partly open)

- **Found by:** a model that tested [the fix for old disks](old-disk-replaces-index.md). It is a regression.
- **Symptom:** One of 5 peers returned wiped, and 5 new ones started. No read or write succeeded.
- **Cause:** The ring alone marked the peer as caught up with a large cluster, so it did not count.
- **Fix:** The mark also needs a read from the root group.
- **Not fixed:** If the root group answers before a recovery has polled the peer, that recovery waits.
- **Cost:** One such read for each peer of a large cluster.
- **Test:** `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows`.
  `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows_and_the_root_group_answers` is expected to fail.
