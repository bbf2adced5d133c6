# Reads from cold spinning disks

At commit 8004884 the testbed's `disks` had a p99 of 9.0 at 230 MB/s. All six holders read scattered blocks of every chunk,
on their two async workers. "Measured" rows ran on an idle 32-core guest, once each, unless noted. "Model" rows are simulated with
the product's scheduler, session, holder and disk queue.

## Roofline: how to read one chunk

Measured on one loop device at 30 IOPS and 30 MiB/s, 12 files of 4 MiB with a trailer, one `pread` each.

| method | requests | ms |
|---|---|---|
| Buffered | 7.0 | 225 |
| Buffered, after `FADV_SEQUENTIAL`; `RANDOM`; `WILLNEED` | 8.9; 8.9; 8.2 | 292; 292; 268 |
| `O_DIRECT` into small pages | 9.0 | 292 |
| **`O_DIRECT` into huge pages** | **4.0** | **134** |

The guess had been that advice would help. Each kind made it worse. A request has at most 128 segments, so physical contiguity
decides. With 30 readers on 48 disks, that is a utilization of 47% instead of 80%. In the model that alone moves the p99 from 1.16 to 1.12.

## Design

- **Not built: one request for a whole chunk, streamed by its holder.** It would replace a window and a swarm that already work, and
  put disk time into every delay that they measure.
- **Not built: the page cache as the buffer.** It needs no memory limit, but takes 7 requests, and a loaded chunk can be evicted
  before it is sent.
- **Built: a reservation step before the block protocol.** `Load` brings a chunk into one holder's memory, and blocks are
  requested only from memory. The first real run had 1.12 through the shutdown at 693 MB/s, and `disks_flash` had 1.04.
- **Not built: a deadline queue for the uplink.** The goal was met without it. The uplink is still shared by TCP, and repair by
  its rate limit.

## Hedges read too much

The first runs read 1.14 to 1.33 bytes for each delivered byte, and most at the *lowest* load. The model had 1.06. A log of each hedge
showed why: a disk that has been idle has no estimate, or that of the limiter's burst (2 to 5 ms), so a second read looked free. Charging
a hedge its disk time twice, which had worked in the model (1.13 to 1.06), did nothing on the testbed. Charging at least the link's time, once a blob
has needed any disk, took 16 peers on a loaded machine from 1.24 to 1.11.

## How many chunks at a time

| assigned blocks | model `cold-half` p99 | 20 of 40 real hosts, p50 and slowest | 40 of 40 |
|---|---|---|---|
| 200 to 256 | 1.09 | 1.16, 1.43 | 1.29, 1.52 |
| 448 to 512 | 1.12 | **1.07, 1.20** | **1.18, 1.40** |

The model favored few. On those hosts one TCP flow carries 0.3 to 1.0 of a link, so four chunks were too few connections.

## The owner

`ioprio` has no effect under mq-deadline or a cgroup limit, and `/proc/self/io` counts the journal's writes for the peer as foreign.
Comparing the device's rate between jobs with its rate during jobs needs neither. Owners kept 83% or more in `disks_owners`.

Under overload, owners in the model kept only 47%. The first guess was that the estimate aged too slowly. Fixing that alone gave 48%. The
cause was an owner who seeks: its rate at saturation is two thirds of the peer's. Taking the device's busy time as a second bound gave over 80%.

## Warm files

Copying a cached chunk into a buffer halved `cat` on loopback (3.6 to 1.7 GB/s). The holders spent their time zeroing fresh huge pages.

| change alone, 1 GiB on loopback | seconds |
|---|---|
| 8004884 | 0.29 |
| Copy into a buffer, 256 blocks assigned | 0.62 |
| 512 assigned; 1,024 and several reads at each holder | 0.54; 0.49 |
| No preference for early chunks; no pacing of batches; a window of 256 | 0.58; 0.61; 0.61 |

Assigning 1 MiB stripes of a warm file to all holders was slower still (loaded machine), because each stripe repeats `mincore` and the
trailer. Cached chunks are now read block by block when they are sent.

## What each rule of the scheduler still gains

