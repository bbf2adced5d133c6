# One read budget, and many holders at once

A reader with 10 times a holder's link had a p99 slowdown of 2.2 to 2.4, because its 64 MiB of read-ahead covered one segment, and 512 assigned blocks about 4 holders.
"Simulated" rows are from `report_fast_reads` and `report_slowdowns`: 72 reads of 1 to 1.5 GiB on cold disks, at 1 and 10 Gbit/s, with a consumer of 4 times the link's rate.
Their p99 is the slowest read, and varies by about 0.05 between similar builds. "Measured" rows ran on 5 cores of a machine that other work saturated, once each.

## Roofline

A chunk takes a holder 35 ms, and 1 GiB takes the link 26 of those. The first disk read, the discovery of the link's rate and the last chunk cost about a half each, which gives 1.05.
An unstriped file must also have 2 to 4 segments in progress until its end, and the consumer then takes what they have left in memory: another 0.04 at 4 times the link's rate.

## Designs

- **Not built: a longer contiguous read-ahead.** It fetches the segments in order, so the last runs alone at 6 of 10 links (1.08 computed, more with fewer holders). A weak segment at the end
  would need the whole file in memory.
- **Built: a prefix of each segment, by least laxity.** The deadline of a block is linear in its position, so only the first and the last missing block of a segment can bind, and
  the order needs no planning pass. The same rule orders a striped file round robin.
- **Not built: unordered delivery for `get`.** Several ordered streams do the same.

## Deep against striped

| simulated, p50 and p99 | before, unstriped | before, striped | unstriped | striped | MiB, unstriped and striped |
|---|---|---|---|---|---|
| A fifth leaves | 2.12, 2.68 | 1.50, 1.89 | 1.11, 1.17 | 1.04, 1.07 | 714, 292 |
| 43% leave, uneven disks | 2.78, 3.22 | 1.55, 2.36 | 1.11, 1.18 | 1.04, 1.07 | 805, 377 |
| 2 to 4 GiB | 2.13, 2.43 | 1.57, 1.96 | 1.05, 1.10 | 1.02, 1.03 | 840, 248 |
| Holders that stall or fall to 5% | 2.49, 3.52 | 1.81, 2.21 | 1.12, 1.43 | 1.04, 1.22 | 939, 532 |
| 25 times, 2 to 4 GiB | 5.47, 6.26 | 3.98, 5.28 | 1.18, 1.45 | 1.08, 1.24 | 2,167, 677 |
| 25 times, 4 jobs on a peer | 1.74, 1.99 | 1.74, 2.95 | 0.98, 1.08 | 0.97, 1.05 | 654, 264 |
| 6 readers of one file | 6.74, 7.71 | 3.59, 4.99 | 1.40, 2.05 | 1.25, 1.98 | 1,160, 1,028 |
| Zone uplinks of 40 links | 2.22, 2.99 | 1.58, 2.20 | 1.12, 1.19 | 1.04, 1.07 | 797, 278 |
| 120 holders, beside 12 slow readers | 2.59, 3.44 | 1.70, 2.09 | 1.16, 1.50 | 1.07, 1.35 | 1,069, 921 |
| Those slow readers | 1.01, 1.02 | 1.01, 1.03 | 1.01, 1.04 | 1.01, 1.04 | |
| A stop after 128 MiB: slowdown, link bytes per byte | 2.1, 1.1 | 1.9, 1.1 | 3.7, 3.2 | 2.2, 2.0 | |

The "before" runs had their faults within 2 reads instead of 10, and the weekend kept 3 copies instead of 4. Measured at a fifth of the rates, 5 reads of 1 GiB while a fifth left: unstriped 1.08 to 1.23
in 588 MiB, striped 0.96 to 1.09 in 352 MiB. An earlier build had 1.05 to 1.09 in one striped run and 0.98 to 2.39 in another, whose cause was not traced.

Striping wins everywhere, and existing files need the other. The last row is the price: later segments take part of the link from the first.

## Each change alone

| simulated, 43% leave; removed | unstriped | striped |
|---|---|---|
| Nothing | 1.12, 1.21 | 1.04, 1.08 |
| Blocks beyond the window | 2.30, 2.66 | 1.20, 1.34 |
| Loads that follow the link | 1.90, 2.04 | 1.40, 1.53 |
| The holders' time in a segment's deadline | 1.16, 1.39 | 1.04, 1.08 |
| Deadlines in the cost of a request | 1.21, 1.36 | 1.08, 1.20, in 993 MiB |
| The doubling while the rate grows | 1.12, 1.28 | 1.04, 1.08 |
| The limit on a holder's backlog (kept: 0.03 disk bytes per byte at equal links) | 1.12, 1.21 | 1.04, 1.07 |
| A limit on the requests at each holder (then deleted) | 1.11, 1.17 | 1.04, 1.08 |

Giving chunks to the idle holders of a late segment took scattered copies from 1.09, 1.69 to 1.07, 1.27. In a measured weekend, whose slowest reads had been served by one holder, the slowest went from 1.88 to 1.18;
the second run also had fewer chunks below 3 copies.

## What failed

