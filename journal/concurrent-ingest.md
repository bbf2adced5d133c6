# Concurrent ingest

**Problem.** Among 4,000 peers, 35% of them always on, 32 to 64 writers with 10 times a holder's link had a median slowdown of 5.3 (2.0 to 16) once uploads [kept their tiers](upload-placement.md).

## The bound

A chain needs 4 of the 1,400 always-on links, so the campus carries 350 chains. 32 writers want 290, and 64 want 580. A file of *n* segments also needs 10/*n*. If any peer could store any segment,
the median would therefore be about 1.1 for 32 writers, and 1.8 for 64 (computed).

But a segment's holders are in its swarm, which has 7 always-on members on average, and a file ends with the worst of its 4 to 16 swarms. That is most of the slowdown, and no choice within a swarm removes it.

## Options

A first fluid model compared the designs: max-min fair links, writers that never pause, and 3 seeds. The columns have the median slowdown.

| option (simulated) | 32 writers | 64 | verdict |
|---|---|---|---|
| Random holders within the tiers | 4.04 | 5.74 | |
| Idle links first, and a blind exchange after contention | 3.35 | 4.51 | As before. |
| The least loaded holders at the start | 3.24 | 4.47 | |
| That, and an exchange only for a spare with less load | 3.00 | 4.20 | **Chosen.** |
| The least loaded holders, and chains that run ahead of a slow one | 2.86 | 4.08 | Not built. A stream of known length would need temporary files, and one writer gains nothing. |
| That, and up to 2 informed exchanges | 2.63 | 3.77 | |
| That, without a bound on exchanges within a tier | 2.67 | 3.76 | Rejected: the bound is hardly ever reached. |
| Running ahead, and the oldest file first on each link | 2.65 | 3.85 | Not built: TCP has no such priority. |
| Informed exchanges, and the best of 8 blobs by their always-on members and gossiped `link_busy` | 2.27 | 3.33 | **Chosen.** |
| The same by exact counts of chains | 2.26 | 3.20 | Rejected: 1,000 handshakes for a file. |
| Running ahead, and the better of 2 keys for each segment | 2.25 | 3.00 | Not built: the index and every reader would need the choices. |

`heronfs-transfer/src/ingest_model.rs` is that model with the product's chains and cost of a blob. Its placement is an imitation of the product's rank, and it has no disks, windows or timeouts.

| simulated | 32 writers: median, p90 | holders of a segment | 64 writers | holders | segments below 4 always-on copies |
|---|---|---|---|---|---|
| Before | 3.68, 6.33 | 7.33 | 5.30, 9.38 | 7.54 | 4.1% |
| Load queries alone | 3.08, 5.21 | 6.32 | 4.22, 7.94 | 6.58 | 4.2% |
| The choice among 8 blobs alone | 3.25, 5.90 | 7.46 | 4.81, 8.50 | 7.68 | 0.4% |
| **Both** | **2.45, 4.70** | 6.35 | **3.59, 6.12** | 6.71 | 0.5% |
| Both, with 32 blobs | 2.25, 4.29 | 6.35 | 3.33, 6.00 | 6.70 | 0.2% |

The choice costs a writer one round of lookups, and unless its first blob is ideal, one `Begin`, up to 112 lookups and 7 log entries that abandon blobs. Content of unknown length gets no choice.
A tier counts only if the swarms have two members of it on average. Otherwise a few servers would draw all large files to their parts of the ring.

## Windows

The transmit window grew by what the link sent in 0.5 s. A chunk of 4 MiB takes 0.67 s at 50 Mbit/s, and twice that on a shared holder, so the window then stopped at 14 MB/s where 10 chains could carry 30 (computed).
Each chain may now have one chunk in transmission, as far as the link sends those in 2 s. A writer at 1 MiB/s therefore queues 14 MiB instead of 12, and one at 1 Gbit/s with 16 chains holds up to 184 MiB instead of 124.

The whole window could also wait in front of one slow holder. Its chunks then took over 20 s, which counts as a stall. A chain now has at most twice its share in progress.

## Faults that cost a tier

| found by | cause | fix |
|---|---|---|
| 2 writers among 200 peers on saturated cores: 5 chunks lost a copy on a live holder | A holder that its sender had starved for 20 s counted as failed. | It gets the chunk from the writer. |
| A test: one holder pauses for 2 s, or refuses 3 chunks as busy | Both counted as failures, so a swarm with 4 always-on members gave 3 copies. | A grace period of 5 s. |
| A test: all holders are silent for 7 s, as when the writer's link is down | The chunk went to whichever spares had not failed yet. | The grace period starts only when another holder receives a chunk. |
| Reading | A client kept the tier of a peer that had lost it, and at 8,192 peers forgot all tiers, also those of a placement that it was about to use. | Each placement replaces the hints of its peers, in two generations. |

A write whose swarm has no always-on spare now waits 5 s for a holder that is dead and not yet suspected.
