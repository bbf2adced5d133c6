# One old disk replaced a whole index

- **Found by:** A model that tested the index. Two other models found the variants with 9 voters and with evicted records.
- **How it showed:** A cluster grew from 3 peers to 16, and two founders were reinstalled. The third was restored from an old image, and the
  three ran alone for 8 s. They founded a generation, and the real voters erased their state.
- **Cause:** A recovery took every peer without state for one of the two tolerated empty disks, also years after its wipe, or after it had
  evicted its removal record.
- **Fix:** A peer without a log counts only until it has had 9 possible voters as neighbors and has then read from the root group, and again
  after it loses its database. In a smaller cluster every group adds it, and its log then blocks an old configuration. Only a peer that no
  longer counts evicts removal records. A removal record blocks, but no longer counts as a log. Three exceptions keep recoveries that worked:
  - A recovery that has polled the peer since before that read, or began within 10 s of such a poll, keeps counting it. Otherwise the root
    group would recover first, and block the volumes.
  - While its root group has under 9 voters, the peer counts for a volume that its root state lacked when the database was loaded. A disk
    cannot have left a group that is newer than itself.
  - A peer that applies a configuration with an incarnation of its own, of which its disk had no trace, was restored. It counts for the
    recoveries that poll it within 10 s. A model that tested the second exception showed the need, with a backup from before a shrinkage.
- **What failed:** Never counting such a peer among 9 voters stopped a cluster of exactly 9 that recovered before. Excluding retiring peers
  stopped a simulator scenario. The first form left [the first start after an upgrade](old-disk-replaces-index-at-upgrade.md) open, and stopped clusters that [grew during a power cut](growth-blocks-small-recovery.md) or [had shrunk](restored-disk-blocks-shrunken-cluster.md). Clearing a peer's mark of a large cluster in a working root group of under 9 let one old disk replace a volume whose voters were all off. The
  first model with reinstalled peers lost an entry, because it let such a peer receive any prefix of the log; the product sends it a snapshot.
- **Cost:** Reasoned: each peer of a large cluster reads once from the root group, and retries at intervals of up to 30 s. A group waits for
  a voter that lost its log and caught up with a large cluster before any recovery polled it; two restored disks beside a long reinstalled
  founder report exactly the same. So does a restored disk whose backup lacks the group, unless the peer has restarted or rejoined
  a group of the backup since. An ID of the database in each member ID would show every restore, but also one that caught up years ago. `wiped_voter_is_found_at_a_new_address_outside_the_swarm` forces that recovery after its power cut.
- **Test:** `old_disk_of_a_founder_and_two_reinstalled_founders_do_not_replace_a_grown_group`,
  `old_disk_and_former_voters_without_removal_records_do_not_replace_nine_voters`,
  `restored_founder_and_two_reinstalled_ones_do_not_replace_a_grown_index`, `recovery_is_safe_beside_healthy_peers_without_state`,
  `old_disk_does_not_replace_a_group_that_is_off_while_the_root_group_has_shrunk`, `wiped_peer_that_has_caught_up_counts_for_no_later_recovery`,
  `random_lifecycles_lose_no_write_and_revive_no_volume`, `stored_neighbors_of_an_earlier_release_show_a_large_cluster`. For the exceptions:
  `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows`, `small_index_recovers_with_a_wiped_voter_while_the_cluster_grows`,
  `restored_disk_from_a_large_cluster_counts_for_a_group_that_it_lacks`, `cluster_that_was_once_large_recovers_with_a_disk_that_is_older_than_a_volume`.
