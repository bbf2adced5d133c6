# Mount performance

Measured with `TESTBED_COPY_COUNT=6 testbed/benchmark-mount --system heronfs_mount|moosefs|seaweedfs`: 8 peers, 6 copies, tmpfs,
one thread, 512 MiB files, 3 alternating runs, median (range). The 32-vCPU machine was heavily overloaded (load average 77 to 102),
so the absolute rates are low and a round trip is expensive; compare the columns.

| workload | heronfs | MooseFS 3.0.117 | SeaweedFS 4.18 |
|---|---|---|---|
| sequential write, MB/s | 164 (163-243) | 145 (136-172) | 91 (68-130) |
| sequential read, MB/s | 546 (416-863) | 330 (257-466) | 539 (419-542) |
| mapped read, MB/s | 430 (396-739) | 404 (91-459) | 469 (293-524) |
| 4 KiB random reads/s | 1,665 (848-3,096) | 1,278 (1,168-1,397) | 589 (516-614) |
| 4 KiB random writes/s (2,000, then fsync) | 575 (551-801) | 3,323 (2,494-3,454) | 1,002 (904-1,123) |
| 4 KiB files created/s | 51 (49-64) | 68 (67-115) | 53 (38-54) |
| 4 KiB files read/s | 115 (95-163) | 384 (323-421) | 124 (122-168) |
| entries listed with stat/s | 11,439 (5,166-12,091) | 26,929 (20,687-34,423) | 10,374 (5,737-14,276) |
| files deleted/s | 107 (98-112) | 1,585 (1,569-2,291) | 181 (166-196) |

## Listing with stat

The first comparison (one run) showed this as the worst gap: 536 entries/s against 40,835 and 11,610. Each `stat` was a
linearizable read of the index, after one FUSE request for each path component. Two changes were made together and not measured
apart: the first `stat` of an entry is answered from the listing while its directory is open, and the kernel keeps directory
names for 1 s. The design had all kernel timeouts at 0; a directory name carries no data or attributes, so the freshness bound
is unaffected.

## Small sequential reads

`dd` of a 2 GiB file, with a fresh daemon for each run; medians of 3 alternating runs at load average 94 to 134.

| variant | 128 KiB reads: MB/s | daemon CPU s | 1 MiB reads: MB/s |
|---|---|---|---|
| before | 412 | 4.4 | 523 |
| only: extend the read-ahead in eighths | 407 | 4.3 | 577 |
| only: serve cached blocks without a stream | 490 | 4.5 | 652 |
| only: vectored reply, no concatenation | 378 | 5.1 | 505 |
| all three | 535 | 3.7 | 876 |
| all three, and 2 FUSE threads instead of 8 | 715 | 3.3 | 763 |

Runs of one variant differed by up to a factor of 1.8, so the single changes are within the noise, and only the combination is
clearly better. The guess that the two-block prefetch requests were the main cost was not confirmed. The goal of 1.5 GB/s was not
reached under this load; the best single run was 1.1 GB/s.

## On an idle machine

Median µs of one system call on 8 loopback peers: `fstat` 36, a linearizable `stat` 980, the first `read` of a 4 KiB file 580,
`unlink` 2,790, `close` of a new file 5,020. So small files cost round trips, and the mount can only save some.

| change | effect, alone |
|---|---|
| The lookup of a small file opens it | `open` costs one index read, as `stat` does: 956 against 982 µs. Before, under load, 3,400 against 1,990. |
| A listed entry answers more than one lookup | `ls -l` follows each `stat` with `getxattr`, which asked the index. `ls -lR` of 2,207 entries: 8.6 s (loaded) before, 0.42 s (idle) after. The benchmark's `scandir` never showed this. |
| An unlink discards one listed entry, not all | `rm -r` of 2,207 entries: 1.9 ms each, against 2.8 ms for an `unlink` by name. |
| The kernel keeps a file's attributes for 50 ms | Saves the request after each lookup. No gain could be measured: the benchmark's listing takes only 40 ms. |

### 128 KiB reads

`dd` of 2 GiB, six runs of each variant in two rounds, GB/s:

