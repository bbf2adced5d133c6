# Dead voters stayed in a small group until a restart stopped it

- **Found by:** Three models, which tested the index, histories and unexplained failures.
- **How it showed:** With every remaining peer running, reads failed until a forced recovery. The voters had been wiped, switched off for
  good, or had a read-only disk.
- **Cause:** A voter without a replacement stayed. A learner did not replace the voter at its address if that voter's peer had a learner
  too. A disk that stores nothing could not promise.
- **Fix:** A failed voter is removed after 20 s if the others are no recovery quorum (10 minutes if that leaves 3), and at once if a live
  voter has its address. The floor is 3, because 4 voters with one dead stop at any restart. A voter whose disk has stored nothing for 10 s
  promises in memory, as one of the two bad disks. The simulator has a permanently read-only disk among its random faults again; without the
  last change, that failed at least 2 of 400 seeds, and with it none.
- **What failed:** A model that tested the first version found that it stopped groups which had recovered before. It removed any voter after
  10 minutes, and the fourth after 20 s.
- **Cost:** After a removal, a recovery needs nearly all remaining voters: with 3 of 8 off for 30 s and then a power cut, not every 6
  suffice. Without the removal, one restart stops that group. A small group that restarts without a voter still waits, because that voter
  may run elsewhere with the only current log.
- **Test:** `group_that_has_lost_voters_for_good_recovers_from_a_power_cut`, `wiped_peer_replaces_a_voter_whose_restart_left_a_learner`,
  `small_group_recovers_from_a_power_cut_with_a_disk_that_stores_nothing`.
  `group_of_four_survives_a_failure_after_a_long_pause_of_another_voter`. Expected to fail:
  `voters_that_were_removed_in_an_outage_count_after_a_power_cut`, `small_group_recovers_from_a_power_cut_without_a_voter`.
