# Failure detection and ring maintenance

All figures are simulated, with the harness in `crates/heronfs-ring/tests/ring/` (latency 0.2 to 2 ms).

## Problem

Each of a peer's 40 near neighbors must learn of its silent failure in about 3 s, because the copy counts depend on it. An idle
peer may use 0.3% of a core, and 4,000 peers must run on one machine, so the budget was about 10 messages a second.

## Options

| design | messages/s sent | why not |
|---|---|---|
| Heartbeat every neighbor each second | 48 (calculated) | Five times the budget. |
| SWIM: one random probe a second, verdicts by gossip | 2 (calculated) | The wait for the first probe and the gossip rounds add seconds, and a spread verdict needs refutation counters. Not built. |
| Two monitors on each side | 6.6 (calculated) | The sweep makes the second monitor unnecessary. |
| **One monitor on each side, a sweep on the first timeout, and each peer verifies for itself** | **5.0 to 5.2 from 100 to 10,000 peers** | Chosen. |

A sweep is one message to every neighbor that probes it and names the suspects. The nearest live peer on each side of a failure
has a dead adjacent peer, so it sweeps, finds all the others and names them too. Nobody adopts a verdict, so a wrong suspicion
costs a few hundred messages and changes no view.

The last of 40 neighbors removed a single failed peer after 2.3 to 3.4 s (20 failures, median 2.8 s). For 2, 10, 19 and 45
adjacent failures it took 3.0, 3.2, 3.5 and 3.5 s.

## What failed, and what each fix gained

| finding | fix | before | after |
|---|---|---|---|
| With one-way delays of up to 600 ms, local health rose only on a refuted suspicion and decayed until the next sweep. | A reply that uses half of its timeout also raises the score. | 173 messages/s | under 40 (the test's bound) |
| A peer swept after each pause of 3 s. When all peers stall for up to 8 s, that feeds the overload. | The threshold scales with the health score. | 28 messages/s | 7 |
| A candidate that answered, and was displaced by a dead peer not yet detected, was not probed again for up to 2 s, by which time the exchanges had backed off. I first suspected the choice of the peer to ask. | Only unanswered candidates are suppressed, and the interval doubles instead of tripling (made together). | 600 peers converge in 4.2 s | 0.5 s |
| After 45 adjacent failures the gap stayed open, probably because replies named long links into the gap, which are probed rarely. | A routing reply always names the nearest near neighbors too, and an exchange asks both adjacent peers (made together). | over 5 s | under 5 s (the test's bound) |
| The property test reported a clone after a plain restart: a paused neighbor read the old and the new process's messages interleaved. | Only alternations at least 500 ms apart count, and the replaced process is probed. | false reports | none |
| A later input did it again: a neighbor read the old process's messages in two bursts over 500 ms apart, which made 4 alternations. No count or interval is safe against arbitrary delays, and the false verdict ignores the live process in half of the cases. | A clone needs an answer from both incarnations to a `FindPeers` for a key drawn after both were seen. Peers of 0.2.0 echo that key too. A nonce in `Probe` would have changed the wire format. | false reports | none possible |
| With real peers, a clone that advertised the address of its original was no longer reported: every challenge reached the same process. | The process that has answered is kept, and the other is reported if it still sends 60 s after the challenge. A false report can no longer exclude the live process. | no report in 30 s | a report after 62 s |

On a shared processor that serves only 10 events a second for each peer, 300 peers that start at once converge within 30 s and
remove no live neighbor. The harness has no cost for TLS handshakes, which dominate a real mass start.

## Long links

A client pays a TLS handshake for each hop, and a peer may have only 8 long links. I compared placements in a model of evenly
spaced peers with greedy routing. The figure is the mean number of peers contacted, the first and the swarm member included.

| peers | chosen formula | best of 20 variants of its two constants | 8 free offsets, by hill climbing |
|---|---|---|---|
| 300 | 2.20 | 2.20 | 2.20 |
| 1,000 | 3.10 | 3.02 | 2.92 |
| 4,000 | 4.11 | 4.10 | 3.99 |
| 10,000 | 5.03 | 4.80 | 4.72 |

The formula is within 3% of the best placement found at 4,000 peers and 7% at 10,000, so I left it. Caching the neighbors' long
links would save more, but a peer would then know over 300 others, against the limit of 48. The client's contact cache gets that
gain instead.
