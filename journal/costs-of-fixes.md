# What the fixes of 0.2.0 cost

9e1822f (0.1.0 at feature level 1) against 60cc958 (0.2.0 at feature level 2). Except in `disks`, later fixes were not measured; they include changes to
the pace of repair, to the mount's mappings and to the check of locks after an upload.

## Method

Release builds on a 32-vCPU AMD EPYC guest that ran nothing else. The commits alternated, 9e1822f first, three times each. Run N was:

```sh
cargo build --locked --release -p heronfs -p heronfs-bench && export PATH=$PWD/target/release:$PATH
TESTBED_WARM_CACHE=1 testbed/run testbed/workloads/disks.toml --system heronfs --seed N --set duration_s=75 --settle-timeout-s 0 --json-summary
TESTBED_COPY_COUNT=6 testbed/benchmark-mount --system heronfs_mount
python3 tests/benchmark_locks.py --rounds 1 target/release/heronfs
TMPDIR=/dev/shm heronfs-bench loopback --peers 8 --size 2GiB
```

Index writes were timed last: 100 consecutive calls each of `mkdir`, `rename` and `rmdir` by one thread, on a mount of `heronfs dev --peers 6` on tmpfs.

**The guest's host was busy.** The vCPUs waited for it for 666, 626 and 153 s in the runs of 9e1822f, and for 1,191, 269 and 18 s in those of
60cc958; a run took about 305 s. One binary's figures differ by up to a factor of 1.8, so three runs cannot establish a change of 10% to 20%.

## `disks`

| figure, seeds 1 to 3 | 9e1822f | 60cc958 |
|---|---|---|
| Reads | 403, 408, 411 | 400, 408, 410 |
| Failed reads, violations and crashes | 0, 0, 0 | 0, 0, 0 |
| p50 | 1.036, 1.044, 1.034 | 1.044, 1.040, 1.033 |
| p99 | 1.085, 1.116, 1.077 | 1.105, 1.087, 1.097 |
| Slowest read | 1.101, 1.162, 1.116 | 1.151, 1.110, 1.120 |
| MB/s | 705, 691, 712 | 702, 695, 710 |
| Disk bytes for each byte | 1.120, 1.123, 1.111 | 1.123, 1.120, 1.124 |
| Bytes from the reader's host | 6.6%, 5.5%, 7.2% | 7.1%, 5.5%, 6.1% |
| Core-seconds per GB | 15.4, 17.8, 16.6 | 18.1, 17.3, 15.6 |
| Steal time, cores | 1.8, 4.4, 0.7 | 5.3, 2.8, 0.1 |
| From the last departure to 3 copies of every chunk, s | 2.2, 2.5, 2.6 | 2.5, 1.8, not before the load ended |
| Largest peer 3 s after the preload, MiB resident | 15.0, 16.6, 16.9 | 32.0, 23.8, 32.0 |

Part of the memory was that of [cancelled fills](bugs/cancelled-fills-keep-memory.md). `disks` alone was repeated in the same way with 8f525b0,
which frees them. The vCPUs waited for 51, 30 and 5 s in the runs of 9e1822f, and for 41, 44 and 32 s in the others.

| figure, seeds 1 to 3 | 9e1822f | 8f525b0 |
|---|---|---|
| Reads | 402, 414, 407 | 401, 416, 408 |
| Failed reads, violations and crashes | 0, 0, 0 | 0, 0, 0 |
| p50 | 1.035, 1.033, 1.036 | 1.034, 1.034, 1.035 |
| p99 | 1.076, 1.082, 1.083 | 1.090, 1.097, 1.094 |
| MB/s | 703, 707, 707 | 704, 711, 700 |
| Disk bytes for each byte | 1.121, 1.114, 1.121 | 1.126, 1.117, 1.113 |
| Bytes from the reader's host | 6.5%, 6.7%, 5.9% | 6.1%, 7.5%, 5.0% |
| From the last departure to 3 copies of every chunk, s | 1.9, 2.3, 14.2 | not before the load ended, 8.1, not before the load ended |
| Largest peer 3 s after the preload, MiB resident | 15.6, 15.3, 15.2 | 21.1, 24.2, 19.8 |