| variant | 2 session threads | 1 thread |
|---|---|---|
| Blocking | 0.82 to 1.1 | 0.88 to 1.3 |
| Polling for 250 µs between back-to-back requests | **1.2 to 1.4** | 1.0 to 1.5 |

Polling costs 12% more CPU in the daemon. What remains of each request is the kernel's copy and page pinning, about 30 µs, and
the wake-up of the caller. The guess that the scheduler's lock was the cause was wrong: with the read-ahead in a task, and a
handover that needs no such lock, the blocking variant was no faster (0.86 to 1.6 before). The task stayed, because strides and
the prefetch during an election use it. Files of 64 MiB or more now report an `st_blksize` of 256 KiB, which `cat`, `cp` and
Python follow. 1 MiB gives about 3 GB/s, but Python would fetch 1 MiB after each seek: 42 ms at 200 Mbit/s.

With that size, `cat` of 2 GiB gave 1.57, 1.98 and 1.87 GB/s, beside 1.27, 1.44 and 1.36 for `dd` with 128 KiB.

### Strides

Read-ahead of 4 times a run's length fetched 8 MiB beyond each 2 MiB frame of a strided read. It now stops at the length of
earlier runs, and fetches the next records of a constant stride. In a replay, 100 scattered frames waste at most 32 MiB, and a
column of 200 rows misses 3 times (simulated). Loopback cannot show this gain, and it was not measured on a slow link. A wrong
lead: `dataset[::4]` took 3.6 s for 128 MB, but HDF5 is as slow on a local file.

### Small files: the fetch during the quorum read

A small read was three steps in turn: the linearizable read, the lookup of the holders and the fetch. The last two now start on a
tentative answer, as a short `cat` does. A lookup cannot tell `open` from `stat`, so it does that only if the previous lookup led to a
read; the open of a listed file of up to 1 MiB always does. It costs one more query, which needs no round.

Release builds that differ only in this, alternately, on 4 cores of a loaded machine:

| measured | before | after |
|---|---|---|
| `benchmark-mount --file-mib 16`, small files read per second, 5 runs | 297, 238, 235, 308, 327 | 348, 443, 350, 410, 457 |
| Open, read and close of 4 KiB, median µs, 3 runs | 2,233, 2,199, 2,778 | 1,401, 1,526, 1,276 |
| `tar` of 400 such files, per second | 472, 538, 503 | 643, 580, 791 |

### Deletes: no round can go

The kernel looks a name up before `unlink`, and that request is the same as for `stat` and `open`, which must be linearizable.

| option | result |
|---|---|
| No broadcast of the commit index (`skip_bcast_commit`) | 181, 217 and 162 deletes a second against 179, 218 and 177 (development builds, loaded). The next heartbeat carries it anyway. |
| Let the kernel keep file names | Not built: an `open` could miss an acknowledged write. |
| Leader leases | Not built. They would remove the lookup's heartbeat round, and make every election wait for a lease. |

A delete cost about 7 ms of CPU over 8 voters and the mount, 56% of it on the index threads.

## The night

`night.toml`, seed 1, idle, one run each; slowdown of the reads that overlap the shutdown.

| code | mount: p50, p99 | S3: p50, p99 |
|---|---|---|
| Read-ahead from the second read | 1.034, 1.082 | 1.018, 1.043 |
| Read-ahead from a first read of 512 KiB or more, and a changed request window | 1.019, 1.076 | 1.021, 1.051 |

The two changes were not measured apart. Why the mount's tail is 2 to 4% above that of S3 is not known.

## After the new file model

With the new file model, block server and index, 8 of the 9 figures of `benchmark-mount` were 16 to 78% below 8004884. Each change below was
then reverted alone from 41aebad. One cluster for each build ran at the same time, and the builds took turns in random order: 11 rounds
of 200 files, or 5 for the edit. They had no LTO, and the load average was about 105. Builds that cannot differ in a workload differed
by up to 18% in its median, so the CPU time and the context switches are the better evidence.

