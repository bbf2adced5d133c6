# Concurrent ingest

**Problem.** Among 4,000 peers, 35% of them always on, 32 to 64 writers with 10 times a holder's link had a median slowdown of 5.3 (2.0 to 16) once uploads [kept their tiers](upload-placement.md).

[chain-plans.md](chain-plans.md) continues this, and replaces the choice of a blob and the model's figures.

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

## Independent test

Real processes on 5 shared cores, at a load average of 80 to 350.

**One fault, fixed.** With one of 4 always-on holders paused, `put --timeout 3s` failed although 5 holders had the chunk. The wait for a tier now counts as progress once a chunk has 3 copies, and that write takes 6 to 7 s.
With fewer copies it still counts toward the timeout (from reading). A synchronous `Abandon` under a quota was removed: `Begin` checks the quota, but reserves nothing.

| tried, among 40 peers with 14 always on unless stated | result (measured) |
|---|---|
| 6 writers under a quota for exactly 4 files, with and without retention | 4 succeed. No upload stays pending, and no byte reserved. |
| A writer is killed in mid-upload | 1 pending upload, with the reservation of one file |
| 12 concurrent writers | 4% of the chunks have 7 or 8 copies. All had 6 at the next count, under a minute later. |
| `put`, a pipe, the mount and S3 multipart at once, while 2 always-on peers pause or die, or 17 others pause | No failure or wrong byte. At most 7.6 s, against 3 s without a fault. |
| 12 peers of 0.2.0 beside 12 new ones, with both clients | No choice of a blob, no failed connection, and 6 copies |
| 12 peers, 4 always on, one of which powers off | 16.8 s instead of 12.5 at e0809f96: one grace period |
| The same, and one has 5% of its link | The write runs at that rate, as before: a slowdown of 18, against 19. |
| The tests without the load queries, and without the grace period | 2 and 1 of them fail. |

From reading only: a holder that overstates its load is avoided, or gets at most 3 times the tolerance for lag. One that understates it attracts one copy of a segment. The choice adds 7 pending uploads of 262,144,
for 10 minutes if the writer dies during it.

**One writer** (`testbed/transfers put --peer-count 40 --client-link-factor 4 --chunk-size 1MiB --size-mib 256`, alternating, each run on a new ring):

| slowdown (measured) | e0809f96 | now |
|---|---|---|
| `put`, 35% always on, 25 Mbit/s; 50 Mbit/s | 2.04, 2.37, 2.22; 2.29, 2.12 | 2.36, 2.17, 2.67; 2.25, 2.18, 2.20 |
| The mount, likewise | 2.15, 2.33, 2.30; 2.29, 2.60 | 2.45, 2.21, 2.87; 2.34, 2.57, 2.36 |
| A pipe, 25 Mbit/s | 2.26, 2.42, 2.05 | 2.07, 2.27, 2.24 |
| `put` without tiers, 50 Mbit/s, at a load average of 350 | 1.04, 1.04, 1.05 | **1.18, 2.05, 1.07** |

With tiers, 16 copies share 14 peers, so those rows cannot show a small loss. The last row may be one. A slowdown of 2 fits two chains on one holder, and a load reply that is late by 30 ms beyond twice the median
counts as 8 chains, so a writer can prefer a holder of its own other chain to an idle one. That cause is a guess: the run was not traced.

**The mount.** 16 segments at 10 times a holder's link among 160 peers, with chunks and links scaled by 1/16, had 1.42, and `put` 1.34 (one run each, and no holder had two chains).
The mount's last four segments stored their first chunk after 3 to 6 s, because a stream opens a segment only once its input has reached it. They then took about 19 s each, like the others, and ended alone.
The link's time was 18 s. With `put`, 13 segments ended after 17 s, and 3 after 20 s or more.

## At full size, and the cost for one writer

[Among 4,000 real peers](time-budget.md#the-third-run-fdcc75c4), 32 writers had a median slowdown of 3.7, where the model gives 2.5. No run there had the earlier code with only 32 writers throughout.

One writer without tiers is a little slower. These runs are of `testbed/transfers put --peer-count 40 --link-mbit 50 --client-link-factor 4 --chunk-size 1MiB --size-mib 256`, at the highest priority on a busy machine.

| build | slowdowns |
|---|---|
| e0809f96, release | 1.04, 1.04, 1.04 |
| e3c321dd, release | 1.06, 1.13, 1.07, 1.06 |
| Development build | 1.12, 1.14, 1.05 |
| The same, with a late reply counted as 1 chain instead of 8 | 1.09, 1.04, 1.13, 1.04 |

The last change gains nothing beyond the noise, and was not kept. The cause of the 0.3 to 1 s is unknown.
