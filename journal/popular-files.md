# Popular files and rereads on fast links

**Problem.** In `fast_weekend`, rereads had slowdowns of up to 2.5, and first reads of a file that several hosts read up to 1.54. The guess was a host's cache on a slow disk.
A profile of each read (`read_profile`, in [operations.md](../docs/operations.md#why-is-a-read-slow)) showed four causes, of which that was one.

"Measured" is one run each of 70 peers at 100 Mbit/s with disks of 15 MiB/s, 3 readers at 10 times, 2 files of 1 GiB and 43% leaving, on 6 cores of a saturated machine.
"Simulated" is `report_fast_reads`. Its p99 is the slowest or second slowest read, and varies by 0.1 to 0.3 between similar builds where readers share a file.

## Where the time went

| measured, before | total | link | idle: no block in a source's memory | cached bytes |
|---|---|---|---|---|
| A first read of 1.16 | 10.6 s | 6.9 s | 2.2 s | 0 |
| A reread of 1.68 | 15.4 s | 7.9 s | 6.3 s | 0 |
| A reread of 1.90 | 17.4 s | 7.9 s | 8.6 s | 0 |

1. **A segment with 3 or 4 holders, and two readers at different positions.** A segment of a 1 GiB file needs 2.5 holders for each reader. The foremost reader kept 144 MiB, so the other used the holders too.
2. **A chunk waited for its cheapest holder.** In one trace, 5 holders were idle while the reader's own disk had the only load.
3. **A stall of 10 s, on virtual machines with 4 jobs.** Each run for which the cache's disk was late became a stream. More than 24 streams have windows below one chunk, and nothing moved those, so the client
   reconnected after its timeout. A scheduler test reproduces that. The stall itself was not reproduced locally.
4. **The mount.** It restarted its stream up to 13 times in a read, read evicted pages one at a time where a read took far longer than the assumed 15 ms, and left the link idle while its first MiB was late.

## Results

| p50, p99 | before | after |
|---|---|---|
| Simulated: 6 readers of one file | 1.26, 2.00 | 1.06, 1.20 |
| Simulated: 12 hosts with 1 job, Zipf over 20 files | 1.07, 1.31 | 1.04, 1.20 |
| Simulated: 12 hosts with 4 jobs | 0.84, 1.34 | 0.85, 1.03 |
| Simulated: 3 hosts that reread 6 files | 1.03, 1.37 | 1.01, 1.19 |
| Simulated: 30 readers that start one file together | | 1.18, 1.32 |
| Simulated: **4,000 peers, 300 jobs, 43% leave** | not finished in 25 minutes | 0.97, **1.65**; p90 1.04 |
| Simulated: stalling holders; beside slow readers; unstriped | 1.22; 1.35; 1.18 | 1.19 to 1.23; 1.35 to 1.44; 1.18 to 1.21 |
| Measured: slowest reread through `cat` or S3 | 1.90 and 2.60 | 1.25; 3.83 in a run that left 39 chunks below 3 copies |
| Full-size `fast_weekend` on an idle machine at f326501d, seed 1: slowest read through `cat`, the mount, S3; reread | 1.35, 1.21, 1.54; 2.52 | 1.06, 1.21, 1.10; 1.09 |
| The same with seed 3, whose slow first reads are all of one file | 1.83, 2.20, 1.62; 1.56 | 1.39, 1.39, 1.48; 1.31 |

The rows of 12 and of 3 hosts are of builds before the last two rules below. At equal links, 12 simulated workloads were unchanged within their noise, except that `cold-owners` went from 1.08 to 1.11
at the p99, and a crowd in 4 zones from 199 to 252 blocks of 4,096 across zones.

## Each change alone

Simulated p50, p90 and p99, with one rule removed from an intermediate build.

| removed | 6 readers of one file | 12 hosts with 1 job |
|---|---|---|
| Nothing | 1.06, 1.15, 1.57 | 1.04, 1.08, 1.21 |
| One fast reader counts as 3 (also removes claims) | 1.20, 1.53, 1.91 | 1.04, 1.10, 1.20 |
| Claims | 1.18, 1.48, 1.79 | 1.04, 1.09, 1.14 |
| Past blocks in the unused budget | 1.08, 1.22, 1.66 | 1.06, 1.15, 1.27 |
| A limit on the requests at each source | 1.08, 1.21, 1.61 | 1.04, 1.13, 1.41 |
| A reader's blocks are requested by deadline | 1.06, 1.30, 1.63 | 1.04, 1.09, 1.18 |
| Idle holders help saturated readers | 1.07, 1.23, 1.44 | 1.04, 1.09, 1.19 |
| Advertising every 4 to 64 ms | 1.06, 1.18, 1.55 | 1.04, 1.08, 1.13 |
| Any holder with room, on every fast link | 1.05, 1.17, 1.76 | 1.03, 1.07, 1.16 |

The last three gain nothing certain here. Two later rules took the first column's p99 to 1.32, by ending a claim with its reservation or its reader, and then to 1.20, by measuring a holder's rate only
while it has no other reader's requests. Before that, 6 readers each thought that 70 holders fill the link, and queued 12 chunks at each.
Equal shares for the jobs of a host were not measured alone.

## The cache's disk

| option | result |
|---|---|
| Plan by arrival time, and take late runs back as streams (before) | The stall above. Each of 4 jobs also planned with the whole disk. |
| The peer dials its own cache as a source (not built) | It needs a listener, which a private cache lacks, and encrypts every hit. |
| **Fetch every run, and let the disk read those that come next** | Chosen for a disk below twice the link's rate. It needs no estimate and cannot delay the stream. It copies and hashes the disk's bytes, and a holder may read the same chunk. |

## What failed

- **The window's floor as the signal for more sources.** One congested reader then held 400 requests at 1,000 blocks a second while five others were idle.
- **Fast readers at equal links.** Shared holders look slow, so ordinary readers counted as fast: `staggered` went from 1.02 to 1.05. The rule now needs a fast link.
- **Readers that always count as fast:** 1.50 instead of 1.04 at the p99 of `popular-jobs`.
- **No limit on a holder's readers,** or 18 referred readers instead of 8: 1.39 and 1.23 instead of 1.18 for 30 readers of one file.
- **A lower cost for a fast reader,** a longer claim, a threefold cost of silence, and 2.2 instead of 1.5 times a segment's time gained nothing.

The scheduler did not get smaller: it has 128 constants instead of 123. The cache's planner lost its estimate of arrival times.

## What stands in the way

At full size, the slowest 8 of 900 reads are all of the most popular file, which about 40 jobs on 30 hosts read at once. Their links were full, but of the other jobs' blocks. They took 48 to 84% of the file from
its 40 holders, which cannot serve that many readers, and had only 4 to 13 other readers as sources. The run takes 25 minutes of a core.
A smaller one of 28 hosts with 3 jobs does not reproduce that tail (1.11), so its cause is not confirmed. There, 18 referred readers gave 1.05, no limit on a holder's readers 1.16, and counting slow readers of other zones 1.30.

With stalling holders or beside slow readers, the slowest reads have one segment with 2 holders, or with 3 that others use too. An unstriped file loses 0.05 to 0.1 while a consumer of 4 times
the link's rate takes what the last segments left in memory.

## Two jobs of one mount that read one file

On 4,000 real peers, three of the five slowest hosts had 4 jobs on one mount, two of which read one file. That file took 56 to 60% of the link, and the other two jobs 18 to 19% each.
The profiles show about 4 to 7 overlapping streams of that file at a time, most of which last 3 to 6 s. A request was charged only to the stream that made it, so each of them had a share, and all received the block.

| option | result |
|---|---|
| One share for each blob (not built) | Jobs at distant parts of a file would divide one share. |
| Charge every stream that needs the block | A stream behind another got 8 of its first 64 blocks in a scheduler test that requires 16: the other's requests used up its share. |
| **The same, except a stream that needs an earlier block than the requester** | Chosen. Beside 4 identical streams, a fifth gets half of the link instead of 20%. |

Measured on a saturated machine: 6 peers, loopback limited to 240 Mbit/s, 4 jobs on one mount. Each cell has the MiB that the jobs read in 10 s; an equal share is about 70. The last two jobs have files of their own.

| the first two jobs read one file | before | after |
|---|---|---|
| 0.5 s apart | 160, 160, **60, 60** | 80, 80, **86, 73** |
| The same again | 124, 124, **67, 61** | 104, 104, **104, 89** |
| 4 s apart | 149, 171, **68, 65** | 97, 111, **85, 85** |
| 320 MiB apart | 84, 38, 79, 91 | 80, 39, 83, 84 |

The job that starts at 320 MiB gets about half a share with and without the change; the cause is unknown. Simulated, the p50, p90 and p99 of `popular-jobs` went from 0.90, 1.03, 1.10 to 0.81, 1.00, 1.05.
No run at full size has the change. Overlapping streams still have a part of the memory and of the loads each.

## Holders before readers: built twice, not kept

In [the run at full size](time-budget.md), other readers supplied 52% of the bytes while the holders were over 80% idle. The plan was to take from a reader only what the holders cannot supply.
A shared chunk got a load if its segment had spare holders, and readers got no request for it until it was nearly late. All rows are simulated; `slow-campus` and `slow-jobs` have that run's rates and popularity.

| a segment's holders are spare if | scenario | p50, p90, p99 | from readers | disk bytes per byte |
|---|---|---|---|---|
| Never (kept) | `slow-campus`, lone jobs | 1.033, 1.076, 1.116 | 40% | 0.63 |
| Over half are idle | | 1.035, 1.082, 1.166 | 30% | 0.68 |
| Three quarters are idle | | 1.033, 1.081, 1.143 | 30% | 0.69 |
| Never (kept) | `slow-jobs`, 4 on each host | 0.734, 0.912, 0.991 | 56% | 0.42 |
| Half of the file's holders would stay idle | | 0.734, 0.913, 0.990 | 53% | 0.51 |
| They have reserved less than a chunk each | | 0.734, 0.913, 0.990 | 47% | 0.53 |
| Never (kept) | `crowd` | 1.20, 1.30, 1.35 | 92% | 0.10 |
| They have reserved less than a chunk each | | 1.22, 1.34, 1.37 | 92% | 0.10 |

**The idle holders are those of other files.** A file of 2.6 GB keeps about 40 live holders, which carry 3 lone jobs, or 13 that share their hosts' links with three others. The nine most popular of 96 files
have 40% of the jobs, and each has more than half of that number (computed). A holder that a later reader takes is missing to the foremost one, which has no other source.

**Sharing did not make reads slow.** Measured once with 4 readers at 250 Mbit/s that supplied each other, 90 peers and chunks of 1 MiB, the seven reads that took over 85% from readers had 0.97 to 1.04.
The simulator does not reproduce the tail of 1.84 either. It has neither a mount nor a host's cache, and [both had a fault](fast-read-paths.md#evicted-pages) of that size. No run at full size has confirmed that they were the cause.

Two changes remain. The disk of another host's cache costs twice a holder's on a fast link, which was not measured alone. And while several streams fill a fast link, each one's loads are assigned once in
a holder's time for up to 4 blocks, because rating the skipped chunks took most of the scheduler's CPU time. For a lone stream that interval took `crowd` from 1.20, 1.30, 1.35 to 1.25, 1.35, 1.40, so it has none.
With 4 jobs it took the p99 of `faculty` from 1.029 to 1.037, and cut the scheduler's CPU time by about a third.

### What remains

Measured once each with both fixes, on 4 cores of a machine with a load average of 300 to 800, so none of these figures is reliable.

- **A scaled `fast_weekend`** (80 peers at 40 Mbit/s, chunks of 1 MiB): 17 of 20 reads above 0.3 had 1.00 to 1.29. The other three had 1.43 to 1.69, on all three hosts within the same 10 s, and two of them waited for disks.
  A stall of the machine is the guess. A peer's first read loses about 1 s with a full request window while it discovers its link.
- **A scaled `disks` through the mount** (10 readers among 20 peers): p50 1.06 and 1.07, p90 1.13 and 1.17, slowest 1.69 and 1.28; release 0.2.0 had 1.01, 1.19 and 1.27. The 1.69 waited 2.6 s for a late block,
  in a read that began 2 s after a peer had powered off, and was not reproduced. In the traces of two other slow reads, the disks had queues of 0.5 to 2 s, and one read's last two chunks came from a single contended holder.
