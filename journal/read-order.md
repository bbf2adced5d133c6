# A fast read in order

**Problem.** At the [real rates](real-rates.md) an undisturbed read of 1 GiB had a slowdown of 1.2 to 1.25 even without the host's peer. The target of 1.08 leaves it 70 ms.

**Method.** 60 peers of `real_rates` stayed up with two striped files of 1,024 and 1,088 MiB, and one host with 10 Gbit/s read them with several builds in turn, each time from cold disks. The link's counter was sampled every 2 ms,
and a temporary log had every load, request and block. These "reduced" figures are medians of 6 to 10 reads on 13 cores of a busy machine, where a median varies by about 0.02 and single reads by much more.
The *lag* is the most bytes that had arrived and were not consumed. "Simulated" figures are from `report_fast_reads`.

## Where the time went

| ms that the link or the consumer lost in one read; reduced, `cache-size = 0` | before | after |
|---|---|---|
| The first 10% of the bytes | 25 | 26 |
| From 10% to 90% of the bytes | 89 | 15 |
| The last 10%, and the consumer's lag | 45 | 19 |
| Exit | 7 | 5 |

The guess had been the start: lookups, TCP's slow start and the growth of the window. Of its 25 ms the process takes 7 and the open 5. The lookups, the handshakes with all holders and the first disk read take 8, and the window's growth the rest.
The testbed's disks allow a burst, so a real one adds its seek. Hardly any block came twice, and the reader's queue dropped nothing.

**The link was full of the wrong blocks.** The consumer waited for one chunk for 100 to 300 ms at a time, while 400 MiB of later ones arrived. A consumer of twice the link's rate then needs 170 ms to catch up, and the mount and curl never do.
The lag also costs a page fault for every new 2 MiB, which is probably why some reads with a long one had half the rate on this guest. It had five causes.

| cause | change |
|---|---|
| A block was due 1.5 times the window and the loads after its position: 600 MiB. A full link makes holders seem 1.3 to 1.8 times slower than they are, so the segments' deadlines were all earlier than that, and their noise decided the order. | A block is due within the window. The consumer's measured time counts up to 0.9 of the link's, instead of 0.4. |
| By those deadlines every load was late, and 30% to 40% were repeated at another holder. | On a fast link, a block is late only without the segment's reserve of a half. |
| With 4 ms in the reader's queue, each connection was limited by its congestion window. More requests at the urgent holder only waited there. | The target is 1.5 ms at 10 Gbit/s. |
| A holder of two segments had two equal costs once both were urgent, and kept sending the later one. | A holder sends its earliest fetch. |
| One slow block raised a holder's cost tenfold. It then got no request, and so no new sample. | On a fast link the queueing delay no longer counts as the holder's backlog, and the cost grows with the third power of the spare time instead of the second. |

A sixth was the random order of requests beside a linked cache.

## Each change

| reduced; each row adds to the one above | p50 | lag, MiB | disk bytes per byte |
|---|---|---|---|
| None | 1.19 | 396 | 1.29 |
| Due within the window, and the consumer's time | 1.10 | 213 | 1.17 |
| No reserve for a segment, in its deadlines too | 1.11 | 210 | 1.05 |
| A target of 1.5 ms | 1.07 | 90 | 1.03 |

In a later and busier run, a fourth power instead of the second took the lag from 157 to 98 MiB. Leaving out the queueing delay took it from 157 to 90, 103 to 96, 106 to 85 and, through the host's peer, 204 to 134 MiB in four runs.
The holder's order was not measured alone.

| simulated, p50 and p99 | before | as built |
|---|---|---|
| A consumer of 1.2 times the link's rate | 1.116, 1.235 in 301 MiB | 1.061, 1.146 in 175 MiB |
| Twice the link's rate | 1.047, 1.215 in 300 MiB | 1.046, 1.154 in 188 MiB |
| The same, unstriped | 1.189, 1.552 | 1.162, 1.517 |
| Unstriped, 2 to 4 GiB, 4 times the link's rate | 1.063, 1.109 in 918 MiB | 1.068, 1.117 in 690 MiB |
| Deep queues and hosts that stall for 16 ms | 1.055, 1.100 | 1.061, 1.115 |

