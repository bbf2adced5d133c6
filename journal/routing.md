# Hedged lookups and index calls

**Problem.** A 64 MiB read at 200 Mbit/s leaves about 100 ms for everything before its first byte, while a fifth of the
peers are silently dead and still in every neighbor list. One 3 s failure timeout would dominate the read.

**Choice.** No call has a timeout that anything waits for. A lookup keeps 3 calls to the nearest candidates pending. A call
that is silent for the hedge delay (3 times the smoothed latency, at least 10 ms) stays open and stops counting. By
calculation, one call at a time meets a dead peer in 20% of the steps and three at a time in 0.8%. Other widths were not run.

Simulated (`cargo test -p heronfs-routing -- --nocapture`; 4,000 peers, a fifth silent, 5 seeds, a cold cache, 1 ms per call,
handshakes not modeled, 1,000 keys): p50 3 ms, p99 13 ms, maximum 29 ms, 17.7 calls per lookup.

## Relayed lookups

**Problem.** On 1,000 hosts the first byte took 0.3 s, and 2 s when 300 readers started at once. The model above counted
calls, but nearly every call of a new client is a first contact: a TCP and a TLS handshake (three round trips, 0.4 ms of
CPU at each end), and on that network a delayed first packet. Each reader also dialed every seed, the same three peers
at each hop, and the leader, and a first contact that outlasts the 10 ms hedge delay causes three more.

**Choice.** Peers already have connections to their neighbors, so they forward the lookup (`Request::Resolve`). The
iterative search remains as the fallback, and for merged answers, whose responders must be distinct. An empty answer is
not relayed for the same reason.

Simulated on the ring model of the tests, for 300 new clients that each open a file and look up one segment. A call takes
1 ms, and the first one to each peer takes longer. "Before" is the same code without relays.

| peers | silent | extra delay of a first contact | p50, p99 before | p50, p99 after | peers contacted, before and after |
|---|---|---|---|---|---|
| 100 | none | 2 ms | 7, 12 ms | 8, 9 ms | 11.9, 3.7 |
| 100 | a fifth | 2 ms | 8, 22 ms | 8, 19 ms | 12.1, 3.9 |
| 4,000 | none | 2 ms | 17, 23 ms | 12, 14 ms | 28.1, 4.0 |
| 4,000 | a fifth | 2 ms | 19, 38 ms | 13, 23 ms | 28.4, 4.1 |
| 4,000 | none | 40 ms | 207, 289 ms | 88, 90 ms | 32.2, 9.0 |
| 4,000 | a fifth | 40 ms | 247, 411 ms | 89, 112 ms | 32.9, 9.1 |

Measured with 400 real peers on one overloaded machine, where hedges fire early: a one-byte `cat` opened 18 to 29
connections before and 8 to 17 after, those to holders included (10 files each).

The model has no CPU queues, so the gain in a crowd is inferred from the handshake counts, and is not measured. The costs:
a lookup of a long-lived client takes several hops where a cached contact might have taken one, and two silent seeds
(4% of the starts with a fifth silent) delay a new client by 20 ms.

A new client also asks two random followers and not the leader. That adds a forwarding hop, which a read hides behind its
tentative open, and it keeps a crowd's handshakes off the one thread that every linearizable read needs.

## Other decisions

**Without a measurement.**
- After a lookup, the first voter asked is one that is already connected; any voter forwards, and a handshake costs two more
  round trips. Later calls dial the leader, which removes the forwarding hop for long-lived clients.
- Writes have their own latency class. With the read delay, a normal fsync would trigger a hedge and a duplicate log entry.
- Only a seed's rejection of the credential is final, and only if no other peer answers: a contact's address may have passed
  to a peer of another cluster.

**What failed.** Each hedge looked the voters up again. Against a group whose voters all refused, one call sent 1,273 requests
in 30 s (simulated), which 300 readers would multiply. The interval between lookups now grows to 2 s, and the test's bound of
1,000 holds.
