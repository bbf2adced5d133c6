# Keeping the placement during an upload

**Problem.** On 4,000 real peers, 35% of them always on, 32 writers with 10 times the holders' link stored 128 files. Only 203 of 1,302 segments had 6 holders, and others up to 20. Of 79,250 chunks,
36% had under 4 always-on copies and 572 had none. When 43% of the peers then left, 93 chunks had no live copy, 6 files were unreadable and 31 of 454 reads failed. The simulator had not
shown it, because it stores each segment on the first 6 peers of its placement.

**Cause.** A writer exchanged a contended holder for any spare, up to 64 times a segment, and avoided a slow one for 60 s in all of its chains. Always-on peers get two thirds of the copies, so they are the ones
that are contended and slow. The spare was chosen by zone first, and a chunk that skipped a slow holder kept 5 copies. Moves healed that at 2 MiB/s, and only on idle links.

**The swarms were not the main cause.** With 35% always on, 4.4% of the swarms have under 4 such members, 0.2% have at most 1, and 1 in 5,500 has none (binomial). A writer gets every member with room.
The one segment without any always-on holder had two such peers at 2.3 and 4.9 mean spacings from its key, so they were almost certainly members. The logs do not say whether the writer replaced them before
their first chunk, or the placement had ranked them last for a missed probe.

## Options

| option | verdict |
|---|---|
| Delete the replacement for contention | Not built. It takes four writers with equal links from 1.41 to 1.05, and the p99 of reads on a holder from 1.4 to 1.1 ([upload chain](upload-chain.md)). Penalties for slowness would still lose the tiers. |
| Lower the bound on replacements | It counts spares that never receive a chunk, and one replacement can already cost a tier. |
| Acknowledge early, and let moves heal | A shutdown can follow the write at once, and each healed copy crosses the network twice. |
| A requirement from the placement, checked by every exchange | Chosen. For each tier: the placement's copies on it or a better one, up to 4. It is empty without tiers, and follows the placement where the best tier is full. |
| Bound the distinct peers that receive a segment | Chosen: 2 extra for another upload, 3 for a download, 4 for a slow holder. These were not tuned. A failure may exceed them, and so may the chunks that start before a spare's first receipt. |

A slow holder without a permitted spare is *retained*: it comes last in the chain, and the writer waits for it. Its chain then has at most 24 MiB in progress, because the holders before it buffer the backlog and refuse uploads at 256 MiB.
It has failed once it completes no chunk for 20 s. A silent one is tried again after 2 s, with backoff, because overload causes silences too. A chunk that skips a holder of a required tier is sent to a spare of that tier.

**What failed.** The first version passed its tests, and still left 21% and 36% of the chunks below 4 in the second row below. It limited a spare's zone to half of the copies, which excludes every spare in a cluster of one zone.
The limit is now at least that of the placement itself.

## Measurements

`testbed/transfers SCENARIO --chunk-size 1MiB --link-mbit 50 --always-on-fraction 0.35`, before → after. One run each, on 8 cores of a machine with a load average of 150 to 290. The changes were not measured separately.

| scenario | chunks below 4 always-on copies | fewest | holders of a segment: mean, most | slowdown |
|---|---|---|---|---|
| `put-concurrent`, 4 writers of 128 MiB, 60 peers | 65% → 0 | 0 → 4 | 14.3, 20 → 8.5, 12 | 1.45 → **1.58** |
| 3 writers of 256 MiB at 10 times, 80 peers | 68% → 0 | 0 → 4 | 15.8, 20 → 8.3, 10 | 7.2 → **10.5** |
| 2 such writers, 100 peers | 41% → 0 | 1 → 4 | 9.0, 14 → 7.0, 8 | 5.7 → **7.3** |
| `put`, 24 peers | 0 → 0 | 4 → 4 | 6, 6 → 6, 6 | 1.02 → 1.02 |
| `put-slow`, 24 peers | 8% → 0 | 3 → 4 | 6.5, 7 → 7, 7 | 1.14 → **1.29** |
| `put-beside-readers`, 40 peers; its slowest read | 35% → 0 | 2 → 4 | 7.6, 10 → 6.8, 8 | 1.04 → 1.06; 1.19 → 1.05 |

Part of the cost is a bound. The two rows at 10 times put 1.7 and 0.9 chains on each always-on peer on average, against 0.9 and 0.5 if spread over all peers. A chain runs at the rate of its busiest holder, and 4 segments give 2.5 without any sharing.

On 4,000 peers, the first version took the ingest of 32 writers from 4.2 to **2.3** GiB/s stored. One file of 3.5 GB had a slowdown of 6.4, where the median had been 2.7: the slowest of a file's 14 chains sets its rate.

With exactly 4 always-on peers and one of them at 5% of its link, `put-slow` took 19.9 times as long in two of three runs, which is that link's rate. The third took 2.4, and left 88% of its chunks with 3 always-on copies.
That holder probably counted as silent; the run kept no log.

## Urgent moves

A chunk with at most one copy on a peer that stays on moves at up to 16 MiB/s from each peer, also on busy links, where storm control limits the pull. The scan now continues during the pause after a move, and offers only such chunks then.
In virtual time, a segment without an always-on copy has two within 100 s on busy links. The simulated campus was not run again: after a first use of `always-on`, about a third of the segments are urgent (computed).

## What is left

[concurrent-ingest.md](concurrent-ingest.md) continues this, with a choice of holders by their load and of blobs by their swarms.

- A placement ranks a peer that has missed a probe last, whatever its tier, and the requirement follows that placement.
- A swarm without always-on members needs holders outside the swarm, or a key that the writer can choose.
- A pull prefers an idle downlink to a better tier, so the fill after a failure can take a worse one.
- Most segments of concurrent writers still have 7 to 10 holders, and their merges take minutes.