| change | workload | per second: without, with | cost of one operation: without, with |
|---|---|---|---|
| One stream for an edit's base blocks (669c12d) | Random writes | 4,805, 5,669 | The mount's CPU time is equal |
| Park the second session thread (8b0802b) | 4 KiB writes without a commit | 21,288, 25,863 | 0.94, 0.20 context switches and 48, 35 µs of the session threads |
| Look up the next placement during a commit (ccade1e) | Creates | 141, 168 | One round trip leaves the critical path |
| Followers apply in batches (d57fe3b) | Creates | 149, 168 | 6.5, 5.0 ms of the index threads |
| The next write carries the commit index (12d2e72) | Deletes | 193, 207 | 109, 82 context switches of the control and index threads |
| `pidfd_open` instead of `/proc` (39c75fc) | Creates | 158, 168 | 0.73, 0.66 ms of the session threads, which is 1% of a create, for 4 lines |
| Poll also after a reply from a task (not kept) | Small reads | 498, 492 | Equal |

The changes to the read path (7033f79, f7eb02c, d14572f and b5d4a63) were measured only together. dc3aaff concerns the host cache, which
this benchmark turns off.

Random reads were 24 and 22% below 8004884 in two series of three alternating runs of `benchmark-mount`, but 1,880 against 1,853 and 1,684
against 1,878 a second in interleaved rounds. Those had no sequential reads before them. The cause of the difference was not found.

One comparison misled. A build without LTO was 13 to 29% below 8004884, which has LTO, in random reads and every small-file
workload. With LTO, listings and deletes were equal, and in two series creates were 22 and 10% lower and small reads 14 and 3%.

### Small reads against MooseFS

Medians of 7 interleaved rounds of 200 files, per second, at a load average of 95:

| | heronfs | 8004884 | MooseFS |
|---|---|---|---|
| Open, read and close | 557 | 574 | 796 |
| `stat` alone, which is one quorum read | 608 | 748 | |

The quorum read alone takes longer than the whole read of MooseFS, so no prefetch can close the gap. With 8 voters it costs 47 context switches.
Sending its heartbeat round only to a majority would save 3 of 7 followers, and needs a hedge for a silent one. That was not built.

## Idle descriptors and stalled streams

`heronfs dev` with 3 peers on tmpfs, release builds, three alternating runs at a load average of 100 to 260. Each idle descriptor has read
128 KiB, and `dd` then reads 512 MiB of another file. Memory is the daemon's `RssAnon`, which includes the block cache of 144 MiB.

| | 2f754a7 | 8004884 |
|---|---|---|
| No idle descriptor, before; after, MiB/s | 2,225, 1,959, 2,508; 1,201, 1,680, 1,380 | 1,766, 2,497, 2,451; 2,355, 1,634, 2,731 |
| 4,000 idle descriptors, MiB/s | 1,865, 2,291, 2,334 | 28, 33, 29 |
| A mount with 512 stalled sequential readers, MiB | 153, 154, 154 | 162, 162, 162 |
| An S3 endpoint with 16 stalled GETs, MiB | 153, 154, 156 | 329, 328, 327 |
| The same with 512 | 325, 323, 365 | 685, 687, 687 |

Neither the slower read just after the 4,000 closes nor the 0.35 to 0.4 MiB for each further S3 connection was traced.

## Remaining gaps

- **Random writes.** 2,000 writes of 4 KiB touch about 1,780 of the 8,192 blocks of the file, so the commit uploads 116 MB instead of 8. At the sequential
  rate of 458 MB/s, that allows 7,900 a second (computed). Closing the gap needs holders, caches and sharing readers that serve a block with
  its overwritten 1 KiB BLAKE3 leaves replaced by their hashes. That changes the read protocol and the capabilities, and was not built.
- **A delete** is a linearizable lookup, which the kernel sends first, and a Raft commit on at least 3 peers. MooseFS changes
  the memory of one master. The kernel serializes the deletes, creates and renames of one directory, so they cannot be batched.
- **`git` and `pip`** pay several such round trips for each file. Under load, a local clone with 2,657 loose objects and an
  install of NumPy and h5py took a minute each. Caching names would weaken what an `open` sees, and was not built.