The rest was that of cancelled repairs. A third series has that fix (a8280dd), `duration_s=95`, and the count of chunks that need repair. Its
build also had a [longer lease for starved guests](bugs/growth-on-one-core-makes-surplus.md), which was not kept; this workload's holders are not
starved. The vCPUs waited for 63, 2 and 82 s in the runs of 9e1822f, and for 2, 3 and 466 s in the others.

| figure, seeds 1 to 3 | 9e1822f | 0.2.0 |
|---|---|---|
| Reads | 518, 523, 519 | 512, 525, 520 |
| Failed reads, violations and crashes | 0, 0, 0 | 0, 0, 0 |
| p50 | 1.033, 1.034, 1.036 | 1.034, 1.035, 1.037 |
| p99 | 1.080, 1.077, 1.089 | 1.084, 1.082, 1.088 |
| MB/s | 719, 704, 710 | 712, 710, 714 |
| Chunks below 3 copies, 2 to 3 s after the last departure | 25, 0, 0 | 0, 2, 0 |
| From the last departure to 3 copies of every chunk, s | 12.4, 3.0, 1.7 | 2.1, 7.0, 2.4 |
| Largest peer 3 s after the preload, MiB resident | 14.9, 16.8, 15.8 | 16.5, 16.3, 16.4 |

### Repair under this load

No run shows a slower or a stuck repair in 0.2.0. A time of 2 to 3 s is that of one poll, and means that no chunk needed repair by then. Peer IDs
are random for one seed, and about one of the 60 segments loses 4 of its 6 holders in a run. On a busy link its repair gets 4% of the rate, in both
releases, which is about 2 minutes for a whole segment (calculated). The earlier series stopped looking after 10 to 15 s. That probably explains
their three unfinished repairs; they left no trace to prove it.

To force repairs, 12 of 30 peers powered off beside 10 readers, on 60 Mbit/s links and 3 cores of a busy machine. 0.2.0 was a test build.

| run | chunks below 3 copies at the first poll | course |
|---|---|---|
| 9e1822f | 36 | None after 20 s. |
| 9e1822f | 35 | 3 after 42 s, when the run was stopped. The slowest segment gained a chunk every 4 s. |
| 0.2.0 | 8 | None after 8 s. |
| 0.2.0 | 23 | 3 after 54 s, when the load ended. The slowest segment gained a chunk every 6 s. |

Four runs cannot exclude a difference of that size.

## One client

The change is that of the median time for the same work, so a positive one is a slowdown. Among those above 10%, only the sequential write is slower
in every run of 60cc958 than in every run of 9e1822f.

| `testbed/benchmark-mount` | 9e1822f | 60cc958 | change |
|---|---|---|---|
| Sequential write, MB/s | 451, 413, 438 | 373, 365, 405 | +17% |
| Sequential read, MB/s | 1208, 711, 774 | 827, 709, 791 | -2% |
| Mapped read, MB/s | 1093, 1044, 1005 | 943, 907, 1209 | +11% |
| 4 KiB random reads a second | 2238, 1429, 1711 | 1571, 1611, 1755 | +6% |
| 4 KiB random writes a second | 4853, 4317, 3919 | 3952, 3877, 4362 | +9% |
| Small files created a second | 183, 113, 119 | 107, 111, 131 | +7% |
| Small files read a second | 593, 343, 344 | 326, 345, 411 | -0% |
| Entries listed with `stat` a second | 9194, 7354, 7183 | 6286, 6916, 7475 | +6% |
| Files deleted a second | 316, 192, 193 | 184, 182, 233 | +5% |

| `tests/benchmark_locks.py`, mean ms | 9e1822f | 60cc958 | change |
|---|---|---|---|
| `open` and `close` without a lock | 1.03, 1.47, 1.36 | 1.60, 1.70, 1.16 | +18% |
| h5py open and close, the same file | 2.49, 4.34, 3.74 | 4.57, 4.55, 2.70 | +22% |
| h5py open and close, 100 files in turn | 5.44, 9.68, 9.32 | 9.73, 10.11, 6.45 | +4% |
| SQLite insert, rollback journal | 35.4, 58.0, 56.8 | 67.0, 63.0, 40.7 | +11% |
| SQLite select, rollback journal | 6.07, 10.51, 9.86 | 10.98, 10.78, 7.09 | +9% |
| SQLite insert, WAL | 36.6, 53.7, 56.7 | 65.4, 60.9, 47.3 | +13% |
| SQLite select, WAL | 0.08, 0.11, 0.13 | 0.13, 0.11, 0.09 | +0% |

