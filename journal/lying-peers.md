# A lying storage peer

Roles kept a storage peer away from the index, but its word about copies was believed. The goal was that it counts as one failed peer, with replica
decisions that stay among neighbors, and with no signature or round trip added to a read or a write.

## What broke

`heronfs-sim --byzantine` gives one storage peer a random subset of 22 kinds of false statement. Of the first 200 seeds at least 138 failed (simulated; a few had not ended after 400 s):

| seeds | violation |
|---|---|
| 59 | A commit was sent with at most one true copy. The peer, as the head of a chain, reported that all holders had stored the chunk, and as a relay it confirmed for them. |
| 75 | A chunk stayed at one true copy for 15 minutes. |
| 4 | Dead blobs stayed, because of false epochs. |

The design had foreseen the first row, and drop proposals, which took any chunk to 2 true copies. It had not foreseen the second, and counted it among delays.
But a peer that stops repair turns later failures into a loss, and a guest's registration gives it that power at every peer.

| how it stopped repair | limit |
|---|---|
| Each page of a snapshot restarted the timeout, and nothing is decided on an incomplete view. | A token bucket for each peer ID. A timer in the link would not do, because the peer can replace its link. |
| A dead flag that was cleared and set again suspended repair again. | A pause of 8 suspensions. |
| A false epoch suspended all answers of the index, so wrong chunks that it had sent counted for good. | One storage peer's announcement only makes the receiver ask. |
| Chunks that do not exist were last copies. They went first, filled the backlog, and each failure released the whole segment. | One queue for each sole source. |
| It never reported the absence timeout, sent `Filled`, or kept `is_dropping`. | One report may be missing after a second timeout. Only a guest takes `Filled`. A mark counts as one copy. |
| After a power cut it was each starting peer's only neighbor, and its failed dial-back detached that peer, which left it the only neighbor of the next. Only a random run found this (seed 137). | One storage peer is no majority. |

## Relayed confirmations

| option | verdict |
|---|---|
| The holder signs its reply, with the writer's nonce | Not built. It needs a new statement and parser, and a fallback for holders of 0.2.0 that a relay could claim. |
| No relay | A client that cannot reach the holders of its chain could not write. |
| **Only an index peer relays** | Chosen. The transport already withholds such requests from storage peers, and the writer knows the voters. |

## Chunks that do not exist

| option | verdict |
|---|---|
| Ask the index before each pull from one source | Repair would stop without the index, and no index answers for an invented volume. |
| Distrust a source after failed pulls | It would delay true last copies behind a congested link, and a source that sends heartbeats never fails. |
| **Isolate them: a queue for each sole source, and a limit on its uncompared chunks** | Chosen. It judges nobody. During an outage of the index, one peer pulls at most 1% of its capacity from one storage peer. |

## Uploads with other content

A forwarder keeps the writer's capability, and a wrong chunk counted until the scrub. Comparing every upload would cost the index six requests for each pack.
The writer's confirmation already carries the digest, so only a chunk without one is compared.

## Limits of the design that were not applied

- **No cap on the capacity weight.** A peer has at most one copy of a chunk, and its certificate bounds its swarms. With 3, 8 and unlimited times the weight of the
  19 others, it gets 64%, 91% and 100% of those segments instead of 30% (computed). `always-on` outranks the weight anyway, and a cap would leave a true large disk empty.
- **No further cap on guest registrations.** A receiver has one link for each identity. No neighbor can see how many others a guest has registered with.
- **The writer does not check that holders are on distinct hosts.** It knows only addresses, which a placement can invent, and a cluster on one or two hosts must accept writes.

## Results

3,000 seeds of `--byzantine` have run on these limits (simulated). None lost a chunk, and two failed. They ran on several commits: 1,940 before the three fixes below,
and about 340 after all of them. The longest repair of a run took at most 474 s.

| seed | failure | fix |
|---|---|---|
| `--byzantine`, 2927 | In a full cluster of 100 peers, repair stalled at 2 copies, while pulls failed for lack of space. A small peer below 90% of its capacity claimed chunks that did not fit. That is the probable cause: the seed passes now, but with another trace. | Only a peer with space for a chunk claims one. |
| `--byzantine`, 1414 | Firewalls had detached 3 of 5 peers. Afterwards the false dial results tied each of their votes, so they never returned, and a chunk stayed at one true copy. | Of one index peer and one storage peer, a detached peer asks only the first. A tie between two storage peers remains possible. |
| `--packs`, 127, without a lying peer | A write was refused, because a fault had replaced one of its 3 copies before the commit. The index had no hashes with which the holder could compare it. | The writer appends the hashes early. That did not suffice, because the holder had a partial copy and could not evaluate the digest; the writer now repeats the question for that holder's chunks. |

The holder could instead have deleted the copy on the writer's digest. Any user can send one, however, also for another's upload.

The wait budget was tested on 14 real peers for 130 s after a restart, at the lowest priority beside busy loops, with 4 of them paused at any time. They made 478 surplus
copies beside 18,000, dropped as many, and lost nothing (measured, one run). The accounting of pull groups was only read; no defect was found.

No test fails without the pause after a dead flag: the simulated flag is clear for 2 s in every 16.

`campus --peers 400 --files 2400 --readers 0 --index-peers 9 night` has no lying peer (simulated, seeds 1 to 3):

| figure | before | after |
|---|---|---|
| Seconds until every chunk has 3 copies | 17, 13, 9 | 17, 13, 9 |
| Chunk-hours at one copy | 0.147, 0.178, 0 | 0.149, 0.184, 0 |
| Slowest write in seconds | 1.02, 1.02, 1.03 | 1.02, 1.02, 1.03 |
| Slowest read in seconds | 0.60, 0.40, 0.33 | 0.60, 0.45, 0.38 |
| Peak hash queries a second for each volume | 1.1, 1.4, 1.4 | 3.4, 3.1, 3.2 |

The added queries are probably the repeated comparisons of the campus's preloaded blobs, which no index lists. The time of a real upload or read was not measured.

On a local cluster of 9, no peer counted the false copy 3 s after `credential revoke` (measured, one run).

**What remains.** A forwarder can still make a write fail, because the writer frees a chunk on events that pass through it. A receipt that each holder signs would fix that.
