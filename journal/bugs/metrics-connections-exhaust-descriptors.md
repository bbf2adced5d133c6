# Idle connections to the metrics port took all descriptors

- **Found by** a model that stressed the guards.
- **Symptom:** a host without a credential opened 4,096 connections and sent nothing. The peers could accept no other, and `cat` exited 4.
- **Cause:** `axum::serve` has no limit and no timeout. The dashboard used it too.
- **Fix:** both use `heronfs-http`: 64 connections, of one request and 30 s each. A further one closes the oldest, because a wait in the listen queue would let idle connections block every scrape.
- **Cost:** no keep-alive, so each scrape has a TCP handshake.
- **Test:** `idle_connections_are_closed_and_delay_no_request`.