- **A holder's rate as a plain average.** A full link slows every connection, so more holders seemed necessary, which slowed each further: 65 instead of 10, 1.2 GiB of memory and a p50 of 1.18. The estimate now follows
  the best recent average.
- **The lowest recent delay as the request window's signal.** Where the link's buffer is as short as the target, some block is always early, and the window grew to 600.
- **A window of 5 requests for each needed holder.** It gained nothing that the floor does not, and took the p99 of `cold-half` from 1.07 to 1.10, because shared holders look slow.
- **The peer's link capacity as the rate.** A link that had once been 10 times as fast gave 25 holders at equal links, and 1.31 disk bytes per byte (measured). The reader's own peak counts once it has one.
- **Silence only for requests.** A holder that died between its handshake and its first status stayed the cheapest and blocked its segment. An unanswered `Join` or `Load` now counts as silence.
- **Hedges by the measured rate in the last 200 blocks,** as before: 0.008 at the p99 for 0.05 disk bytes. Halving a slow holder's chunk gains about as much for none.

## Popular files

A subscription covered 80 MiB from one position, so readers shared one segment of a striped file. Simulated p50 for 6 fast readers of one file, each row added to the one above:

| change | p50 |
|---|---|
| None | 2.60 |
| Subscribe to the missing words of every segment | 1.60 |
| Spread the random choice over the holder's own blocks; no limit of requests at readers | 1.47 |
| A cost for a fast reader that follows its rate | 1.35 |
| The readers divide a holder's queue | 1.29 |

Asking holders only for blocks that no reader has gave 1.28 too, but 1.39 instead of 1.02 at the p99 of a staggered crowd. Preferring a holder that has the chunk in memory gained nothing.
The remaining loss is in the weakest segments, whose holders still send each block 2.7 times.

## Equal links

Simulated `cold-half` has a p50 of 1.021 and a p99 of 1.053, against 1.021 and 1.052. Measured on a `disks` of 30 hosts and files of 48 to 64 MiB, with the default cache, 0.2.0 had 1.055 and 1.13.
This scheduler had 1.083 and 1.23 while the cost for fast readers also applied to slow ones and a hedge could load only blocks that had arrived, and then 1.079 and 1.17. Its slowest reads lost a steady 6%. Repeating a request
on a full link only after a stall gave 1.062 and 1.16. The rest of the gap is idle time, 0.1 s more in the slowest tenth, and was not traced.

The overload test of the owners' share passed only for its seed: others gave 0.59 to 0.81. A peer that starts under load now pauses once to see the owner, and 6 seeds give 0.92 to 0.95.

## Cost

At 25 times, choosing requests first took about 10 µs for each block in the simulator. Ranking the sources once for each sixteenth of the window cut the simulation's time by a third. On loopback, `cat` had 2.86 GB/s at 0.60
core-seconds per GB, against 2.93 at 0.56 (measured, medians of 5).

The scheduler did not get smaller. Three modules of hedges became one, but the floor, the crowd's rules and the stall guard stayed, and it has about 125 constants instead of 102.

## Independent test

**The catch-up had no condition.** A job that resumed after a pause, or started beside a slow consumer, got every request for up to 256 MiB. A stream that needs no block now joins the furthest one.

| simulated | before | after |
|---|---|---|
| A read of 768 MiB beside a job that resumes near its end | 1.51 | 1.11 |
| The same beside a slow consumer and a job that starts near its end | 1.43 | 1.08 |
| `faculty`, striped: p99, and the most MiB of one stream | 1.041, 921 | 1.026, 527 |

Letting each stream keep every fourth turn gained nothing beside a job whose holders had stalled, and was not kept.

**Claims.** Simulated, 3 readers of a file had 1.04 to 1.19 while a fourth powered off, fell to 5% or 0.1% of its uplink, or stopped reading; without a fault, 1.04 to 1.09.
Measured once on saturated cores, 6 readers of 1.5 GiB at 10 times all got the right bytes while one's peer was paused for 8 s and another's was killed. Those two took 17.4 and 18.0 s, the others 15.3 to 15.9 s, and the link needs 13.2 s.

**The peer missed the target of 384 MiB.** Its resident memory was 1,076 MiB for one striped stream at 10 times, and 1,647 MiB among those 6 readers (measured). The tables above count only the read-ahead, and the rest are past blocks.
Keeping those only for known readers or with several jobs would free them for a lone stream. It took the simulated p99 of `rereads` from 1.17 to 1.22 and its p90 from 1.065 to 1.085, and left the p99 of `lone-jobs` at 1.13.
It now keeps them only while another reader subscribes to a blob of which it has blocks, and for 6 s more. A link to another reader is no such evidence, because holders also refer to caches whose read has long ended.
One striped stream of 2 GiB at 10 times 200 Mbit/s then took 226 MiB instead of 956, at the same rate (measured, 32 holders without disks). The simulated cost above was not measured again.

**A deep read-ahead from 3 holders.** On loopback the estimate of the link's holders can exceed 3 in a cluster of 3, and `cat` of an unstriped file then kept much of its second segment: 270 MB in one CI run, and up to 150 MiB in 90 measured runs.
The window already has all the loads that 3 holders take, so a stream now reads deep only from more. In 60 runs the peak was 102 MiB. Larger clusters on loopback can still read deep without a gain.
