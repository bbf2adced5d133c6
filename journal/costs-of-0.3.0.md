# What the fixes of 0.3.0 cost

6a71c743 (0.2.0) against c19a958f, which has the mount's page cache and commit queue, digests in confirmations and `fsck`, index transactions in jobs,
the exchange of feature levels, and enrollment. Later commits were not measured.

## Method

Release builds with default settings, on a 32-vCPU AMD EPYC guest that ran nothing else. The commits alternated, 6a71c743 first, three times each. Run N was:

```sh
TMPDIR=/dev/shm heronfs-bench loopback --peers 8 --size 2GiB
testbed/benchmark-mount --system heronfs_mount
TESTBED_WARM_CACHE=1 testbed/run testbed/workloads/disks.toml --system heronfs_mixed --seed N --set duration_s=75 --settle-timeout-s 0 --output result.json
```

Both used the newer testbed and the newer `microbenchmarks.rs`, each with its own library. The vCPUs waited for their host for 268, 4 and 26 s in the runs of
6a71c743, and for 19, 9 and 132 s in the others; a run took about 280 s.

## `disks`

One run takes 210 s, so both interfaces shared it: about half of the readers used each. The rows of one interface come from the history of `--output`, by the parity of `host_index`.
With about 200 reads, such a p99 is the second or third slowest read. No run had only `cat` or only mounts.

| figure, seeds 1 to 3 | 6a71c743 | c19a958f |
|---|---|---|
| Failed reads, violations and crashes | 0, 0, 0 | 0, 0, 0 |
| `cat`: reads | 198, 235, 180 | 203, 235, 179 |
| `cat`: p50 | 1.035, 1.034, 1.032 | 1.032, 1.035, 1.036 |
| `cat`: p99 | 1.100, 1.081, 1.076 | 1.080, 1.113, 1.088 |
| `cat`: slowest read | 1.109, 1.102, 1.079 | 1.082, 1.159, 1.105 |
| Mount: reads | 195, 176, 223 | 208, 187, 240 |
| Mount: p50 | 1.059, 1.055, 1.059 | 1.062, 1.063, 1.075 |
| Mount: p99 | 1.137, 1.133, 1.129 | **1.147, 1.224, 1.153** |
| Mount: slowest read | 1.147, 1.179, 1.160 | 1.201, 1.268, 1.166 |
| All reads: p99 | 1.119, 1.128, 1.124 | 1.131, 1.159, 1.145 |
| First reads: p99 | 1.117, 1.129, 1.124 | 1.137, 1.160, 1.146 |
| MB/s | 687, 696, 694 | 718, 718, 726 |
| Disk bytes for each byte | 1.131, 1.128, 1.131 | 1.086, 1.092, 1.079 |
| Bytes from the reader's host | 5.5%, 6.3%, 5.3% | 9.8%, 9.9%, 11.2% |
| Core-seconds per GB | 17.2, 14.2, 15.2 | 14.6, 16.1, 16.4 |
| Steal time, cores | 2.2, 0.0, 0.0 | 0.0, 0.1, 1.1 |
| From the last departure to 3 copies of every chunk, s | 6.6, 10.9, 2.4 | 11.4, not before the load ended, 2.0 |
| Largest peer 3 s after the preload, MiB resident | 15.6, 16.1, 15.7 | 18.7, 17.3, 17.7 |

**The mount regressed.** Its p50 and p99 are higher in every run than in every run of 0.2.0, and two runs miss the goal of 1.15. The ranges of `cat` overlap.
**The cause was not isolated.** Two guesses, neither tested:

- A first pass now goes through [the page cache](page-cache.md), whose read-ahead is 128 KiB, instead of direct reads of 1 MiB. That may delay the daemon's own read-ahead.
- The page cache probably serves more rereads, as the bytes from the reader's host suggest. The holders' load and the readers' overlap then differ.

