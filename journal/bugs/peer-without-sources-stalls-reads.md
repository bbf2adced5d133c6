# Reads stalled while the host's peer could not dial out

- **Found by:** a model that repeated recorded bugs.
- **Symptom:** Every read took 9.5 s.
- **Cause:** The client learned of a peer without sources only by a third of its timeout.
- **Fix:** The peer's heartbeat says when it has reached no source of the next block for 1 s, which also covers a peer outside the ring or
  in its other part. The read took 3.1 s on real peers.
- **Failed attempt:** Refusing streams after three dials in a row had timed out left the reads at 9.5 s, and could not cover a peer whose
  lookups are empty.
- **Cost:** A read of a file without a live holder makes its process bypass the cache after 1 s instead of 10 s, for 5 s.
- **Test:** `client_leaves_a_peer_that_reaches_no_holder`.
