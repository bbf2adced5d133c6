# Voters that missed a revocation served the credential after they reconnected

- **Found by** a model that tested the access controls: 2 of 5 voters were cut off during a `credential revoke` that exited 0. For 6 to 7 s after the links returned, the revoked user read and wrote through them.
- **Cause:** a majority was informed, but only the voter with the client's connection checked the list, and it learned the name by a poll every 10 s. The root group's majority was not informed at all.
- **Fix:** the transport sends new names ahead of every consensus message and of every reply to a relay, as it did ahead of a client's first reply. Any answer that needs a quorum has passed an informed voter,
  so its last hop knows the name and closes the connection. The leader refuses a forwarded request of a revoked name. The command counts only voters that have stored the name, also in the root group.
- **Rejected:** a record in each volume's log needs a feature level, and misses an administrator in volumes that are created later.
- **Cost,** not measured: the whole list of names on each connection between voters, once and at each revocation.
- **Tests:** `revocation_precedes_each_later_message_between_voters`, `leader_refuses_the_forwarded_request_of_a_revoked_credential`.
