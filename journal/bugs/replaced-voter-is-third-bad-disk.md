# A voter that is only off becomes a third bad disk (open)

- **Found by:** The model check.
- **How it showed:** Below 9 voters, a new peer first starts at the address of a voter that is off, and two other disks are restored. The
  three recover an old log.
- **Cause:** The new peer stands for the voter. It reports exactly what a wiped voter would.
- **Fix:** None is possible without ending the automatic recovery of wiped peers: two restored disks beside a wiped voter look like a power
  cut beside one. The case has shrunk to a new peer that has neither caught up nor seen 10 peers.
- **Cost:** None.
- **Test:** Expected to fail: `new_peer_at_the_address_of_a_voter_completes_no_quorum_of_two_old_disks`.
