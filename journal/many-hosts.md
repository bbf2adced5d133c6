# 10 to 1,000 hosts

All figures are measured, one run at each size, with `scripts/run-host` (docs/benchmarks.md). Hosts were single-core
VMs with 4 GiB, 4 peers each, in 7 zones, on links of 200 Mbit/s each way with a 2 ms round trip and an MTU of 60,000.
Their traffic passes through tunnels that use the VM's core, and processors differ by up to a factor of 2. Slowdown is
the time of `heronfs cat`, from process start to exit, over the time of its bytes at 200 Mbit/s. It is below 1 when a
peer on the reader's host has part of the file. A failed read would count as infinite; there was none.

## 1,000 hosts

Commit 4e3ed20, 4,000 peers, 300 readers with Zipf popularity, 200 files of 1 to 2 GB (302 GB, 72,074 chunks) and 4
writers of small files. To fit the time, flash was cut to 100 s, repair to 90 s, return and faults to 120 s each, and
settling plus audit to 180 s. The preload took 210 s. The shutdown had its full 600 s.

| phase | reads | p50 | p90 | p99 | max | plain TCP p50, p99 |
|---|---|---|---|---|---|---|
| Flash crowd, 1.83 GB | 300 | 1.298 | 1.304 | **1.313** | 1.35 | 1.014, 1.071 (same hosts, idle) |
| Quiet | 686 | 1.035 | 1.263 | 1.343 | 1.45 | 1.063, 1.147 |
| 800 peers power off silently | 3,169 | 1.026 | 1.154 | **1.424** | 2.00 | 1.072, 1.234 |
| Repair | 712 | 1.032 | 1.271 | 1.593 | 1.83 | 1.099, 1.222 |
| Return | 873 | 1.030 | 1.192 | 1.562 | 1.83 | 1.078, 1.255 |
| 200 peers paused, 400 cut off | 846 | 1.030 | 1.129 | 1.334 | 1.43 | 1.072, 1.255 |
| Audit | 200 | 1.025 | 1.045 | 1.138 | 1.17 | |

**Both speed targets were missed:** 1.15 for the shutdown and 1.3 for the flash crowd. Except in the first row, plain
TCP ran between 20 other pairs of hosts, whose peers also served reads.

No read failed and the checker found no violation, also among 142 writes, 40 deletes and 795 reads of the small files.
Six VMs were lost unplanned, three of them readers; their records end at the last collection before the loss, so the
reads that they made after it are unknown.

| census | chunks by live copies |
|---|---|
| After the preload | all at 6 |
| End of the shutdown | 43 at 1, 243 at 2, the rest at 3 to 6 |
| 90 s later | 39 at 2, the rest at 3 to 6 |
| After the return | all at 5 or 6 |
| 80 s and 180 s after the faults | 2,112 at 5 and 69,962 at 6, both times |

The hosts returned before the last 39 chunks were seen repaired, so this run does not show the end of repair with the
peers still off. The second and third censuses also lack three lost VMs, which may still have been running then.

| idle, per peer | 100 hosts | 1,000 hosts |
|---|---|---|
| Most neighbors in any 10 s sample of the run | 40 | 40 |
| Largest resident memory on a host, median and max | 18.2, 23.1 MiB | 19.1, 28.5 MiB |
| Traffic each way, median | 1.8 KB/s | 1.5 KB/s |

While 4,000 peers joined within 30 s through six seeds, one seed logged 48 neighbors, and had 78 MiB resident soon
after. No peer exceeded 50 MiB in the samples.

## What broke: many readers of one file

The tail was already there in the quiet phase, so churn was not the main cause. In the shutdown, 282 of the 326 reads
above 1.15 were of the two most popular files, and the slowdown followed the number of concurrent readers of a file:

| concurrent readers | up to 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|
| p50 | 1.017 | 1.017 | 1.019 | 1.024 | 1.046 | 1.129 |
| p99 | 1.18 | 1.14 | 1.21 | 1.19 | 1.31 | 1.60 |

