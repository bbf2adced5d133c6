# The read scheduler and the reader swarm

The figure is p99 slowdown on the testbed: 100 peers, 200 Mbit/s links with 20 ms queues. "Measured" rows ran on an
otherwise idle 32-core guest unless noted. "Modelled" rows run the real scheduler on modelled links, which in these
steps were FIFO and lossless. [crowds.md](crowds.md) continues with the model in `scheduler/tests/model/`. [read-budget.md](read-budget.md) has the present design.

## Roofline

A 64 MiB file needs 2.8 s, so 1.15 leaves 420 ms and 1.08 leaves 225 ms. Fixed costs are about 30 ms from process start
to the first block, and 1.3% of protocol bytes (proofs, TLS records, bitmaps). The floor is therefore about 1.02 for the
smallest file. A failure detector (3 s) or even one TCP retransmission timeout (200 ms) in the critical path uses the
budget, so the scheduler cannot wait for either.

## Designs considered and not built

- **A window for each source**, as in libtorrent. With 16 sources, one block each is already 43 ms of queue on a 24 ms
  link buffer, and every source stays in use even when it is the scarce one. One window with a choice of source has
  neither problem.
- **Chains**, each reader pulling in order from the one before. They use every uplink fully, but one slow reader slows
  all behind it, and the head of the chain exits when it is done.
- **Rarest first over the whole file.** It delays the first byte by seconds and needs the file in memory.

## Step 1: the first version

One window steered by one-way delay, cost = latency × queue length, three-step hedging, 12 to 20 reader partners, and a
bitmap to each every 25 ms. Measured `flash` p99: 1.146, 1.062, 1.049, at 20.0 to 21.9 core-seconds per GB.

**A wrong turn.** On a machine shared with compilers the same binary gave 2.18, 2.06 and (after step 2) 1.66, and time
went into reading those traces as scheduler faults. They were CPU starvation: the testbed costs 14 to 22 core-seconds per
GB for every system, nearly all of it in wake-ups, `tbf` and veth, and the harness's consumer threads stalled. BLAKE3 was
1.6% of the profile. Nothing about scheduling can be learned on a loaded machine.

## Step 2: fewer wake-ups

The profile was flat and dominated by cache misses, so the cost follows the number of wake-ups. Bitmaps (800 messages a
second each way, for 365 blocks) now travel with blocks, or every 64 ms on one timer. There are 7 to 14 partners, the
consumer gets 1 MiB batches, blocks live in huge pages, and a holder on the same host is preferred. These were measured
together, not one by one: `flash` p99 1.031 at 16.9 core-seconds per GB, and `steady` 1.027 (one run each).

| single change on top of step 2, `flash`, one run each | p50 | p99 |
|---|---|---|
| none | 1.024 | 1.031 |
| no limit on concurrent sends (4 otherwise) | 1.029 | 1.033 |
| one worker thread | 1.025 | 1.087 |
| window of at least 16 blocks | 1.028 | 1.095 |

The send limit gains 0.005 at most here, which is within the noise: the kernel accepts about a block for each socket, so
the limit rarely binds. It was kept to bound the burst of a holder with hundreds of cold connections. The two p99 values
near 1.09 are each a single read that lost about 0.7 s; its cause was not found.

## Step 3: the tail during a shutdown

`dusk.toml` (48 to 80 MiB files, 20 peers off in 22 s) makes stalls weigh more than `night.toml`. Measured p99 for seeds
1 to 3: step 1 gave 1.101, 1.078, 1.311, and step 2 gave 1.083, 1.141, 1.128. A repeat of seed 3 gave 1.057, because peer
IDs, and so the placement, differ between runs.

The guess had been that the tail comes from dead holders. The traces said otherwise: the slow reads had no stall. They
ran at 120 to 280 blocks a second instead of 365 in the last third of the file, where no reader was ahead of them and two
to four holders were left. Readers with other sources kept using those holders.

| tried, measured on `dusk` seed 3 | p99 |
|---|---|
| A holder costs 8 times as much, not 2, for a block that a reader has | 1.130 |
| The same, a window of at least 12 blocks and a smaller random spread | 1.291 |

Neither helped, and placement noise was larger than any effect, so the model was written. It reproduced the tail (1.16).
The cause is that TCP shares an uplink equally among flows. A reader with one request at a saturated holder sees a normal
latency, so latency carries no price. The holder now reports the queue of the other readers with each block:

