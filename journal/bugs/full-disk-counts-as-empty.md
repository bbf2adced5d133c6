# A full disk with the only current log counted as an empty one

- **Found by:** seed 14 of the index's random fault test, after an unrelated change had moved its timing.
- **Symptom:** In a group of 3, two disks were restored while the third was full for 27 s. The recovery lost acknowledged writes.
  The earlier release waited.
- **Cause:** [The fix for read-only voters](dead-voters-stay-in-small-group.md) let a peer whose database does not open answer as
  an empty disk. With two old disks that is a third bad one. It also counted for groups that it had never stored.
- **Fix:** The peer opens the file for reads, with redb's own writes kept in memory, and reports where each log ends. If the file is
  unreadable, as on an aborted file system, it reports the positions that it last had in memory. With neither, it is silent. It does not
  answer a proposer with an older log. In the model, any number of such voters are safe beside two bad disks.
- **What failed:** A delay of 50 s before the empty answer only made the loss rarer. Running the groups on the unwritten file would let the
  voter propose its own log. That was not built: it does not help an unreadable disk, and each attempt to open the file ends the incarnation.
- **Cost:** A small group waits if the failed disk has the longest log, or if its peer has restarted and cannot read it. Its errors name the
  voter. The peer reads its database once more for each attempt to open it, at most every 8 s.
- **Test:** `disk_that_stays_full_does_not_count_as_empty_beside_two_old_ones`, `disk_that_cannot_be_read_does_not_count_as_empty_beside_two_old_ones`,
  `small_group_recovers_beside_a_running_voter_whose_file_system_is_aborted`, `recovery_is_safe_beside_disks_that_cannot_be_written`.