In the flash crowd, readers supplied 98% of the bytes. Their CPU was at 70% (median), their downlinks at 159 Mbit/s, and
a tenth of their uplinks at 195 Mbit/s or more.

The rehearsal on 100 hosts had hidden this: its 30 readers gave a p99 of 1.07 in the flash crowd, the quiet phase and the
shutdown. It also ran an earlier scheduler, with BBR, so the first guesses were CUBIC and the zone penalty. Both were
wrong. During the audit, eight groups of about 37 idle readers each read one 1 GB file, all at once:

| client | p50 of each group | max |
|---|---|---|
| Unchanged | 1.346, 1.361 | 1.49 |
| BBR on the readers' sockets | 1.333, 1.352 | 1.43 |
| All readers in one zone | 1.331, 1.396 | 1.44 |
| Request window of 100 to 200 ms instead of 20 to 80 ms | **1.159, 1.158** | 1.19 |

The request window (`scheduler/window.rs`) is therefore the measured bottleneck. The likely mechanism, not measured: it
treats all queueing delay as that of the reader's downlink and shrinks, but in a swarm the queues are on the uplinks.
The wider window was not tried on links with short queues, where the narrow one prevents losses, and this run's figures
are without it. About 0.05 of each figure above is the 2 s until the first byte. That delay appeared when hundreds of
readers started at once (0.3 s otherwise), and this network delays the first packet between two hosts.

## Smaller findings

- Concurrent uploads do not all reach their holders directly. With ingress oversubscribed 1.2 times, writes had a slowdown
  of 2.7, and the median host pulled 31 of its 438 chunks afterwards (54 on 100 hosts).
- Reads of 1 to 8 MiB first shared a record file with the large ones and gave a p99 of 3.3, which was their start-up time.
  They now have their own file and are reported in seconds: p50 0.45, p99 1.04.

## 10 hosts

- **Power cuts.** All 10 hosts lost power and their unsynced writes 22 times, under 10 writers. The last acknowledgement
  came at most 0.5 s before each of the 21 timed cuts. All 1,250 acknowledged files were intact after the last cut.
- **The package.** Installation, a volume, a user, a mount, `retire` and a rolling restart of 9 peers: 246 reads, none
  failed. The hosts had no systemd, so the unit's command was started by hand as the service's user.

## 120 hosts, after the rate floor

One run at commit c6bb81a, which has the changes of [crowds.md](crowds.md). To reproduce the popular file on fewer hosts, 57 of
the 120 read, with a Zipf exponent of 2.5, so three quarters of the reads were of one file with about 40 concurrent readers. On
1,000 hosts that file had a sixth of the reads. `docs/performance.md` has the table.

**The p99 in the shutdown was again 1.42.** The popular file had a p50 of 1.083 and a p99 of 1.49; on 1,000 hosts, 32
concurrent readers had 1.046 and 1.31, and 64 had 1.129 and 1.60. So the large gain for a staggered start does not show in this
closed loop, which starts a new read of the file only every 1.4 s.

The tail now follows the host, not the position in the file:

- Three readers' hosts also served the plain TCP transfers, which was a mistake in the set-up. Without them the p99 was 1.19
  instead of 1.36 in the quiet phase, and 1.34 instead of 1.42 in the shutdown.
- Of the 14 slowest reads, 12 ran on a host whose one core was at least 85% busy, tunnel included. Reads on hosts below 80% had
  a p90 of 1.13 and a p99 of 1.30.

A reader that falls short keeps serving others at the full rate of its uplink, which about doubles its CPU time. The next thing
to try is to serve less while the rate floor is high.

The hosts lacked `nft`, so the script's shutdown failed and left a quiet phase of 600 s. The 24 hosts were then destroyed from
outside, within 162 s, and did not return. `start-peers` now checks for the tools. Four chunks lost all 6 original holders and
survived through repair.

## 200 hosts, after the count of requests in transit

The diagnosis above was wrong for that run: the slow reads waited behind their own uplinks ([request-transit.md](request-transit.md)).
One run at commit 06a7341 repeated its workload, with 60 readers and all phases, shortened except for a shutdown of 420 s.

