# `put` was acknowledged with every copy on revoked peers

- **Found by:** A model that tested the operator's tools.
- **How it showed:** Three machines were off during a rotation of the fleet credential. They returned, formed a ring of their own, and took
  the chunks of a `put` on one of them. The real index committed the file, which no other host could read.
- **Cause:** A new client knew no revocations, and a revoked peer that had neighbors ignored the refusals of the seeds.
- **Fix:** A peer sends a client the revoked names ahead of its first reply of the index, so no commit counts a revoked holder, even one of
  an earlier release. A peer that learns its own name, from the list or from the TLS alert of a verified peer, stores it and exits. An alert
  during the handshake is not authenticated, and is ignored.
- **Cost:** The names, up to 130 KiB at the limit, once on each connection of a client to a voter (reasoned). systemd restarts a revoked
  peer every 5 s until it has the new file.
- **Test:** `revoked_peer_exits_and_a_new_client_refuses_it`.
