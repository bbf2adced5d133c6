# The read paths on a fast link

**Problem.** At 10 and 25 Gbit/s the paths behind the scheduler were limits of their own. A cold read through the peer ran at 0.4 of the rate of a direct one,
`get` at the rate of one `dd`, and the mount had a slowdown of 1.20 to 1.32 in `fast_night`, where `cat` had 1.02 to 1.07.

Figures are measured with `testbed/benchmark-cpu` unless marked. "Loaded" means 1 GiB, medians of 3 alternating runs without LTO, and **4 cores for the client and all
8 holders** of a Zen 5 guest at a load of 40 to 400. Rates are then bound by the sum of all CPU time, so compare the core-seconds per GB.

## Results

GB/s, and the client host's core-seconds per GB. "Idle" is b26f9e42 on 32 idle cores; "loaded" is eefdcda1. Both include the new scheduler.

| 1 GiB | 0.2.0, idle | now, idle | 0.2.0, loaded | now, loaded |
|---|---|---|---|---|
| Mount through the peer, cold (goal: 2.2 times the rate, half the CPU) | 1.08 (3.31) | **1.45 (3.92)** | 0.72 (2.61) | **0.94 (2.24)** |
| `cat` through the peer, cold | 1.24 | 1.80 (2.55) | 0.83 (2.20) | 1.39 (1.29) |
| `get` through the peer, cold | 1.04 (3.43) | 1.72 (4.18) | | |
| S3 through the peer, cold | 1.14 | 1.40 (3.60) | | |
| `get` without a peer (goal: twice the rate) | | | 1.00 (1.41) | **1.17 (1.70)** |
| Mount without a peer | | | 2.14 (0.81) | **0.93 (1.94)** |

The goals are missed. The idle runs were not profiled. Idle cores probably admit more blocks, and this guest's host must fault in each page that has been free.
The mount without a peer had 1.45 (1.37) before the deep read-ahead and the consuming stream; in one profile, zeroing new memory then rose from 0.01 to 0.3.
So the scheduler seems to read deep although the consumer sets the pace. That is the next lead.

`benchmark-cache` at 7dcf644c against 0.2.0, one run each: 1.053 and 1.052 bytes per unique byte for three passes, 1.052 for 8 jobs with both, and 1.294 and 1.292 for a zone.
The times were equal, except the second pass (1.02 against 0.93 s) and the shuffled reads (0.40 against 0.22 s). `reuse` was not run.

## Roofline

Core-seconds per GB from `perf`, loaded. On this guest, allocating and freeing a page costs more than copying it.

| step | cost |
|---|---|
| A direct fetch: TCP 0.1, AES-GCM 0.11, BLAKE3 0.16, the rest 0.25 | 0.62 |
| The client's own hash of each block from the peer | 0.16 |
| Two copies through shared memory | 0.21 |
| Admission: a write to the page cache of tmpfs | 0.6 |
| The mount's page cache: 0.5 in the reader's own thread, 0.25 in the daemon | 0.75 |

A cold mount through the peer therefore needs 1.75 without admission, against 2.8 of release 0.2.0, which had direct reads. The goal was half of that, 1.4.
It is out of reach while the client verifies for itself and the mount uses the page cache. The reader's 0.5 also bounds one thread at 2 GB/s.

## From the peer to its client

| option | result |
|---|---|
| Records through the socket (0.2.0) | About 0.7 for both ends, mostly for the socket's pages. It remains for short streams, and for hits, which `sendfile` passes without a copy. |
| `vmsplice` of the peer's buffers (not built) | One copy less. But a client can keep references to the pages, and so read what the peer later stores there for another user. |
| Verify in shared memory without a copy (not built) | Saves 0.08. The peer could change a block after its verification. |
| A fast client fetches its misses directly (not built) | Saves 0.4, and loses the host's one scheduler, its single fetch of a block, and the zone's caches. |
| **A sealed `memfd` for each long stream** | Chosen. The most recently freed slot is reused first, so a stream touches only what it has in transit. Without a free slot, the socket carries the batch. |

The peer's fetches also got up to 6 threads, which start at its first long read, and the client hashes every full batch on another core. The three were measured together:
a cold `cat` went from 0.80 GB/s at 2.27 to 1.07 at 1.78 (loaded).

