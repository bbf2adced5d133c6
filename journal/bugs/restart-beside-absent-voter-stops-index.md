# A restart stops an index of 4 voters while another is off (open)

- **Found by:** a model that tested rolling upgrades. 9e1822f has the bug too.
- **Symptom:** One of 4 peers was off. After a graceful restart of another, the index was unavailable until the first returned.
- **Cause:** A restart ends a voter's incarnation, so 2 of 4 remained. That needs a recovery, which [waits for all
  4](shrunken-group-waits-for-voter.md).
- **Fix:** None was attempted. The manual's rolling restart now requires the other voters of a small cluster to run.
- **Test:** `group_of_four_survives_a_restart_while_another_voter_is_off` is the expected failure.
