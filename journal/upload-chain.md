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

The writer did not know zones then, so [a spare could reduce a segment's spread](bugs/spare-reduces-zone-spread.md).
Several peers on one interface see each other's uploads as contention, which costs at most
4 replacements for each segment. Two uploads to the same holder: see [below](#concurrent-uploads).

## The head at 1 Gbit/s

At 1 Gbit/s `put` had a slowdown of 1.25 to 1.34, which I blamed on machine load. A timeline of each chunk's arrivals
showed link rate between the changes of the head, and the losses at them: a stall of 160 ms at one, and at another a hop
that fell 0.6 s behind. A change every 16 chunks is one every 2.8 s at 200 Mbit/s, but one every 0.6 s at 1 Gbit/s. The
head now changes every 3 s. Idle machine, 512 MiB, alternating runs: 1.21 and 1.08 before, 1.018 and 1.019 after.

## The head at 200 Mbit/s

There the interval was nearly what it had been, and so was the loss: 1.09, 1.28 and 1.21. In each timeline the chain runs at link
rate with under 50 ms of lag until a change of the head. The lag behind the head then grows in steps of 0.1 to 1 s, to 2.7 s.

The new head is the old second holder, so for two chunks it receives from the writer and from the old head at once. Whatever
backlog that leaves at its next hop is still there at the next change, where that hop becomes the head and has two senders for
longer. The backlog therefore compounds. In one timeline the hop behind a new head also ran 13% below link rate until the next
change. My explanation, not confirmed by a packet trace: two flows fill the queue in front of the new head, equal rates never drain
it, and it delays that hop's acknowledgements.

A change now waits until the earlier chunks have reached their second holder. Idle machine, 512 MiB, 12 clusters at once:

| variant | slowdown |
|---|---|
| Before | 1.047, 1.044, 1.082 |
| The change waits | 1.024, 1.029, 1.031 |
| No change after the first chunk (not kept: a head that is twice as slow is never found) | 1.024, 1.019, 1.024 |

The loss before is smaller here than in the earlier runs; beside other work on 6 cores it was 1.07 and 1.14. A change of segment
does not wait, because its timelines showed no backlog. A head also keeps at least 6 chunks, or on a slow link every chunk would wait.

Idle, 64 MiB gave 1.025 three times, and `put-slow` 1.12, 1.09 and 1.09. On 6 cores of a shared machine, 2 GiB gave 1.02, 512 MiB 1.12,
1.05 and 1.02, and `put-power-off` 1.05, 1.06 and 1.02. The cost of the wait at 1 Gbit/s was not measured on an idle machine. At a load
of 130 to 180, alternating runs gave 1.13, 1.14 and 1.05 before and 1.18, 1.07 and 1.04 after; three others gave 1.11 to 1.60 after.

## Single blocks

A chain forwards a block only when it is complete, so a chunk of one block crosses 6 hops in sequence, and on cold
connections 6 handshakes too. A writer with an idle uplink now sends it to each holder itself, which takes the same link
time. One 16 KiB `put` through the library on loopback went from 4.7-4.9 ms to 3.4 ms (idle; relayed lookups also lay
between the two builds).

The first rule looked only at the transmit window. That empties as soon as a first holder has each chunk, so a busy
writer could pass for idle, and `put -r` of 3,000 files took 0.82 s instead of 0.51 (one run). The rule now also counts
the chunks in progress, which gives 0.66 to 0.74 s.

The rest of that regression was the peer's single malloc arena, which had been introduced to save memory: the control thread, the
index and both bulk workers waited for one lock. Idle machine, 8 peers on loopback, 3,000 files, the range of 8 runs on 2 clusters:

| variant | `put -r`, s |
|---|---|
| Tag `baseline` | 0.50 to 0.55 |
| One arena | 0.69 to 0.82 |
| Uploads also start while a commit is in flight | 0.65 to 0.80 |
| That, and `Begin` allocates up to 256 blobs instead of 64 | 0.59 to 0.74 |
| That with 64 blobs, and 8 arenas | 0.45 to 0.51 |
| All three | 0.39 to 0.52 |

On another guest, 1, 2, 3, 4 and 8 arenas gave 0.73, 0.57, 0.49, 0.48 and 0.55 s (medians of 3). Four cost about 0.6 MiB of anonymous
memory after uploads and reads (12.8 against 12.2 MiB), and a large `put` is unchanged (1.72 to 1.86 s for 1 GiB with either).
With a full share of chunks, two or more took the largest peer [above 20 MiB](daemon-footprint.md), so the product keeps one.

## Concurrent uploads

On 1,000 hosts, uploads that oversubscribed the total ingress 1.2 times had a slowdown of 2.7. That is what chains on
random holders give: a chain runs at the share of its most loaded link. With max-min fair rates and 6 uniformly random
holders for each chain (computed, 6,000 hosts), the mean rate is lower than the link's by these factors:

| chains for each host | 0.1 | 0.6 | 1.2 |
|---|---|---|---|
| slowdown | 1.30 | 2.32 | 3.10 |

At low load, placement avoids the collisions through `link_busy`. Once every link is busy it has no choice.

Writers that start together also change segments together, before `link_busy` knows. A chunk now names its writer, and a holder
whose link is full asks every writer but the first to leave. If the first has under a fifth of the link, all peers are probably
loaded and nobody moves. A holder also reports contention if its uplink carries other traffic, as on the host of another writer.

| `testbed/transfers put-concurrent --peer-count 100`: 4 writers, idle machine | mean slowdown | largest |
|---|---|---|
| Before | 1.41 | 1.50 |
| Later writers leave, without the rule for the uplink | 1.25 | 1.47 |
| Both rules | 1.03, 1.03, 1.05, 1.05 | 1.04, 1.04, 1.10, 1.05 |

With six such clusters at once, which saturated the processors, both rules gave 1.16 and 1.68 (3 copies at least) against 1.38 and
1.40 before (5 copies): holders that wait for a core look slow.

**What failed.** The new reports first shared the bound of 4 replacements with those that protect a read. On an overloaded machine
the p99 of `writers.toml` was then 1.37 and 1.46, against 1.12. Each kind now has its own bound. Idle, seeds 1 to 3, four clusters at once:

| `writers.toml` | p99 | slowest read |
|---|---|---|
| Before | 1.12, 1.08, 1.17 | 1.12, 1.09, 1.17 |
| Neither new rule | 1.07, 1.18, 1.08 | 1.07, 1.37, 1.08 |
| Without the rule for the uplink | 1.07, 1.09, 1.09 | 1.08, 1.09, 1.31 |
| Both rules (kept) | 1.10, 1.10, 1.15 | 1.19, 1.12, 1.38 |

## Rate-limited disks

With disks of 30 IOPS and 30 MiB/s, 4 writers among 60 peers had a largest slowdown of 1.08 to 1.58, and sometimes 3 copies. The slowdown
is now relative to the slower of link and disk. All runs are from a load average of 100 to 300. Timelines of each chunk showed three causes.

**Requests.** I suspected the two fsyncs of each chunk, because the device counts 8.6 writes for it. But the limit is charged only for the
data, since the journal is written by a kernel thread. Shared fsyncs would gain nothing here, and were not built; a real disk does pay for them.

| one 4 MiB chunk on ext4, 30 IOPS | charged writes | device writes | ms |
|---|---|---|---|
| `writev`, `fdatasync`, rename, fsync of the directory | 5 | 8.5 to 9.0 | 159 to 166 |
| Without the fsync of the directory | 5 | 6.5 to 6.8 | 169 to 195 |
| `O_DIRECT` from huge pages | 5 | 8.7 to 9.0 | 160 to 166 |
| `fallocate` first (kept) | 4 | 8.0 | 131 to 164 |

The file has one extent either way; I did not find out why the kernel splits the write. On tmpfs a chunk now takes 3.2 ms of CPU time instead of 2.9.

**Equal disks were taken for slow.** A saturated holder writes many chunks at once and finishes them in any order, so one chunk's copies are
often over 1 s apart. The writer then bypassed that holder in all chunks in flight. The holders behind it received and wrote those chunks
again, lagged, and were bypassed in turn. The threshold now grows with the time that the other disks took, and a slow disk is never bypassed.
Comparing rates, as for links, cannot work: once the window is full, every disk runs at the rate of the slowest.

**Four replacements were too few.** With 24 of 60 peers in a chain, a spare is often in use too, and two writers sometimes both leave a holder.
In the slow run that I traced, two writers reached the bound and then shared holders for a whole segment. A writer now tries every spare once.

| slowdown of the slowest writer | before | `fallocate` | and the disk rule | and every spare |
|---|---|---|---|---|
| 1 writer, 200 MiB, 200 Mbit/s, disks of 20 | 1.49 | 1.12 | 1.11 | |
| 4 writers, 200 MiB, 200 Mbit/s, disks of 10 | 2.21 (4 copies) | 1.17 | 1.21 | 1.14 |
| 4 writers, 512 MiB, 200 Mbit/s, disks of 30 | 1.08, 1.22, 1.45 (6, 5, 3 copies) | | 1.18, 1.42 (5, 6 copies) | 1.08, 1.11, 1.13 |
| 4 writers, 512 MiB, 1 Gbit/s, disks of 30 | | 0.98, 1.29 | | 0.99, 1.00 |

The other runs kept 6 copies. A figure can be below 1, because a new segment starts on idle disks while the previous one is still being
written. These runs show no gain from the disk rule alone; it rests on the timelines. Two runs at 1 Gbit/s are not in the table: 3.58 before and 3.03
with the disk rule. They ran side by side while the machine was running out of memory, and peers were silent for seconds.

## A fixed hop timeout collapses without spare CPU time

Live holders missed the 0.7 s timeout. Each was replaced but still stored and forwarded the chunk, which added to the load and left up to
19 copies. The timeout now grows to twice the longest silence that any holder ended in the last 30 s, at most 3 s. It is shared by all hops of a
process, because a lack of CPU time delays them all.

Measured with `heronfs dev --peers 30` on tmpfs and 40 concurrent `put`s of 24 MiB, all pinned to one core, in alternating runs:

| | failed writes of 40 | time, s |
|---|---|---|
| Fixed timeout | 37, 40, 38 | 93, 92, 99 |
| Adaptive timeout | 0, 0, 0 | 28, 29, 41 |

The cost, not measured: while the timeout exceeds the writer's lag timeout of 1 s, a dead holder is bypassed later, and the holder behind it
[is avoided until then](bugs/hop-timeout-avoids-healthy-holder.md).

## Left out

A head that is only 2 to 3 times slower is found when the head changes, not before. A file of one chunk
has nothing to compare its head with, so it runs at the head's rate unless the head is silent.