Model, p99, each rule removed alone. Differences below about 0.02 are noise. `small-300` is a p50.

| removed | `cold-half` | `brief` | deep `staggered` | deep `uploading` | `small-300` | kept |
|---|---|---|---|---|---|---|
| Nothing | 1.08 | 1.06 | 1.06 | 1.07 | 1.08 | |
| The rate floor | 1.08 | 1.13 | 1.24 | 1.34 | 1.09 | yes |
| Its lower target at a high floor | 1.12 | 1.06 | 1.06 | 1.07 | 1.08 | yes |
| Its allowance for a growing peak | 1.09 | 1.06 | 1.08 | 1.09 | 1.08 | **no** |
| Its longer average at a high floor | 1.09 | 1.06 | 1.05 | 1.09 | 1.10 | yes |
| The peer's link capacity | 1.08 | 1.06 | 1.07 | 1.12 | 1.08 | yes |
| The backlog cost | 1.09 | 1.08 | 1.09 | 1.08 | 1.08 | yes |
| Queueing delay as backlog | 1.10 | 1.06 | 1.10 | 1.09 | 1.09 | yes |
| The holder's 12 slots | 1.08 | 1.05 | 1.06 | 1.07 | 2.60 | yes |
| The random spread of blocks | 1.08 | 1.07 | 1.13 | 1.09 | 7.86 | yes |
| The penalty for a block that a reader has | 1.10 | 1.09 | 1.05 | 1.08 | 1.09 | **no** |
| The first request limit | 1.08 | 1.07 | 1.11 | 1.10 | 1.12 | yes |
| Deadlines of loads | 1.09 | 1.08 | 1.06 | 1.09 | 1.09 | yes, for the classes |
| Reserved blocks in a holder's cost | 1.10 | 1.07 | 1.06 | 1.09 | 1.09 | yes: warm chunks are loaded twice as often without |

The design review expected the floor, the slots and the backlog cost to go. They did not, because they act on uplinks, and only the disk
became scheduled. The division of the link between processes went with the host cache.

## The final runs

Reading cached blocks at send time took loopback from 1.9 to 2.3 GB/s, together with 512 assigned blocks. The rest of the gap to 3.6 is not
traced. With 512 blocks and the dearer hedges, `disks` went from a p99 of 1.12 at 1.16 disk bytes per byte to 1.14 and 1.15 at 1.06; the two
changes were not separated. The run of seed 2 was chained with two other workloads, exceeded a 350 s limit, and left no output; its repeat had 1.149. The sweep,
`disks_owners`, `flash`, `dusk`, `gigabit` and `skew` ran before those two changes.

## Where the slowest reads lost their time

`disks` stood at 1.14 to 1.15. A log of every load and block of 431 reads showed that the middle of a read lost only 50 ms. The start lost
140 ms, which is one whole disk read. The slowest tenth lost 340 ms more at the end, and up to 680: the last chunk was at one holder whose
connection carried a quarter of the link. The hedge assumed that a holder delivers a window in each round trip, so it came late or never, and
by then the floor had queued every remaining request at the slow holder.

The first guess was a full uplink, which a deadline queue at the source would have fixed. `ss` showed empty uplinks and connections limited by their
congestion window, after losses in the reader's own 20 ms queue. No order of sending helps there, so the uplink is still not scheduled.

Each reader chose one variant at random, so all variants of a run met the same load and the same shutdown. Measured, 22 cores beside other work,
about 150 to 200 reads each, from the stream's start to its last block. "Hedged" is the share of blocks that got a second holder; a read that is
withdrawn costs nothing.

| variant | p50 | p99 | mean of the slowest tenth | hedged |
|---|---|---|---|---|
| Before | 1.038 | 1.155 | 1.097 | 7% |
| First chunk in quarters, longest backlog first, moved requests, own backlog in the cost | 1.025 | 1.073 | 1.058 | 8% |
| Quarters, moved requests, and hedges by the holder's measured rate in the last 256 blocks | 1.018 | 1.048 | 1.043 | 25% |
| The same in the last 160 blocks, and only beyond the stream's slack | 1.025 | 1.094 | 1.065 | 6% |
| All of them, in the last 200 blocks, without moved requests | 1.023 | 1.084 | 1.056 | 11% |
| **All of them** (three variants with similar weights) | 1.019 to 1.021 | 1.054 to 1.065 | 1.049 to 1.051 | 6 to 12% |