| weight of the reported queue (modelled, 1,920 reads, 3 to 6 live holders) | p90 | p99 | p99.9 |
|---|---|---|---|
| 0 | 1.029 | 1.158 | 1.341 |
| 8 | 1.017 | 1.041 | 1.102 |
| 8, and a window of at least 12 blocks | 1.017 | 1.039 | 1.117 |
| 30 | 1.013 | 1.036 | 1.076 |

The weight is 24. `docs/performance.md` has the measured result.

## Step 4: 300 readers at once

The model showed what 40 readers hide. For a 64 MiB file the worst of 300 readers had 1.84, against 1.08 for 40. Each
holder had a second of requests queued, chosen when the blocks were new and duplicates by their turn. New blocks then
enter the swarm at (random spread) / (holder latency).

| modelled, 300 readers, 64 MiB, each change alone | median | worst |
|---|---|---|
| before | 1.68 | 1.84 |
| 12 to 24 partners | 1.65 | 1.83 |
| spread of 100 blocks, not 384 (confirms the cause) | 3.29 | 3.37 |
| the queue price of step 3 | 1.86 | 1.90 |
| **12 slots at each holder; the others retry** | **1.09** | **1.26** |
| 24 slots | 1.11 | 1.34 |
| 12 slots and 10 to 20 partners | 1.09 | 1.21 |

The product has 12 slots and 8 to 18 partners. The guess that the rest was a fixed cost at the start was wrong: with
256 MiB the median was still 1.107.

Raising the cost of another zone from 2 to 8 cut the copies that enter each of 4 zones from 2.4 to 0.7 (some zones have
a holder), with no change in slowdown.

## Step 5: 1 Gbit/s

Every constant had been chosen in milliseconds at 200 Mbit/s. At five times the rate the same delays hold five times as
many blocks, and a block's path through the swarm no longer fits in the 64 MiB of read-ahead.

| modelled, 1 Gbit/s, 300 readers, 256 MiB, each change alone | median | worst |
|---|---|---|
| before | 1.48 | 1.90 |
| queue target of 2.5 ms, not 10 | 1.27 | 1.34 |
| bitmaps every 13 ms, not 64 | 1.34 | 1.78 |
| spread of 900 blocks, not 384 | 1.35 | 1.79 |
| slot timeout of 25 ms and retry after 80 ms | 1.20 | 1.59 |
| **built: target and retry follow the rate, slots expire by request count** | **1.20** | **1.27** |
| that, and a spread of 768 | 1.12 | 1.21 |
| that, a spread of 768, and bitmaps every 24 ms | 1.07 | 1.14 |

The target stops at 4 ms because the model has no scheduling delays and a real host does. More frequent bitmaps were not
built: they cost CPU time on every link, and gain only in the largest crowds on fast ones.

The wider spread was built and taken out again. More blocks then arrive out of order and must pass through the output pipe
after the last one, which the model, with its infinitely fast consumer, cannot show. Real runs on a loaded machine did not
settle it: 20 readers of 64 MiB had a median of 1.088 with it, and 1.045, 1.073 and 1.082 without.

## Step 6: the window on links with deep queues

On 1,000 hosts, crowds ran at 1.3 to 1.35, and a window of 100 to 200 ms gave 1.16 (`many-hosts.md`). The one-way delay
that steers the window includes the source's uplink queue. On the testbed, TCP small queues keep that short; behind a
tunnel they do not, so a reader shrinks its window because of a queue that is not its own.

Removing the model's limit of two packets for each connection reproduces part of it:

| modelled, 150 readers in 7 zones, 256 MiB | median | worst |
|---|---|---|
| short uplink queues | 1.029 | 1.050 |
| unlimited uplink queues | 1.119 | 1.373 |
| those, and a floor of 60 ms instead of 20 | 1.062 | 1.166 |
| those, and a floor that adds the time from a request to its block's departure | 1.102 | 1.285 |
| those, and another zone at twice the cost instead of 8 times (on the real hosts, zones made no difference) | 1.050 | 1.161 |

A fixed floor of 60 ms was not adopted, because it seems to cost on short queues: `dusk` had a p50 of 1.092 and a p99 of
1.33 with it, against 1.041 and 1.22 without (one run each, on a loaded machine). [crowds.md](crowds.md) has the cause and the fix.

## Left alone

- A cache on disk. Segments have different holders, so 144 MiB of history is enough to share a file of any size. It
  would help only a repeated read by a new process.