| phase | reads | p50 | p90 | p99 | max |
|---|---|---|---|---|---|
| Flash crowd of 60 | 60 | 1.064 | 1.067 | 1.072 | 1.07 |
| Quiet | 157 | 1.071 | 1.148 | 1.219 | 1.22 |
| 160 peers power off | 489 | 1.101 | 1.193 | **1.277** | 1.42 |
| Repair | 155 | 1.100 | 1.168 | 1.310 | 1.42 |
| Return | 145 | 1.116 | 1.205 | 1.310 | 1.34 |
| Pauses and a network cut | 141 | 1.110 | 1.231 | 1.290 | 1.34 |
| Audit | 40 | 1.009 | 1.014 | 1.022 | 1.02 |
| Flash crowd of all 200 hosts | 200 | 1.195 | 1.198 | 1.206 | 1.21 |
| The same shutdown in 190 s, at 130 Mbit/s | 179 | 1.047 | 1.076 | **1.098** | 1.15 |

No read failed and no promise was violated, also among 103 writes, 26 deletes and 618 reads of small files. Nine chunks had 2 copies at
the end of the shutdown and none 90 s later. From the return on, all 14,521 had 6, and the audit saw no pull and no drop.

The slow ramps and the full uplinks are gone from the tail. This time it is the core: the slowest reads ran on hosts that were 92 to 99%
busy while they sent only 10 to 160 Mbit/s. The same work had taken about 50% of a core on a cluster of 40, so these machines
were slower, or shared their processors.

| the host's core during a read in the shutdown | reads | p50 | p99 |
|---|---|---|---|
| Below 70% | 40 | 1.045 | 1.153 |
| 70 to 80% | 100 | 1.067 | 1.193 |
| 80 to 90% | 176 | 1.095 | 1.219 |
| Above 90% | 173 | 1.153 | 1.304 |

A correlation had misled once, so the last row of the first table is the experiment: the same hosts, files and readers on slower
links. It had no writer and no plain TCP, and its departures were twice as frequent.

# Half of the hosts reading from cold, capped disks

These runs followed the block server and the cache. All are measured, with a user's credential and every byte checked. Disks were capped
at about 150 IOPS and 150 MiB/s for each Gbit/s of the link, and chunks were evicted from the page cache every 2 to 5 s. **The cap is not
a spinning disk:** it is a cgroup limit with no seek time, and reads and writes each have their own budget. Cache writes and repair
therefore cost readers less here than on a real disk.

## Power cuts on 10 hosts

Commit f11449f. All hosts lost power and their unsynced writes 7 times. In 6 of the rounds each host had one writer with `put` and one on
a mount. All 403 acknowledged files were intact, 164 of them acknowledged by `fsync` on a mount, and no interrupted write left a wrong file.

## 40 hosts at 1 Gbit/s

Four cores and one peer on each host, 40 files of 1 GiB, `run-host run-table`. Each disk delivered 1.25 Gbit/s, so their roofline is
50 Gbit/s. The order was 8004884, default, no cache, and then the same again; the new code was 66fbd16 with 512 assigned blocks. There
were two runs of each, not three. Cells are p50 / slowest, and no read failed.

| readers | 8004884 | default | `cache-size = 0` |
|---|---|---|---|
| 4 | 0.93 / 0.97, 0.93 / 0.98 | 1.07 / 1.12, 0.99 / 1.11 | 0.99 / 1.11, 1.07 / 1.12 |
| 10 | 1.11 / 1.21, 1.13 / 1.21 | 1.00 / 1.11, 0.99 / 1.10 | 0.97 / 1.11, 1.00 / 1.14 |
| 10, through a shutdown (40 reads) | 1.13 / 1.25, 1.12 / 1.26 | 0.99 / 1.14, 0.97 / 1.13 | 0.98 / 1.14, 0.96 / 1.15 |
| 20 | 1.76 / 1.92, 1.75 / 1.96 | 1.09 / **1.28**, 1.09 / **1.30** | 1.06 / **1.17**, 1.05 / **1.22** |
| 40 | 3.82 / 4.14, 3.73 / 4.10 | 1.16 / 1.32, 1.16 / 1.31 | 1.17 / 1.32, 1.19 / 1.36 |
| 20 on one file | 1.08 / 1.13, 1.07 / 1.11 | 1.04 / 1.19, 1.04 / 1.21 | 0.95 / 1.12, 1.00 / 1.14 |
| Sum of the 40 readers' rates, Gbit/s | 11.4, 11.7 | 34.5, 34.6 | 34.3, 34.1 |
| Disk bytes for each byte, 20 readers | 2.04, 2.05 | 1.14, 1.11 | 1.08, 1.09 |