Admission was already skipped at a full queue of 64 MiB, which kept its thread busy and left scattered blocks. It now pauses for 250 ms. It also stops while 1 GiB awaits the disk:
at 10 Gbit/s a spinning disk would otherwise fill the kernel's limit of dirty pages, which throttles every writer of the host. Neither rule was measured alone.

## The disk beside the link

Release 0.2.0 let the plan wait for the disk, by a lead that grew at twice the link's rate. That paces a deep read-ahead, stalls a stream for up to 300 ms, and gave
every run to the disk while the link's rate was unknown. A late disk cost a timeout of 750 ms and a new connection.

| option | result |
|---|---|
| The disk as a source of the scheduler (not built) | The peer would copy and hash every hit, and a fast disk would compete with requests that are already sent. |
| Plan by the arrival time, and take a run back only at 1.5 times that time | Simulated: a disk that became 64 times slower made a read take 1.95 times the link's time, because it kept too large a share. |
| **One rule for the plan and again before each read** | Chosen. A run that fails it, or whose read overruns, becomes a short stream of its own. |

The first run of each stream still went to the disk, to renew the estimate. That delayed the whole stream by up to 750 ms, nearly the time of a fast link for 1 GiB.
It may explain rereads of 2.2 and 3.3 times the link's time, which were not reproduced. Simulated, with a disk of 600 to 720 ms for a chunk:

| first run of a long stream | time of the first block |
|---|---|
| Always from the disk | 620 ms |
| From the disk, and fetched after 100 ms | 1.7 to 1.8 s, because that fetch queued behind the stream's own read-ahead. The same can happen to any run that is taken back. |
| **Fetched in its turn, while the disk reads it only for the estimate** | 120 ms if the disk's speed is unknown, otherwise 60 ms |

With disks of 15 MiB/s and a link of 1 Gbit/s, three rereads of 512 MiB by `cat` had slowdowns of 0.97 to 1.05, and the first read 1.08 (testbed, loaded).

## The mount

The guess was the kernel's read-ahead of 128 KiB. The cause was the daemon's. It fetched into a cache of 144 MiB and at most 8 MiB ahead through the peer, and a read that found
its blocks missing opened a stream of its own. On a full link every read does, so each block crossed the socket twice, and the scheduler never saw a consumer that waits.

A run is now one consuming stream. Loaded, a cold read through the peer took 4.55 core-seconds per GB at first, 2.79 with the shared memory, and 2.28 with this; 0.2.0 took 2.7 to 2.9.

- **Growth.** A factor of 4 needs five rounds from 128 KiB to 400 MiB, each with a disk read. The factor now grows with the run. From the start of a file, 1 MiB permits 128 MiB.
  A process whose last scan stopped within 16 MiB keeps the factor of 4 for the first 4 MiB, as does a run elsewhere in a file.
  With 16 MiB after the first MiB, a cold read of 512 MiB at 10 times the holders' link had 1.10 and 1.15; if its first 4 MiB also used streams of their own, 1.21 and 1.23; and now 1.14 and 1.15.
  `cat` had 1.08 and 1.11. The first of these and `cat`'s 1.08 found a tenth of the file on their own host (testbed, loaded). A short run elsewhere does use its own streams, so that one record waits for no batch.
- **Holes.** Rereads took 2.1 and 4.7 times the link's time although nearly everything was in memory. The wrong guess was the busy poll's `sched_yield`. The kernel had evicted
  scattered idle pages, each of which became a random read of the cache's disk. Four ascending holes in pages that were served before now continue a run; the same rereads took 0.08 to 0.68.
  Two jobs that overtake each other on one file make the same pattern.
- **Polling** after a page read gained nothing, because the kernel reads ahead. From the host's cache with 128 KiB reads: 0.98 GB/s at 2.10 with it, 1.00 at 2.06 without its yield, and 1.05 at 1.74 without it (loaded).
- **Not built.** Only root can raise the kernel's read-ahead. `FUSE_NOTIFY_STORE` could fill pages on other cores, but it raises the length and overwrites modified pages.

## Evicted pages

The guest kernels of the test machines evict idle pages in bursts, one page every few MiB. A second load on the same hosts counts its reads as first reads, although mounts and caches still have the files.
Measured on loaded cores, once each: 3 mounts at 400 Mbit/s, 50 peers at 40 Mbit/s with cold disks of 12 IOPS, chunks of 1 MiB, and 4 files of 320 to 400 MiB.