A holder's measured rate is too low while it gets few requests. Hedging by it from 256 blocks on therefore fired for healthy holders, and only a
quarter of those blocks were used. Serving the longest backlog first makes the rate of the holders that matter real before the hedge looks at it.

| model `cold-half`, each change alone | p50 | p99 | disk bytes |
|---|---|---|---|
| None | 1.035 | 1.091 | 1.06 |
| First chunk in quarters | 1.025 | 1.090 | 1.06 |
| Longest backlog first | 1.034 | 1.093 | 1.06 |
| Own backlog in the cost | 1.034 | 1.086 | 1.05 |
| Moved requests | 1.035 | 1.100 | 1.06 |
| Hedges only beyond 0.3 of the slack | 1.035 | 1.098 | 1.06 |
| Hedges by the measured rate, last 256 blocks | 1.030 | 1.071 | 1.13 |
| As built | 1.022 | 1.055 | 1.06 |

As built, the model's `gigabit/cold-half` went from a p99 of 1.196 to 1.103 and `cold-owners` from 1.177 to 1.117. `cold-all`, in which 80% of the hosts
read, went from 1.159 to 1.179, and a cold flash crowd reads 0.12 instead of 0.05 bytes from disks for each byte.

# The default cache on slow disks

With `cache-size = 0`, `disks` had a p99 of 1.07. With the default cache it had **1.46**, and 1.18 disk bytes for each byte. Each row
adds to the one above. They are single runs of 75 s on a machine that other work kept 45% to 90% busy.

| change | p99 | slowest | disk bytes | MB/s |
|---|---|---|---|---|
| None (294e270) | 1.46 | | 1.18 | |
| The cache's disk works beside the network, for its host and for others (af11bac) | 1.17, 1.16 | 1.53, 1.38 | 1.06, 1.07 | 688, 701 |
| A chunk needs a holder unless three readers have it (d8254a5) | 1.11 | 1.19 | 1.10 | 697 |

**A host's own disk.** The slowest reads were repeats of a file that was partly cached. The stream loaded one stored run after another
and planned no fetch meanwhile, so the link idled beside a disk that was no faster. Two details made it worse, both found by reading code.
`POSIX_FADV_WILLNEED` is truncated to about one request, and pages that were loaded ahead could be evicted before they were sent.

An estimate from the disk queue was rejected for the choice between disk and network: it decays to 0 on an idle disk, so all 16 chunks
of a read-ahead would go to the disk. A deadline needs no estimate. The planner waits for the disk only while it stays ahead of twice the
link's rate. The price is that a repeated read from a spinning disk fetches about half of its bytes again (calculated).

**Another host's disk.** A `Get` for one block made a cache read 4 MiB while the connection waited, and the reader had asked no holder,
because the chunk seemed shared. Serving only the page cache would have been simplest, but a building would then fetch again what its own
disks have. A cache now advertises such chunks as stored, and readers load them as at a holder. The two halves of af11bac were not measured apart.

**One cache's uplink.** The first guess for the remaining tail was the release of a peer's memory after 6 s, because the previous reader of each
slow file had finished 5 to 7 s earlier. That was wrong: in this workload every read has that gap. A trace showed three of the four slowest
reads with 100 requests at one cache, 300 to 600 ms of latency, and no load at any holder. A threshold on that latency would
oscillate, since using the holders removes it. Counting readers does not, and each chunk is still read from a disk about once, as without a cache.

A simulated stall found one more fault: a cache that reports a fast disk and never answers got each chunk in turn, until its hedge. It is now suspended for 2 s.

# Workloads that the scheduler was not tuned on