About 11% of the bytes came from the reader's own disk. Two rows got worse in the tail: 4 readers, and one file with the cache. The slowest
of 20 readers misses 1.15. Plain TCP misses it too on these tunnels. With 20 pairs, one flow had 1.77 / 3.31, and four flows for each
reader had 1.08 / 1.24; with 40 readers, four flows had 1.09 / 2.02. Why the cache adds 0.1 to the slowest read was not traced. It raised the
busiest host's CPU from 62% to 75%.

That one flow is slower than the link also explained the first results. With four chunks assigned, a reader has too few sources at a time.
One run each without a cache, except for the first row:

| change | 20 readers | 40 readers | disk bytes |
|---|---|---|---|
| 256 assigned blocks | 1.19 / 1.47, 1.16 / 1.43 | 1.27 / 1.66, 1.29 / 1.52 | 1.12 to 1.15 |
| **512, which was kept** | 1.07 / 1.20 | 1.18 / 1.40 | 1.10 to 1.13 |
| 512, and `LATER_WORD_COST` 0.1 | 1.08 / 1.18 | 1.17 / 1.51 | 1.10 |
| 512, and a rate floor of up to 256 blocks | 1.07 / 1.16 | 1.17 / 1.30 | 1.23 to 1.26 |
| 384, that floor, and hedges charged twice | 1.09 / 1.20 | 1.20 / 1.37 | 1.20 to 1.24 |

The first guess for the slow single flow was BBR, and it was wrong: CUBIC gave 1.77 against 1.87.

## 200 hosts at 130 Mbit/s

One core and 4 peers on each host, disks of 19.5 MiB/s and 20 IOPS (measured: 162 Mbit/s), 80 files of 1 to 2 GB, 100 readers with Zipf
popularity and 4 writers. Plain TCP on idle links had a p99 of 1.008.

| phase | first run: reads, p50, p99 | second run |
|---|---|---|
| 100 readers of one file | 100, 1.145, **1.369** | 100, 1.062, 1.085 |
| 40 hosts power off in 3 minutes | 280, 1.061, **1.175** | 244, 1.046, 1.116 |
| The same, reads with under 10% from their own host | 277, 1.062, 1.175 | 225, 1.049, 1.116 |
| Bytes from holders on other hosts | 83% | 69% |
| Plain TCP meanwhile, from a host that also serves reads | 17, 1.35, 1.87 | 14, 1.35, 1.62 |
| Return | 156, 1.072, 1.184 | |
| 10 hosts paused, 20 cut off | 166, 1.052, 1.173 | |

The first run was c06f5f7 with the cache scaled to 102 MiB. No read failed and no promise was violated, also among 41 writes, 13 deletes
and 338 reads of small files. The shutdown left 8 chunks with 1 copy and 166 with 2; 30 s later 3 had 2. All 28,981 had 6 copies both 2 and
4 minutes after the faults. The disk caps ended halfway through its audit.

The second run had the default cache, 512 assigned blocks, the fix below, and peers that had been restarted under the link limit. Their
effects were not separated. No read failed, every chunk had 3 to 6 copies 2 minutes after the shutdown, and a read from the host's own
cache had a slowdown as low as 0.03. Release 8004884 was not run on 200 hosts.

