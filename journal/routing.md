# Hedged lookups and index calls

**Problem.** A 64 MiB read at 200 Mbit/s leaves about 100 ms for everything before its first byte, while a fifth of the
peers are silently dead and still in every neighbor list. One 3 s failure timeout would dominate the read.

**Choice.** No call has a timeout that anything waits for. A lookup keeps 3 calls to the nearest candidates pending. A call
that is silent for the hedge delay (3 times the smoothed latency, at least 10 ms) stays open and stops counting. By
calculation, one call at a time meets a dead peer in 20% of the steps and three at a time in 0.8%. Other widths were not run.

Simulated (`cargo test -p heronfs-routing -- --nocapture`; 4,000 peers, a fifth silent, 5 seeds, a cold cache, 1 ms per call,
handshakes not modeled, 1,000 keys): p50 3 ms, p99 13 ms, maximum 29 ms, 17.7 calls per lookup.

**Decisions without a measurement.**
- After a lookup, the first voter asked is one that is already connected; any voter forwards, and a handshake costs two more
  round trips. Later calls dial the leader, which removes the forwarding hop for long-lived clients.
- Writes have their own latency class. With the read delay, a normal fsync would trigger a hedge and a duplicate log entry.
- Only a seed's rejection of the credential is final, and only if no other peer answers: a contact's address may have passed
  to a peer of another cluster.

**What failed.** Each hedge looked the voters up again. Against a group whose voters all refused, one call sent 1,273 requests
in 30 s (simulated), which 300 readers would multiply. The interval between lookups now grows to 2 s, and the test's bound of
1,000 holds.
