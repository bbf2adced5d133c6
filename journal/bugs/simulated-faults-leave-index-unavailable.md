# Overlapping faults leave a small index unavailable in the simulator (open)

- **Found by:** a model that ran `heronfs-sim`.
- **Symptom:** Of seeds 0 to 2,999 at bbb5aea, 7 end with an index that is unavailable or refuses writes: 545, 1024, 1320, 1460, 2124, 2694 and
  2699. None violates a safety check. A change of the code changes what a seed does. At 253a321, of seeds 0 to 599 only 545 fails.
  At f5989a7, 212 and 380 fail too; in both, one of 3 voters stays read-only.
- **Cause:** The faults include a disk that stays read-only once 9 hosts exist, but retirements or a blocked growth can leave the index far
  fewer voters. The seeds that were traced end in one of these states:
  - One of 3 voters, or half of the voters, cannot write. No change of members can be committed.
  - A recovery of under 9 voters needs a peer whose failed disk is unreadable, or that [lacks its log](shrunken-group-waits-for-voter.md).
- **Fix:** None for those states; `volume recover --force` is their documented remedy. The analysis found and fixed two other causes:
  [a failed disk in the leader's majority](failed-disk-blocks-restarted-voters.md) and [clock steps](restart-counts-towards-retention.md).
- **Futile generations, fixed:** With half of the disks failed, the others founded a generation about every 3 s (16 to 18 a minute), which could not
  commit. Its leader often made `volume recover --force` report a quorum. Such a group now founds none.
- **Why no automatic fix exists:** A change of members must be on a majority of the old voters, and on all of 3. Otherwise the failed disks, once
  they work again, form a quorum of the old members with two restored ones, and lack the later writes.
- **Attempts:** Counting a failed disk as empty let some of these seeds pass, and [lost writes](full-disk-counts-as-empty.md). The simulator's
  faults and checks are unchanged: forcing a recovery in every small group with a failed disk would have hidden the first of those causes.
- **Test:** `group_with_half_of_its_disks_failed_founds_no_generation_until_it_is_forced_or_they_work`. No seed is pinned. Expected to fail:
  `new_peer_replaces_one_of_three_voters_whose_disk_stays_failed`, `new_peers_replace_two_of_four_voters_whose_disks_stay_failed`,
  `small_group_recovers_from_a_power_cut_without_a_voter`, `group_recovers_with_the_longest_log_on_a_full_disk`,
  `group_recovers_with_a_wiped_voter_at_another_address`,
  `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows_and_the_root_group_answers`.