**The crowd's tail was a relay on the reader's own host.** The slowest readers received 129 Mbit/s throughout and still had 1.29. The
suspects were hedges and spurious retransmissions, but the surplus was a quarter of the file, which is one relay's stripe. Only the peer
with the cache's socket sees the host's downloads, so the other three thought that the host was idle. They now refuse to relay.

The 4 peers of a host take each other for the disk's owner. That was left on, and the second run met the goal with it.

## 1,000 hosts at 120 Mbit/s

One run at 1f4154f: one core and 4 peers on each host, 400 files of 1 to 2 GB (601 GB, 143,397 chunks), 500 readers with Zipf popularity and
4 writers. The dataset is 1% of 60 TB, so the cache was 512 MiB. Disks were capped at 18 MiB/s and delivered 151 Mbit/s. They had 20 IOPS
instead of 18, because a cap of 18 gave only about 10 in a test. The peers were restarted after the preload, under the link limit.

| phase | reads | p50 | p90 | p99 | max | plain TCP p50, p99 |
|---|---|---|---|---|---|---|
| One file, disks uncapped for the first 10 to 50 s | 300 | 1.069 | 1.080 | 1.090 | 1.13 | 1.006, 1.030 (idle) |
| First read of each reader | 500 | 1.050 | 1.106 | 1.156 | 1.27 | 1.28, 2.10 |
| 200 hosts power off silently in 600 s | 3,192 | 1.064 | 1.122 | **1.189** | 1.28 | 1.35, 2.24 |
| The same, reads with under 10% from their own host | 3,153 | 1.064 | 1.122 | **1.189** | 1.28 | |
| Repair | 926 | 1.075 | 1.141 | 1.208 | 1.28 | 1.44, 2.57 |
| Audit: 400 different files at once, on 800 hosts | 400 | 1.027 | 1.039 | 1.054 | 1.25 | |
| One file again, with capped disks, on 800 hosts | 300 | 1.134 | 1.136 | 1.150 | 1.17 | |

**The shutdown missed 1.15, and so did the capped crowd, with 1.1503.** The caps were applied late, so the crowd was repeated after the audit, on a
file of 1.08 GB that the audit had read. In the shutdown, holders on other hosts supplied 75% of the bytes, readers and caches 24%, and the own host 1%.

No read failed and no promise was violated, also among 76 writes, 20 deletes and 654 reads of small files. The shutdown left 251 chunks
with 2 copies and none with fewer. With those hosts still off, 9 remained after 90 s and none after 220 s, and the counts then stayed the
same. Three VMs were lost late in the run; every reader's records were collected. The largest peer had 240 MiB resident.

The disks and the cores were not the limit: in the shutdown their p99 samples were 102 of 151 Mbit/s and 77%. The slowdown follows the
reader's own uplink, which serves other readers as a holder and as a sharing reader:

| the host's upload during the read, Mbit/s | reads | p50 | p99 |
|---|---|---|---|
| 20 to 40 | 438 | 1.037 | 1.116 |
| 40 to 60 | 677 | 1.046 | 1.146 |
| 60 to 80 | 767 | 1.063 | 1.144 |
| 80 to 100 | 846 | 1.085 | 1.186 |
| 100 to 120 | 375 | 1.106 | 1.245 |

Of the 120 reads above 1.15, 107 ran on a host that sent at least 80 Mbit/s, and 67 were of the most popular file. That file had a p99 of
1.242, the others 1.167. The p99 rose from 1.154 to 1.230 as hosts left. This is a correlation, and one has misled before. The experiment
to run next is to keep the uplink of a downloading host below its capacity, so that its requests and acknowledgements do not queue.

## Is the reader's own uplink the cause?

50 single-core hosts at 130 Mbit/s with capped disks, of which 35 read 24 files with a Zipf exponent of 1.3, so that uplinks carried 68% on average.
Each variant ran on all hosts for 40 to 50 s, once. The figure is the useful share of a reader's link in windows of 6 s without local blocks,
100 to 190 windows each. The two unchanged runs show the noise.

