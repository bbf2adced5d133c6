# `credential revoke` reported a success that it had not checked

- **Found by:** Models that tested the operator's tools and partitions.
- **How it showed:** It exited 0 while a partition kept it from the voters of a volume, where the user still wrote 65 s later. It ignored a
  live peer that did not answer but used the name.
- **Cause:** It told one swarm and the root index, and counted only the peers that answered.
- **Fix:** It also tells the voters of every volume, and exits 5 unless a majority of each has answered. Without `--force` it exits 4 if a
  live peer stays silent for 10 s, unless a grant shows that the name is a user's.
- **Considered:** The other side of a partition cannot learn of a revocation. It could only stop serving all users when it has not heard
  from the root index for 60 s, which would make every volume depend on the root index.
- **No fix exists** for `peer_without_contact_to_an_informed_one_refuses_a_revoked_credential`, the expected failure. That peer receives the same
  messages whether or not the name was revoked, so it can refuse that user only by refusing all of them.
- **Cost:** Two calls to each voter of each volume. A permanently unreachable peer makes the revocation of a name without a grant need
  `--force`.
- **Test:** `revoke_fails_while_most_voters_of_a_volume_are_unreachable` and `revoke_refuses_a_fleet_credential_that_a_silent_peer_may_use`.