`disks` has one zone, no writer, and reads with `cat`. A smaller copy of it (48 hosts, 24 readers, files of 80 to 130 MiB, default cache) had these p99s,
two runs at a time on a loaded machine: 1.14 unchanged, **1.20** through the mount, **1.17** through S3, **1.17** beside 3 writers, and **1.18** in 6 zones.
A log of every load and block gave five causes.

| cause | evidence | change |
|---|---|---|
| A cache read an evicted page for another host, on an async worker and under the scheduler's lock. | The host's own read stopped for up to 1.6 s. Samples of the workers' kernel stacks found `pread` 408 times in 140 s, and never after the change. | `RWF_NOWAIT`, as at a holder (2f97b55). |
| An early chunk completed last. | The link idled at the end of the read-ahead, or the consumer got 50 MB after the last block: 0.22 s in the slowest tenth. | Deadlines, below. |
| A chunk waited for the zone's one holder while the link idled. | One read used a single holder for its first 1.2 s. | The cost of another zone is bounded by the slack. |
| A `read` that waits for its own read-ahead is a stream of 16 blocks, and the lowest slack counted for the whole blob. | 1.19 and 1.20 disk bytes for each byte through the mount; 1.14 and 1.15 with all changes. | Hedges by stream. |
| Concurrent page reads arrive swapped, which started a new run and a second read-ahead. | Seen in a trace; its gain alone was not measured. | Runs are joined (a6c7ccb). |

The first row had been dismissed before, on the assumption that a page stays resident for 1 s after `mincore`.

## Deadlines

The first attempt made the old rule steeper: a factor of 1.4 for each chunk ahead, also in the endgame. One testbed run favored it, but the model did not.
A deadline for each chunk replaced both the rule for position and that for the endgame. Model, with a consumer of 5 times the link's rate; cells are
the p50 and the mean of the slowest 5%.

| rule | short `cold-half` | deep `cold-half` | gigabit `cold-half` | gigabit `cold-all` |
|---|---|---|---|---|
| Position, then the endgame | 1.044, 1.097 | 1.059, 1.138 | 1.048, 1.109 | 1.084, 1.250 |
| 1.4 for each chunk ahead | 1.043, 1.088 | 1.061, 1.149 | 1.042, 1.104 | 1.081, 1.264 |
| **Deadlines** (640 blocks, `URGENT_SHARE` 1) | 1.025, 1.062 | 1.037, 1.102 | 1.039, 1.104 | 1.071, 1.200 |

With an `URGENT_SHARE` of 1, crowds used their holders too little: `zones` went from 1.03 to 1.15. At 0.5 they are unchanged, except that
short `uploading` has 1.19 to 1.24 instead of 1.15 (48 reads).

On the testbed each read chose a variant at random, about 200 reads each. On an otherwise quiet machine and in one zone the gain is small, because
its consumer takes 1 GB/s: the p50 went from 1.042 to 1.036, and the slowest tenth from 1.083 to 1.077.

| 6 zones, loaded; each row adds to the one above | p50 | slowest tenth | blocks across zones | disk bytes |
|---|---|---|---|---|
| Before | 1.049 | 1.134 | 71% | 1.03 |
| Deadlines, and a zone cost of at most 0.4 of the slack | 1.046 | 1.096 | 72% | 1.05 |
| No zone cost for a block with one source | 1.042 | 1.104 | 73% | 1.05 |
| 0.2 of the slack, and one short load at a holder | 1.040 | 1.095 | 74% | 1.07 |

The product has 0.25. In another run deadlines alone gained nothing with zones (1.105 with and without).

| not kept | result |
|---|---|
| One short load at each holder; 8 MiB in quarters | Within the noise on the testbed, and 0.005 worse in the model. |
| A cost below the plain one for an overdue chunk | No gain in the model or with zones. |
| Hedges by the measured rate throughout a stream | 0.005 at the p50, for 1.23 to 1.32 disk bytes. |
| `BACKLOG_FACTOR` 6 | Deep `zones` 1.51 to 1.07 in the model, but `sparse` 1.10 to 1.20. A crowd behind a full zone uplink has two stable states. |

What remains of a read of 4 s is about 0.1 s for the first disk read, 0.08 s in the middle and 0.07 s at the end.
