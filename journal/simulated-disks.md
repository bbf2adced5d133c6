# 2,000 jobs on spinning disks, in the simulator

Every figure is simulated, with `heronfs-sim campus` on a flat network of 1 Gbit/s links. Ten Gbit/s for each 100 hosts cannot carry
this load. A disk reads a chunk in 26.7 ms and writes one in 57 ms. Files are chosen uniformly, so caches and sharing gain nothing.

## The problem

Three link models existed: equal shares for random runs, storm control for the campus, and TCP for the scheduler's tests. Only the
last had disks, and only the first two had repair. None could say what repair and reads do to each other.

| method | CPU time for one night | verdict |
|---|---|---|
| 2,000 schedulers | About 14 hours, extrapolated from 33 ms for each job and virtual second | Too slow. |
| Jobs as fixed rates, as before | 4 minutes | No disk queue, and no slowdown. |
| A small cluster of schedulers | Over 8 minutes for 80 peers | Too few rare events. Used for calibration. |
| A few schedulers among chunk readers | About 25 minutes, mostly cache misses in `Holder` and the event queue | Chosen. |

Calibration at 80 peers, 40 jobs, a shutdown of 360 s and 12 seeds, when a scheduler assigned 256 blocks:

| schedulers | reads | p90 | p99 | p99.9 | maximum |
|---|---|---|---|---|---|
| 40 of 40; a timeout ended the runs after about 87% of their reads | 8,437 | 1.013 | 1.044 | 1.089 | 1.214 |
| 8 of 40 | 1,947 | 1.005 | 1.032 | 1.077 | 1.084 |

Chunk readers therefore make the p99 about 0.01 too low.

## Every link was busy

`link_busy` was set for either direction. With half of the hosts reading, every uplink carries 50 to 62%, so the flag no longer
distinguished the host of a job from an idle one. `downlink_busy` now does. At 200 peers with 1,200 files, 100 jobs of which 5 are
measured, a shutdown of 600 s and 15 seeds:

| variant | p99 | maximum | back at 3 copies, mean | chunk-hours at 2 copies | estimated unreadable files in 1,000 nights |
|---|---|---|---|---|---|
| One flag | 1.064 | 1.14 | 95 s | 109 | 4.9 |
| Idle downlinks first (chosen) | 1.036 | 1.17 | 72 s | 85 | 3.2 |
| Also a floor of 15% instead of 4% for sending a repair | 1.086 | 1.24 | 40 s | 49 | 2.5 |
| Idle downlinks first, at 79fb406, which assigns 512 blocks | 1.020 | 1.09 | 77 s | 83 | 4.0 |

The floor at the sources now limits repair. A higher one was rejected because it costs more slowdown than it saves risk. One seed
in each of the last three rows moved 81 or 82 GB, where the target scaled to this size is 80.

## Full size

`heronfs-sim campus --readers 2000 --measured-readers 8 --seeds 8 --threads 8 night --window-seconds 300 --no-morning` at 79fb406.
The 800 peers leave in 5 minutes instead of 10, so that a run takes under 12 minutes. That doubles the rate of failures and of repair.

| figure | 8 nights |
|---|---|
| Slowdown of 1,458 reads: p50, p90, p99, maximum | 1.002, 1.011, 1.137, 1.74 |
| p99 of each night, which is its second or third slowest read | 1.08 to 1.52; above 1.15 on four nights |
| Failed reads; lost chunks | 0; 0 |
| Throughput; disk bytes for each delivered byte | 236 GB/s; 1.02 |
| Back at 3 copies after the last departure | 135 to 208 s |
| Unreadable files | 1 on one night; the estimate from exposure is 0.73 a night |

The estimate predicts 5.8 files in the 8 nights where 1 was seen. Outages of several files explain part of that, and the rest was
not examined. For a shutdown of 10 minutes, 20 times the last row at 200 peers extrapolates to 0.08 a night.

The slowest reads were not traced. The suspect is the pull of a last copy, which takes half of a link and precedes every read on both disks.

With 300 jobs in 40 buildings (seeds 101 and 102), spinning disks met every target, with an estimate of 0.04 files a night. The morning
is slower: every count is in range 65 and 131 s after the last return, against 6 s with disks of unlimited speed.

## What failed

- The first estimate of the risk was 50 times too high, because the copy counter took counts that rise through 1 at the start as exposure.
- One random seed did not finish, and took gigabytes. Its history was linearizable, but 28 equal cached reads overlapped, and the
  search tried their subsets. The checker now omits a read whose interval contains that of an equal one.