| `heronfs-bench loopback` | 9e1822f | 60cc958 | change |
|---|---|---|---|
| `put` from a pipe, GB/s | 0.646, 0.591, 0.611 | 0.554, 0.586, 0.619 | +4% |
| `put` from a file, GB/s | 0.440, 0.500, 0.508 | 0.502, 0.459, 0.540 | -0% |
| `put -r` of 10,000 files, s | 5.29, 3.17, 3.19 | 3.59, 3.68, 2.84 | +13% |
| `get -r` of 10,000 files, s | 3.49, 3.00, 3.15 | 3.36, 3.23, 2.48 | +3% |
| `cat` to `/dev/null`, GB/s | 2.75, 3.24, 3.20 | 2.89, 2.81, 3.64 | +11% |
| Its core-seconds per GB, reader | 1.360, 1.341, 1.355 | 1.444, 1.476, 1.169 | +7% |
| Its core-seconds per GB, holders | 1.215, 1.234, 1.239 | 1.364, 1.355, 1.034 | +10% |
| First byte, ms | 12.5, 12.0, 13.3 | 13.5, 13.7, 11.5 | +8% |
| 256 KiB range, library, ms | 1.56, 1.76, 1.66 | 1.98, 1.95, 1.42 | +17% |
| 256 KiB range, process, ms | 12.9, 13.2, 12.6 | 14.1, 13.7, 11.3 | +6% |
| 16 KiB write, library, ms | 5.34, 5.29, 5.04 | 5.46, 5.41, 4.24 | +2% |
| 16 KiB read, library, ms | 2.08, 2.30, 2.19 | 2.31, 2.48, 1.76 | +5% |

| index writes through a mount, median ms | 9e1822f | 60cc958 | change |
|---|---|---|---|
| `mkdir` | 4.51, 3.54, 3.69 | 4.19, 4.15, 2.93 | +12% |
| `rename` of a directory | 27.6, 27.7, 27.8 | 28.5, 28.5, 26.9 | +3% |
| `rmdir` | 26.2, 26.6, 26.6 | 27.1, 27.0, 25.8 | +2% |

## The same release on a faster guest

These earlier medians of 0.1.0 show how much depends on the machine.

| figure | feature level 1 | wire protocol 4 |
|---|---|---|
| `cat` to `/dev/null`, GB/s | 5.9 | 5.2 |
| Core-seconds per GB: reader; holders | 0.76; 0.68 | 0.75; 0.65 |
| First byte after process start, ms | 10.0 | 9.9 |
| 256 KiB range: library; process, ms | 0.97; 8.2 | 0.91; 9.0 |
| `put`, 6 copies: from a pipe; from a file, GB/s | 0.97; 0.83 | 1.05; 1.19 |
| One 16 KiB file through the library: write; read, ms | 2.9; 1.1 | 3.0; 1.2 |
| `put -r`; `get -r` of 10,000 files of 16 KiB, s | 2.5; 2.6 | 2.0; 2.5 |

| through the mount | feature level 1 | wire protocol 4 | MooseFS |
|---|---|---|---|
| Sequential write, MB/s | 552 | 568 | 315 |
| Sequential read, MB/s | 1,077 | 1,375 | 640 |
| Mapped read, MB/s | 1,592 | 1,336 | 696 |
| 4 KiB random reads a second | 2,294 | 2,472 | 2,449 |
| 4 KiB random writes a second | 4,650 | 13,446 | 6,723 |
| Small files created a second | 169 | 189 | 179 |
| Small files read a second | 616 | 626 | 948 |
| Entries listed with `stat` a second | 14,088 | 19,738 | 42,068 |
| Files deleted a second | 347 | 403 | 2,365 |
