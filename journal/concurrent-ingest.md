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

Those rows divided a swarm's cost by the square of its always-on members. With 240 real peers, both writers then put most of their segments into one part of the ring. Without that term the model's mean is the same
among 4,000 peers (2.94; with one seed, a median of 2.56 against 2.50), and 6% lower among 240, so it was removed.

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

## Real processes

Two writers that start together, at 10 times the holders' link, with 35% always on. Each run has a new ring, on 3 nearly saturated cores at a load average of 100 to 900.
**They show no clear gain in the rate:** the spread between rings is as large as the gain that the model predicts. Two simultaneous starts also do not see each other's load.

| measured | slowdowns of the two writers | holders of a segment | chunks with a surplus copy, of 1,024 |
|---|---|---|---|
| 8 segments of 1 MiB chunks, 20 Mbit/s, 200 peers: before | 3.9, 3.9; 3.3, 3.7 | 8.7; 7.9 | 71; 76 |
| With the load queries, the choice and the windows | 3.9, 3.9; 3.3, 3.3; 3.2, 3.2 | 7.6; 7.2; 8.2 | 163; 33; 76 |
| And a holder that has a chunk keeps those in flight after contention with an upload | 2.8, 3.1 | 7.9 | 49 |
| 4 MiB chunks, 50 Mbit/s, 240 peers, until the last chunk: before | 3.2, 3.5 | 7.4 | 20 |
| With the term that was removed | 4.1, 4.9 | 7.6 | 36 |
| Without it | 3.0, 4.0 | 8.6 | 10 |

The last three runs freed the pages of stored chunks to fit into memory, so most of their commits failed. No chunk lost an always-on copy after the changes; before, one did in these runs.

At equal links (`testbed/transfers SCENARIO --chunk-size 1MiB --link-mbit 50 --size-mib 128 --always-on-fraction 0.35`, one run each), `put-concurrent` among 100 peers had a mean of 1.29, without a surplus or a lost tier.
`put-beside-readers` among 40 had 1.08, and its slowest read 1.04. Its mean read had 0.12, so most of its reads were probably hits of the host's cache.

## What is left

- **Surplus copies.** A replaced holder stores the chunks that its socket already has. Most replacements here followed the simultaneous start, which a query that also reserves the holder would prevent.
- **False reports of a download,** up to 45 in a run without readers. On a slow link, a sample of 150 ms is probably shorter than the recovery from a loss. Each permits a spare with any load.
- **A stream of unknown length** gets no choice of its blob, and its last segments open late, when the fewest spares are idle. One writer's pipe and mount were not changed.
- **Processor time** (`benchmark-cpu 'write_*'` and `perf`, on 3 shared cores). `put` is probably bound by the 2 bulk workers of the holder that is in all 4 chains: 1.2 core-s/GB, of which a seventh zeroes new slabs.
  The mount is bound by its synchronous `write`: the caller takes 0.9 core-s/GB and the session thread 0.9, in turn, which permits 0.54 GB/s. Neither was changed, because 3 cores cannot show a gain.
