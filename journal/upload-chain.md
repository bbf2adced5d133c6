# The upload chain

## Problem

A writer must send each byte once, get 6 fsynced copies, run at its link rate, and not wait for a dead
or slow holder. Every holder of a chain then receives at 100% of its link, so there is no slack.

All figures are measured with `testbed/transfers` (16 peers, 200 Mbit/s, 512 MiB, tmpfs) on a 32-core
machine that other work kept at a load average of 50 to 140. Each figure is one run; the noise is one-sided.

## Decisions that held

- **No backpressure at a holder.** With TCP backpressure, one slow holder stalls every hop before it,
  and each sender blames its own receiver. Holders instead buffer whole chunks, and the writer's window
  bounds the memory. A heartbeat timeout on one hop is then evidence about that hop alone.
- **One connection for each pair, with multiplexed chunks.** 10,000 small files need no handshakes.
  A sequential protocol would let one stalled upstream writer block all others on a shared hop.
- **A stall does not close the connection.** Streams are bypassed after 0.7 s, and the connection
  closes after 4 s. A handshake on a slow path can therefore still finish and serve the retry.

## What failed

| version | healthy | one holder at 5% | holders wrongly replaced |
|---|---|---|---|
| 1. Head rotates for each chunk; a hop is slow if it lags by one head duration; the writer cancels and resends | 1.10, some chunks at 3 copies | 1.22 and 1.77 (4.9 copies on average) | 7 in one run |
| 1 with the lag rule disabled | 1.035; a chunk takes 1.1 to 2.2 s through the chain | | |
| The same with a fixed head | 1.022; 0.75 to 0.85 s | | |
| 2. Head changes every 16 chunks; oldest chunk first; bypass in place; slow means no chunk completed, or a lag of 4 head durations | 1.02 | 1.12, 1.22, 1.36 | 0 to 3 |
| 3. A backlog counts only if the holder's rate is also low; silent holders are avoided for 60 s | 1.02 to 1.14 | 1.04, 1.04, 1.12, 1.36, 1.50 | 0 to 3 |
| 4. The head duration is scaled to a full window; no verdict just after a bypass | | 1.07, 1.10, 1.30 | 0 |
| 5. A holder on the writer's host comes last | 1.03, 1.03, 1.04 | 1.04, 1.10, 1.10 | 0 |

With one holder powered off, version 4 gave 1.03 to 1.41 (7 runs) and version 5 gives 1.06 to 1.09 (3 runs).

Rotation was my guess for better link use. It is worse: each link carries competing flows that start
and stop, and on a full link the queue is a random walk, which the lag rule took for a slow holder.

Latency is the wrong signal in general. Each bypass leaves a backlog of about a second at the next hop,
and a full link never works it off, so one correct verdict caused a cascade of wrong ones. Throughput
does not have this problem, once hops send the oldest chunk first and completions are evenly spaced.

I blamed the runs at 1.3 to 1.4 on machine load at first. A timeline of each chunk's arrivals
showed the writer at exactly half its rate for part of one segment: the peer on the writer's own host
was in the middle of the chain, and forwarded over the same uplink. It happens in 6 of 16 segments on
this cluster and almost never among 4,000 peers, but it is the usual case in a small one.

Other bugs that the runs found:

- The lag timeout (0.6 s) was shorter than the heartbeat timeout (0.7 s), so the holder behind a dead
  one was blamed. It is now 1 s.
- A dead holder was tried again every 5 s, at 0.7 s each time: 1.30 and 1.40 with a power-off.
- A holder with a slow uplink has already stored the chunk, so it was never "pending" and never bypassed.
- An average of the head duration shrinks while the window is full, and the next burst then looks slow.
  It is now a decaying maximum, scaled to a full transmit window. Without the scaling, a stalled window
  overstated the writer's rate 2.5 times, and healthy holders fell below 60% of it.
- On a link of a few Mbit/s one chunk takes longer than the client's timeout. Heartbeats now say
  whether blocks arrive.

## Reads on a holder's host

The worst reads of `testbed/workloads/writers.toml` shared their link with an upload: their hosts
received 1.4 to 1.6 times the file's bytes. `link_busy` cannot prevent that. It is sampled every 500 ms,
a segment is placed only once, and a holder's own uploads count as foreground traffic and set it too.