| variant | mean | mean of the worst tenth | retransmissions a second |
|---|---|---|---|
| Unchanged; again | 0.957; 0.948 | 0.890; 0.826 | 34; 37 |
| **The host's uplink limited to 118 Mbit/s, with its queue in the host** | 0.942 | 0.845 | 27 |
| BBR at the sources | 0.854 | 0.619 | 172 |
| A rate floor of at most 24 blocks; at least 20; without its lower target | 0.927; 0.955; 0.956 | 0.847; 0.876; 0.882 | 12; 42; 51 |
| Queueing delay counted 5 times as much; 20 times | 0.959; 0.957 | 0.905; 0.910 | 40; 33 |
| A zone cost of 3 targets instead of 20 | 0.957 | 0.915 | 36 |
| 768 assigned blocks, in almost any order | 0.949 | 0.844 | 37 |
| **Own backlog in a holder's cost, moved requests, hedges beyond the slack** (kept) | 0.958 | 0.905 | 39 |
| That, and sources report their host's uplink utilization (six weightings) | 0.952 to 0.962 | 0.880 to 0.915 | 38 to 46 |

The correlation was reproduced: the share fell from 0.976 to 0.925 as the host's upload rose from below 50% to above 85%. But limiting the uplink
made it worse, because the worst readers then lacked holders. Reporting the utilization gained nothing beyond the noise, and was not built.

What the traces show is loss. A host retransmits 30 to 50 packets a second, of about 200 full ones, because the network's queues hold about 100 ms and
its packets are 60 kB. A connection's window is then a few packets, and a full uplink adds up to 100 ms to the round trip of every
acknowledgement, so each connection carries a tenth or a fifth of the link. More requests cannot help such a reader, and fewer leave it short of its
share of the sources. Duplicates were under 0.5% and the cores about 55% busy.

## Open findings

- On 10 hosts whose cores were saturated by 10 concurrent `put`s, 11% of the chunks had 7 to 15 copies. The disks were capped right
  afterwards, and stayed saturated for over a minute with little traffic, most likely by the witnesses' re-hashes. Five reads in that time
  had 1.76. The later change that keeps holders with saturated disks in the chain was not tried on this case.
- A write of 1 to 8 MiB took 7 s (median) at 20 IOPS beside the readers on 200 hosts, and 10 s, at most 25 s, on 1,000.
- `fsck` of the 400 files on 1,000 hosts had not finished when it was stopped after 20 s.

## 40 hosts again, at 7650ed5

This followed the endgame and the changes for caches in [cold-disks.md](cold-disks.md). `docs/performance.md` has the table: three runs
each with and without the cache, alternately, on one cluster. Its column for release 0.1.0 is from the earlier cluster above. The shutdown
took 20 s instead of 30. The slowest of 20 readers with the default cache fell from 1.28 and 1.30 to 1.04, 1.09 and 1.05, but the
machines differed too, and plain TCP was not measured again. With all 40 reading, single reads had 1.70 and 1.48; they were not traced.

On 10 hosts, the same commit lost power twice under 20 writers. All 237 acknowledged files were intact, 109 of them written on a mount.

# Power cuts of release 0.3.0

**The question.** The write-ahead log, packs and the mount's commit queue are new, and only the simulator has dropped their unsynced writes, on a modelled disk. A kill on one machine keeps the page cache.
Do they survive real power cuts of all hosts at once? Ten VMs are the fewest that `scripts/run-host` takes.

**The result,** measured at 096b7646 without link-time optimization: 40 peers on 10 VMs of 2 cores, with 1,500 disk operations a second and 200 Mbit/s each.

- All hosts lost power 6 times, each under 4 writers: large and packed files, with `put` and through a mount. All 1,943 acknowledged files were intact, and no interrupted write left a wrong file.
  `fsck` then found at least 4 copies of every chunk.
- On each host a job wrote its result to a mount and exited while all peers were down, and a log had been open for 70 s without `fsync`. After a further power cut, the next mount committed all 10 results whole.
  Each log was a recovery file without a gap, which ended 8.5 to 9.4 s before the writer's last second. The promise is 30 s.
