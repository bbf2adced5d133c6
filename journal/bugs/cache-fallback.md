# The fallback from the host's cache was late, and kept unbounded read-ahead

- **Found by** a model that stressed the read path, and one that repeated recorded bugs.
- **Symptom:** after the host's peer was killed, each paused download kept about 30 MiB: 558 MiB with 16. While that peer could not dial out, every read took 9.5 s.
- **Cause:** the direct transfer moved every batch into an unbounded channel, where the scheduler neither counts nor discards it. The client learned of a peer without sources only by a third of its timeout.
- **Fix:** the transfer takes batches only up to the consumer's window. The peer's heartbeat says when it has reached no source of the next block for 1 s, which also covers a peer outside the ring or in its other part.
- **Failed attempt:** refusing streams after three dials in a row had timed out left the reads at 9.5 s, and could not cover a peer whose lookups are empty.
- **Cost:** a read of a file without a live holder makes its process bypass the cache after 1 s instead of 10 s, for 5 s.
- **Tests:** `paused_stream_takes_only_its_window_after_a_fallback`, `client_leaves_a_peer_that_reaches_no_holder`. On real peers: 225 MiB, and 3.1 s.