A holder now reports contention, and the writer puts a spare in its position. I rejected two simpler
options without measuring them. Avoiding the holder only for new chunks leaves 12 MiB or more in flight,
which is 28% of a 43 MiB read. A plain bypass leaves those chunks with 5 copies.

| measured, load average 90 to 160 | before | after |
|---|---|---|
| `writers.toml`: p99 read slowdown | 1.33, 1.21, 1.47, 1.44 | 1.10, 1.07, 1.17, 1.10 |
| `writers.toml`: worst read | 1.37, 1.22, 1.47, 1.44 | 1.10, 1.09, 1.17, 1.10 |
| `writers.toml`: total put time over link time | 2.33, 2.09, 2.28, 2.51 | 1.85, 1.88, 1.83, 1.79 |
| `writers.toml`: preload, in seconds | 18, 20, 22, 25 | 27, 25, 17, 28 |
| `testbed/transfers put` (6 copies in every run) | 1.10, 1.15, 1.08 | 1.07, 1.07, 1.15, 1.08, 1.15 |
| `testbed/transfers put-slow` | 1.10 | 1.18, 1.15 |
| `testbed/transfers put-power-off` | not run | 1.13 |

No read or write failed. The first three workload runs of "after" lack one later fix: a holder that was
chosen again because its replacement had failed could be replaced by that same peer, which cost a copy.

`put` is above its earlier 1.04 with both binaries, so these runs cannot show a cost of a few percent.
The preload and `put-slow` may be slower; there are too few runs to tell.

The writer does not know zones, so a replacement can reduce a segment's spread, as any spare can.
Several peers on one interface see each other's uploads as contention, which costs at most
4 replacements for each segment. Two uploads to the same holder are not contention.

## The head at 1 Gbit/s

At 1 Gbit/s `put` had a slowdown of 1.25 to 1.34, which I blamed on machine load. A timeline of each chunk's arrivals
showed link rate between the changes of the head, and the losses at them: a stall of 160 ms at one, and at another a hop
that fell 0.6 s behind. A change every 16 chunks is one every 2.8 s at 200 Mbit/s, but one every 0.6 s at 1 Gbit/s. The
head now changes every 3 s. Idle machine, 512 MiB, alternating runs: 1.21 and 1.08 before, 1.018 and 1.019 after.

**Unresolved: 200 Mbit/s.** There the interval is nearly what it was, and so is the loss. The final code gave 1.09, 1.28 and
1.21 beside four other clusters on an idle machine. On a loaded one it gave 1.25 and 1.19, against 1.10 and 1.34 for the code
before these changes. In both of its timelines the chain runs at link rate with under 50 ms of lag until a change of the
head, and the lag behind the head then grows in steps of 0.3 to 1 s, to over 2 s. Why one change costs that much was not
found. The next trials would be to change the head only while it is slower than the first one was, and to let the old
head's chunks finish before the new head's start.

## Single blocks

A chain forwards a block only when it is complete, so a chunk of one block crosses 6 hops in sequence, and on cold
connections 6 handshakes too. A writer with an idle uplink now sends it to each holder itself, which takes the same link
time. One 16 KiB `put` through the library on loopback went from 4.7-4.9 ms to 3.4 ms (idle; relayed lookups also lay
between the two builds).

The first rule looked only at the transmit window. That empties as soon as a first holder has each chunk, so a busy
writer could pass for idle, and `put -r` of 3,000 files took 0.82 s instead of 0.51 (one run). The rule now also counts
the chunks in progress, which gives 0.66 to 0.74 s. The rest of that regression has no known cause; the index format and the
peer's allocator changed in the same period.

## Concurrent uploads

On 1,000 hosts, uploads that oversubscribed the total ingress 1.2 times had a slowdown of 2.7. That is what chains on
random holders give: a chain runs at the share of its most loaded link. With max-min fair rates and 6 uniformly random
holders for each chain (computed, 6,000 hosts), the mean rate is lower than the link's by these factors:

| chains for each host | 0.1 | 0.6 | 1.2 |
|---|---|---|---|
| slowdown | 1.30 | 2.32 | 3.10 |

At low load, placement avoids the collisions through `link_busy`. Once every link is busy it has no choice. Treating a
second upload as contention would move each segment up to 4 times among equally loaded peers, and was not built.

## Left out

A head that is only 2 to 3 times slower is found when the head changes, not before. A file of one chunk
has nothing to compare its head with, so it runs at the head's rate unless the head is silent.