| slowest rereads through the mount | before | after |
|---|---|---|
| The kernel's own evictions | 4.97, 4.49, 2.36 | None occurred. |
| One page in every 1, 2, 6 or 16 MiB is evicted before each read | 5.41, 2.88, 2.35 | 1.26, 1.23, 1.22 |

A trace of the misses showed why the rule of four holes had failed:

- The kernel sends the holes of one `read` concurrently, and each one that arrived out of order ended the scan.
- The rate was that of the last second of waiting. One late block made it a small fraction of the link's, and no gap was then worth streaming.
- One long gap ended the scan, and the next began with a read-ahead of a few MiB.

A scan now has a credit, which each hole raises by the link's bytes in two seeks and lowers by its gap. It is also the read-ahead. What remains is the four seeks before a scan, about 1 s, and the start of its stream.
The cost: 6 of 13 rereads had 0.3 to 0.6 before, because their holes were cheap enough, and now 1 of 14 has.

**The host's cache had the same kind of fault.** It prepares 24 runs from the page cache, and fetched an evicted one only in its turn, each with an idle link for a holder's disk read: up to 29 s at
a twentieth of the real rates (computed). A read of the cache's disk by another host puts chunks into the page cache, so that also hit files that were otherwise cold.

| runs that are mapped, and so stay in the page cache | result |
|---|---|
| Those that follow a miss when they are planned (before) | Simulated: all 48 waiting blocks of a slow consumer were fetched again. |
| Every prepared run | None was, but a hit cost 0.15 core-seconds per GB more. |
| **Every prepared run that has waited 100 ms** | None was, and a fast stream maps nothing. |

**The first reads of a file.** With a buffer of 256 KiB, a scan was recognized after three reads that each waited for a disk: about 1 s at a twentieth of the real rates (computed), or the 0.05 that the mount
lost to `cat` at full size. A mount whose last large file was read beyond 16 MiB now speculates from the first read. Its gain was not measured alone.

## `get` and pipes

A C program on 4 cores, GB/s and core-seconds per GB of the writer alone:

| 1 GiB, with `fsync` | rate | CPU |
|---|---|---|
| tmpfs: `pwrite` by 1 thread; by 3 | 1.4-1.7; 1.6 | 0.6-0.7; 1.4 |
| tmpfs: a mapping for each MiB, 3 threads | 1.35 | 1.5 |
| tmpfs: **one mapping, populated for each batch, 4 threads** | 2.6-2.7 | 1.4 |
| ext4: `pwrite` | 0.4-0.65 | 1.4-2.2 |
| ext4: **with `sync_file_range` behind it**; by 4 threads | 2.7-3.8; 2.3-3.4 | 0.3; 1.0 |
| ext4: `O_DIRECT`, which leaves no page cache for the job | 3.2-4.3 | 0.04 |

Writers of one file spin on its inode's lock. So `get` has one, and on tmpfs a mapping takes the batches that find it busy. An unstriped file is read as up to 8 streams.

| 2 GiB into a pipe | rate | CPU |
|---|---|---|
| `write` | 1.6-2.1 | 0.3 |
| A second pipe and `splice` | 3.2-3.75 | 0.3 |
| **`vmsplice` of a new huge page** | 7.6 | 0.09 |
| The same without huge pages | 1.4-1.7 | 0.55 |

Loaded, `get` went from 0.94 GB/s at 1.48 to 1.17 at 1.72, and `cat` into a pipe from 1.32 at 1.33 to 1.47 at 1.02.

An S3 GET was not changed. Its profile is that of `cat` and one more TCP connection, 1.3 in all, without a copy of its own.

## Independent test

One run each, with a debug build on a loaded machine. No read returned a wrong byte. Tried: `get` of striped, unstriped, multipart and edited files; a full tmpfs; a paused client;
a paused or killed peer or holder; a replacement; `cat` through `tee`, and spliced to a socket that pauses; 25 killed readers, after which the peer freed all shared memory;
8 threads that seek in one mounted file; release 0.2.0 as the client and as the peer; and a cgroup of 256 MiB. In one of 160 MiB, a direct `cat` into a pipe that pauses is killed, as in 0.2.0.