The load ends about 10 s after the last departure, and [0.2.0 also had unfinished repairs](costs-of-fixes.md#repair-under-this-load) at that time.

## One client

The change is that of the median time for the same work, so a positive one is a slowdown. The first run of c19a958f is its slowest in nearly every row, for an unknown reason.

| `testbed/benchmark-mount` | 6a71c743 | c19a958f | change |
|---|---|---|---|
| Sequential write, MB/s | 433; 476; 380 | 362; 443; 428 | +1% |
| Sequential read, MB/s | 986; 791; 773 | 871; 1,216; 854 | -9% |
| Mapped read, MB/s | 1,134; 955; 1,050 | 1,017; 1,275; 1,118 | -6% |
| 4 KiB random reads a second | 2,044; 2,123; 1,837 | 1,616; 2,364; 2,298 | -11% |
| 4 KiB random writes a second | 4,322; 4,713; 4,243 | 3,093; 3,846; 4,144 | +12% |
| Small files created a second | 163; 165; 154 | 112; 171; 165 | -1% |
| Small files read a second | 521; 577; 554 | 373; 594; 545 | +2% |
| Entries listed with `stat` a second | 6,765; 6,858; 7,057 | 504; 886; 827 | +729% |
| Files deleted a second | 281; 301; 318 | 187; 311; 301 | 0% |

| `heronfs-bench loopback` | 6a71c743 | c19a958f | change |
|---|---|---|---|
| `put` from a pipe, GB/s | 0.558; 0.681; 0.644 | 0.595; 0.650; 0.625 | +3% |
| Its core-seconds per GB, writer | 2.39; 2.08; 2.22 | 2.41; 2.13; 2.25 | +1% |
| Its core-seconds per GB, holders | 31.6; 14.2; 15.0 | 16.6; 14.8; 15.7 | +5% |
| `put` from a file, GB/s | 0.426; 0.596; 0.540 | 0.511; 0.550; 0.526 | +3% |
| Its core-seconds per GB, writer | 2.52; 2.09; 2.25 | 2.53; 2.20; 2.35 | +4% |
| Its core-seconds per GB, holders | 42.1; 13.7; 14.6 | 16.2; 14.3; 15.1 | +4% |
| `cat` to a checking pipe, GB/s | 1.77; 2.01; 1.95 | 1.79; 2.14; 1.88 | +3% |
| Its core-seconds per GB, reader | 1.80; 1.68; 1.80 | 2.00; 1.67; 1.81 | 0% |
| Its core-seconds per GB, holders | 1.18; 1.14; 1.16 | 1.37; 1.14; 1.18 | +2% |
| First byte, ms | 9.49; 8.40; 9.48 | 11.6; 8.74; 9.11 | -4% |
| `cat` to `/dev/null`, GB/s | 3.39; 4.19; 3.81 | 2.76; 3.75; 3.85 | +2% |
| Its core-seconds per GB, reader | 1.19; 1.05; 1.13 | 1.35; 1.09; 1.13 | 0% |
| Its core-seconds per GB, holders | 1.04; 0.959; 1.06 | 1.17; 0.983; 1.03 | -1% |
| 256 KiB range, library, ms | 1.29; 1.19; 1.28 | 1.65; 1.30; 1.27 | +1% |
| Its traffic for each byte | 1.27; 1.27; 1.27 | 1.27; 1.27; 1.27 | 0% |
| 256 KiB range, process, ms | 9.23; 9.08; 9.86 | 11.7; 8.70; 9.75 | +6% |
| Its traffic for each byte | 1.31; 1.31; 1.31 | 1.31; 1.31; 1.31 | 0% |
| 16 KiB write, library, ms | 3.30; 3.26; 3.64 | 4.88; 3.40; 3.76 | +14% |
| 16 KiB read, library, ms | 1.37; 1.35; 1.42 | 2.02; 1.27; 1.39 | +1% |
| `put -r` of 10,000 files, s | 2.88; 2.65; 2.85 | 3.67; 2.99; 3.16 | +11% |
| `get -r` of 10,000 files, s | 2.50; 2.23; 2.50 | 3.20; 2.36; 2.53 | +1% |
| `fsck` of 10,000 files, s | 0.845; 0.824; 0.893 | 2.12; 1.66; 1.80 | +113% |
| Index write (a symlink), ms | 1.40; 1.44; 1.52 | 2.36; 1.52; 1.68 | +17% |
| Index read (`stat`), ms | 0.790; 0.835; 0.805 | 1.20; 0.769; 0.828 | +3% |

Four operations take longer in every run than in every run of 0.2.0:

| figure | explanation |
|---|---|
| A listing with `stat`, 8 times | Each entry now costs a lookup ([page-cache.md](page-cache.md#what-replaced-the-tracing)). |
| `fsck`, 2.1 times | It compares the hashes of all copies ([reclaim.md](reclaim.md)). |
| Random writes through the mount, 12% | Not isolated; they now pass through the page cache. |
| `put -r`, 11% | Not isolated; its confirmations now carry digests. |

A warm index write took [1.8 to 2.2 ms against 1.4 to 1.5](voter-replacement.md#results) on a loaded machine. Here the median is 17% higher, and the ranges touch.
In runs 2 and 3, whose `stat` is unchanged, it is 6% and 11% above the run before it. So a cost is likely, and smaller than it seemed. These runs have 8 peers, and those had 12.

## Not measured

`fast_readers` and `weekend` have not run at full size, with either commit.

## Checks of the same code

Development builds on a machine with a load average of 30 to 70, one run each.

| check | commit | result |
|---|---|---|
| `python3 -m differential`, seeds 0 to 9,999 | 48b197d7 | No difference; 34,731 acknowledgements. |
| `concurrent_mounts.py 600` | 48b197d7 | Passed, with 17,400 acknowledged appends. Before that commit, 2 of 5 shorter runs failed: a conflict at an appender's release gave `EIO` to an unrelated process. |
| `python3 -m audit locks`, 9 peers, 420 s | 5851e856 | No violation in 11 faults. Outside them, jobs get the `ESTALE` of a lock holder beside an outdated reader. |
| `python3 -m audit run`, 24 peers, 240 s | 5851e856 | No violation in 21,504 operations and 25 faults. |