These rows still count the queueing delay; without it the first has 1.059 and 1.123, and the last 1.060 and 1.100. The holder's order, with the shorter queue, took the p50 of scattered copies from 1.070 to 1.047. The simulator had not shown the problem, because its consumer had 4 times the link's rate.

| reduced, 8 reads each, in turn; 22891aa2 against 1f4db7f3, which also has the new [hand-over](hand-over.md) | p50 | slowest | lag, MiB | disk bytes per byte |
|---|---|---|---|---|
| `cache-size = 0`, beside an idle cache | 1.52, 1.08 | 2.24, 1.22 | 439, 88 | 1.25, 1.04 |
| Through a peer that has just started | 1.15, 1.09 | 1.72, 1.25 | 294, 120 | 1.17, 1.04 |

With 4 or 5 holders in each segment the p50 was 1.07. With 3 or 4, and only 12 holders for the whole file, it was 1.19, against 1.30 before.

**The full `real_rates`,** with default settings on an idle 32-vCPU AMD EPYC guest, seed 1. The readers' peers took the variants in turn, so all met the same shutdown. The hosts' caches supplied 8% of the bytes, and reads without such bytes had about 1.1.

| variant | reads | p50 | p90 | slowest |
|---|---|---|---|---|
| The changes above, still with the queueing delay in the cost | 37 | 1.075 | 1.17 | 1.24 |
| Those, with the target of 4 ms | 38 | 1.15 | 1.30 | 1.55 |

## What failed

- **Strict order.** Each holder got the requests for its full rate before the next got any. The lag fell to 66 MiB, but the p50 rose to 1.15, and to 1.42 in the simulation with deep queues. A saturated holder's own uplink delays its blocks by 1.8 ms.
  The window takes that for the reader's queue, and stays too small to use enough holders. A fourth power has some of that effect (1.068 against 1.053), which is why it is the third.
- **The plain cost for the 16 MiB after the awaited block.** The first MiB came after 37 ms instead of 71, and the lag fell from 100 to 84 MiB. But the simulation with deep queues went from 1.06 to 1.13, as with strict order.
- **No deadline for a segment that the consumer has reached.** It repeated no load, but took scattered copies from 1.064 to 1.092: a weak segment must be ahead before its chunks with one holder come.
- **A clock that follows the consumer's block** instead of the earliest deadline gained nothing.
- **The last 48 MiB in quarters or halves.** It gained 0.004 in the simulator and nothing measurable, for more seeks.
- **A target of 0.8 ms, two or four loads for each holder, a lower rate for the floor, a faster growth of the first window:** no gain.

## What stands in the way

- **25 ms at the start and 5 at the exit,** which are 0.033 of 1 GiB.
- **A chunk takes one holder 35 ms at least,** so 10 to 20 are in progress and the lag is 40 to 50 MiB, and 100 at its peaks. A consumer near the link's rate pays for the peak: about 60 ms in the full run. Shorter loads would cost seeks.
- **The testbed reorders packets.** Several CPUs dequeue its shaper, and 1% to 3% of the link carries retransmissions that DSACK reports as unnecessary.
- **The holders' CPU time** is 3 core-seconds per GB here. The profile is flat, and the kernel's emulation of the links has its largest entries. Longer requests save up to 9%, but took the simulation with deep queues from 1.061 to 1.082.

## Independent test

A model that tested the reads compared `cat` before and after these changes on 8 peers behind `htb`, twice each: a link of 1.5 Mbit/s, one of 20 Mbit/s with a short queue,
five holders at 500 kbit/s, uplinks of 20 Mbit/s, two paused holders, and four readers beside a paused holder. Every read was right, and the times and the bytes on the wire
differed by under 10%. No link had an added delay.