| defect | before | fix | after |
|---|---|---|---|
| The 8 streams of `get` used up a limit of 20 descriptors. | It timed out. | One stream for each 32 descriptors. | It succeeds. |
| Extents go to the peer up to 4 GiB ahead, each with the capability of that time. | Simulated: a slow stream left the cache when that ended. | The client replaces the capability, and reconnects before the old one expires. A new request would avoid the reconnection, but a peer of 0.2.0 would not know it. | It stays. |
| A job reads 1 MiB of each of 12 files, and keeps them open. | 403 MiB fetched; 0.2.0 fetched 62. | A scan counts as a prefix from its start, not from its close. | 122 MiB |
| Through the peer, holes were judged by a link of 10 Gbit/s. | At 200 Mbit/s, 10 ascending reads of evicted pages took 4.4 s and 102 MiB. | The process measures the rate of its runs. | 0.01 s, below 1 MiB |
| A run buffered the whole gap before a hole. | Up to 75 MB for each run, by its constants. | It frees those bytes as they arrive. | At most 5 MiB in the test |

The first file that a process leaves open after 1 MiB cost its whole permitted read-ahead: 158 MiB over loopback, against 5 of release 0.2.0. It was still 157 MiB after abe0f969, which stops deep fetching for an idle consumer.

## Independent test of the hole scan and the parallel copies

A model that wrote none of it read the changes to the local stream, the outbox, the loaders, the past blocks and the hole scan. All figures are measured, once each, on a machine at a load of 100 to 200.

**No wrong byte, failure or hang.** Three threads made 306 reads in 80 s with `cat`, `get` and the mount, the last also with evicted pages and at random offsets. The files were plaintext from release 0.2.0, encrypted,
and both kinds with appends and edits. Meanwhile `volume encrypt` ran, 33 cache files were corrupted, truncated, swapped or deleted, the cache was cleared 9 times, and its peer was killed 4 times and paused 4 times.
The slowest read took 4.8 s, behind a pause. The mount's peak memory was 368 MiB, and the peer's 433 MiB. A header after a whole file fetched 0.1 MiB from holders that answered at once.

**The kernel's read-ahead counted as a run.** Linux 7.3 sends three requests for one `read` that spans over 256 pages, and up to three for one that adjoins cached pages. FUSE does not mark the speculative ones.
The client then fetched 4 times their total. The first three requests of a run in the middle of a file now do not count. A run from the start of a file is unchanged.

| MiB fetched at an unaligned offset, with the file open for 0.3 s more | 0.2.0 | before | after | the kernel's requests |
|---|---|---|---|---|
| One read of 1 MiB | 6.6 | 15.1 | 3.0 | 3 |
| 2 reads of 1 MiB | 12.2 | 20.1 | 8.1 | 4 |
| 4 reads of 1 MiB | 20.1 | 42.3 | 19.8 | 6 |
| 8 reads of 128 KiB | 5.1 | 5.7 | 3.5 | 1.25 |
| The largest of 200 random reads of 256 KiB in a file of 32 MiB | 0.57 | 1.26 | 0.44 | |

Ranges of 8 MiB from cold disks at 150 Mbit/s took 0.47 to 1.16 s before, and 0.50 to 1.15 s after. Smaller requests or no read-ahead in the kernel would remove the rest, but slow every whole-file read; neither was built.

On an idle machine, `short_ranges` had a p50 of 4.5 for the mount's first reads, against 2.3 of release 0.2.0. That was not reproduced under load: 2.8, 3.3 and 4.0 against 3.4, 4.8 and 3.4, from 24 reads each.
Both versions receive about 330 KiB for such a read, and take 6 to 13 ms for it over loopback after a mount's first file, so its cause is unknown.

**Two tests had been weakened.** The hole test has its constant stride again. The test of the rate had required the maximum after 128 MiB of hits. That was built again, as the greater of the average and the last sample,
and reverted: it is the cause of the waste below. The test now has the exact rate after 128 MiB, and the maximum after 648 MiB.
That found a defect: a measured rate counted as unknown again, and so as the maximum, once a few hits had decayed the wait below 1 s.

| 20 ascending pages about 8 MiB apart at 200 Mbit/s, which both caches have evicted | after no hit | after 600 MiB of hits | after 2.2 GiB |
|---|---|---|---|
| The maximum after 128 MiB | 0.05 s | 5.5 s, 133 MiB | |
| **The average over 512 MiB** | 0.05 s | 0.05 s | 5.7 s, 139 MiB |

The last figure is a known issue. The rate should count only bytes that have crossed the link, which a client of the host's cache does not measure.
