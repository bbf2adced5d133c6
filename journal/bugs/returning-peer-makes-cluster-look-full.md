# A write failed with "the cluster is full" while a peer returned

- **Found by:** a model that restarted the peers of a cluster of 3 under writes, in 1 of 753 puts.
- **Symptom:** `put` was refused after 12 s of its 30 s, although the disks were empty. Nothing was written.
- **Cause:** A placement of 2 peers and a later swarm of 3 count as a lack of space. The upload ended 2 s after that, and by then its retry delay was up to 3 s.
- **Fix:** Only a second lack of space, at least 2 s after the first, ends the upload. The retry is due by then.
- **Cost:** Reasoned: a write into a full cluster fails one placement later.
- **Test:** `peer_that_returns_between_two_lookups_does_not_make_the_cluster_full`.
