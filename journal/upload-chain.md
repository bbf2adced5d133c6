# The upload chain

## Problem

A writer must send each byte once, get 6 fsynced copies, run at its link rate, and not wait for a dead
or slow holder. Every holder of a chain then receives at 100% of its link, so there is no slack.

All figures are measured with `testbed/transfers` (16 peers, 200 Mbit/s, 512 MiB, tmpfs) on a 32-core
machine that other work kept at a load average of 70 to 140. Single runs; the noise is one-sided.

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
| 3. A backlog counts only if the holder's rate is also low; silent holders are avoided for 60 s | 1.02 | 1.04, 1.12 | 0 |

Rotation was my guess for better link use. It is worse: each link carries competing flows that start
and stop, and on a full link the queue is a random walk, which the lag rule took for a slow holder.

Latency is the wrong signal in general. Each bypass leaves a backlog of about a second at the next hop,
and a full link never works it off, so one correct verdict caused a cascade of wrong ones. Throughput
does not have this problem, once hops send the oldest chunk first and completions are evenly spaced.

Other bugs that the runs found:

- The lag timeout (0.6 s) was shorter than the heartbeat timeout (0.7 s), so the holder behind a dead
  one was blamed. It is now 1 s.
- A dead holder was tried again every 5 s, at 0.7 s each time: 1.30 and 1.40 with a power-off.
- A holder with a slow uplink has already stored the chunk, so it was never "pending" and never bypassed.
- An average of the head duration shrinks while the window is full, and the next burst then looks slow.
  It is now a decaying maximum.
- On a link of a few Mbit/s one chunk takes longer than the client's timeout. Heartbeats now say
  whether blocks arrive.

## Left out

A head that is only 2 to 3 times slower is found when the head changes, not before. A file of one chunk
has nothing to compare its head with, so it runs at the head's rate unless the head is silent.
