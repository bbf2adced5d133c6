# A voter that is only off becomes a third bad disk (open)

- **Found by:** The model check.
- **How it showed:** Below 9 voters, a new peer first starts at the address of a voter that is off, and two other disks are restored. The
  three recover an old log.
- **Cause:** The new peer stands for the voter. It reports exactly what a wiped voter would.
- **Fix:** None is possible without ending the automatic recovery of wiped peers: two restored disks beside a wiped voter look like a power
  cut beside one. The case has shrunk to a new peer that has neither caught up nor seen 10 peers.
- **What failed in 0.4.0:** A substitute counted only beside a voter that had not restarted, so that other recoveries needed `--force`. The write then survived.
  But `groups_of_each_size_recover_with_two_wiped_voters` and `small_group_recovers_with_a_wiped_voter_while_the_cluster_grows` failed: the promised
  recovery from two bad disks stopped, to guard against three. An operator's `--force` would also select the same old log. It was not kept.
- **Since 0.4.0:** The voter no longer deletes the write when it returns. If it has applied it, the two logs [conflict](../log-ancestry.md). Otherwise it keeps a
  [superseded index](forced-recovery-loses-writes.md), if the substitute is still a voter. Without that condition, each power cut under load would leave such states, because an unacknowledged entry looks the same.
- **Cost:** None.
- **Test:** `voter_that_returns_after_a_recovery_with_its_substitute_keeps_its_unapplied_write` failed before. Expected to fail: `new_peer_at_the_address_of_a_voter_completes_no_quorum_of_two_old_disks`.
