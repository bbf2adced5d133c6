# One old disk replaced a whole index

- **Found by:** A model that tested the index. Two other models found the variants with 9 voters and with evicted records.
- **How it showed:** A cluster grew from 3 peers to 16, and two founders were reinstalled. The third was restored from an old image, and the
  three ran alone for 8 s. They founded a generation, and the real voters erased their state.
- **Cause:** A recovery took every peer without state for one of the two tolerated empty disks, also years after its wipe, or after it had
  evicted its removal record.
- **Fix:** A peer without a log counts only if it has not had 9 possible voters as neighbors since it last lost its database. In a smaller
  cluster every group adds it, and its log then blocks an old configuration. Only a peer that no longer counts evicts removal records. A
  removal record blocks, but no longer counts as a log.
- **What failed:** Never counting such a peer among 9 voters stopped a cluster of exactly 9 that recovered before. Excluding retiring peers
  stopped a simulator scenario. A model that tested the fix found two gaps. The mark was unset at the first start after an upgrade; it now
  comes from the stored neighbors. It also blocked a cluster that had shrunk; a voter of a working root group of under 9 now clears it. That
  exposes a volume whose voters are all off while under 9 peers run, if two of them are its reinstalled founders and a third has an old
  disk. The first model with reinstalled peers lost an entry, because it let such a peer receive any prefix of the log; the product sends it
  a snapshot.
- **Cost:** Reasoned: 9 voters in a larger cluster need 7 with logs. A smaller group waits if a voter loses its disk while the cluster grows
  past 9; two restored disks beside a long reinstalled founder report exactly the same. The simulator meets that in about 1 of 100 seeds,
  where it now forces the recovery and still checks that nothing is lost. `wiped_voter_is_found_at_a_new_address_outside_the_swarm` does the
  same after its power cut.
- **Test:** `old_disk_of_a_founder_and_two_reinstalled_founders_do_not_replace_a_grown_group`,
  `old_disk_and_former_voters_without_removal_records_do_not_replace_nine_voters`,
  `restored_founder_and_two_reinstalled_ones_do_not_replace_a_grown_index`, `recovery_is_safe_beside_healthy_peers_without_state`,
  `random_lifecycles_lose_no_write_and_revive_no_volume`, `stored_neighbors_of_an_earlier_release_show_a_large_cluster`. Expected to fail:
  `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows`,
  `old_disk_does_not_replace_a_group_that_is_off_while_the_root_group_has_shrunk`.
