# Full-size runs of fast readers and writers

Release builds on a 32-vCPU AMD EPYC guest that ran nothing else, seed 1 unless stated, one run for each row. No read failed. [performance.md](../docs/performance.md) has the commands.
Most builds had 16 code generation units, to build faster. Each cell is the slowest read through `cat`, the mount and S3.

| workload | commit | what it adds | first reads | rereads |
|---|---|---|---|---|
| `fast_night` | 6a71c743 | Release 0.2.0 | 2.51, 2.04, 2.15 | 1.83, 2.57, none |
| | 84d1a161 | Striped files with the earlier scheduler | 2.36, 2.45, 2.23 | none, 0.15, none |
| | 2bc96fa3 | The read budget | 1.07, 1.32, 1.07 | 1.05, 0.17, 1.07 |
| | 95c34953 | One stream for each run of the mount, and later fixes | 1.07, 1.17, 1.13 | 1.02, 0.17, 1.09 |
| `fast_weekend` | 6a71c743 | Release 0.2.0 | 4.51, 3.11, 3.22 | 3.21, 4.51, 3.23 |
| | 2bc96fa3 | The read budget, tiers | 2.71, 2.00, 2.96 | 1.35, 0.17, 2.77 |
| | c9e3beed | Readers share striped files; the mount's stream | 1.22, 1.37, 1.46 | 1.79, 0.20, 3.29 |
| | a1c7ca42 | Every holder of a late segment; tiers for scattered segments. The vCPUs waited 95 s for their host. | 1.19, 1.14, 1.29 | 2.21, 0.18, 1.22 |
| | 3d33f762 | Fewer repeated blocks; no wait for a slow cache disk's first read | 1.35, 1.21, 1.54 | 2.52, 0.18, 1.31 |
| | 3d33f762 | The same with seed 2 | 1.14, 1.14, 1.07 | 1.24, 0.19, 1.04 |
| | 322f97ac | The same with seed 3. The vCPUs waited 603 s for their host. | 1.83, 2.20, 1.62 | 1.56, 0.36, 1.07 |
| | f326501d | Encryption, 9 index peers, readers that share a file, equal shares; seed 1 | 1.06, 1.21, 1.10 | 1.09, 0.18, 1.09 |
| | f326501d | The same with seed 3 | 1.39, 1.39, 1.48 | 1.31, 0.16, 1.06 |
| | ecc78cba | Uploads keep their tiers, and later fixes; seed 1 | 1.08, 1.09, 1.17 | 1.23, 0.18, 1.11 |
| | ecc78cba | The same with seed 3 | 1.05, 1.08, 1.06 | 1.35, 0.20, 1.04 |
| `fast_jobs` | 2bc96fa3 | | 1.27, 3.07, 1.87 | 1.27, 2.73, 1.00 |
| | a1c7ca42 | | 1.15, 1.08, 1.24 | 1.27, 0.73, 1.07 |
| `disks` (p99) | c9e3beed | 713 MB/s, and 1.01 disk bytes for each byte | 1.14, 1.20, 1.14 | 1.08, 0.09, 1.12 |
| | 322f97ac | The vCPUs waited 832 s for their host. | 1.10, 1.21, 1.12 | 1.14, 0.09, 1.11 |
| `disks_flash` | a1c7ca42 | | 1.04, 1.04, 1.04 | |

Striping alone gains a reader nothing: the earlier scheduler's window and read-ahead limit it. Release 0.2.0 had 1.08 to 1.10 and 1.13 on `disks`, so the mount has regressed.
With seed 1, the large outliers of the later weekend runs are nearly all of one file, which several hosts read. The guess was a host's cache on a slow disk as a source. The main cause was [a segment with few holders](popular-files.md).

**The preload.** A host with 200 Mbit/s needs 3 minutes to store 4 GiB, so these workloads raise the links during the preload. Peers can then overestimate their link's capacity.

## CPU time

`testbed/benchmark-cpu --file-mib 1024 --runs 3`, medians: GB/s, and the client host's core-seconds per GB.

| case | 6a71c743 | b26f9e42 | goal |
|---|---|---|---|
| `cold_mount` | 1.08, 3.31 | 1.45, 3.92 | 2.3, 1.65 |
| `cold_get` | 1.04, 3.43 | 1.72, 4.18 | |
| `cold_cat` | 1.24, 2.64 | 1.80, 2.55 | |
| `cold_s3` | 1.14, 3.28 | 1.40, 3.60 | |
| `write_put` | 0.51, 2.53 | 0.87, 3.07 | 1.14 |
| `write_pipe` | 0.59, 3.32 | 0.62, 5.09 | |
| `write_mount` | 0.49, 3.14 | 0.39, 3.53 | |

The holders used 16 core-seconds per GB written in both.

## Other systems, `weekend` and the older workloads

Measured on an idle 32-vCPU guest with `TESTBED_WARM_CACHE=1 testbed/run`, one run of each row. No read failed, and no check was violated.

| system, with 6 copies | workload | reads | p50 | slowest |
|---|---|---|---|---|
| libtorrent 2.1.1 | `fast_weekend` | 8 | 6.5 | 11.5 |
| MooseFS 3.0.117 | `fast_weekend` | 3 | 21.5 | 23.1 |
| MooseFS 3.0.117 | `fast_night` | 3 | 14.1 | 14.5 |

`weekend` at e0809f96, with 9 index peers and `--set cluster.preload_link_factor=10`. Its earlier timeouts were probably the preload, which that option shortens to under a minute.
Four jobs share each link, and a read counts against a quarter of it, so a read beside a job that hits the cache looks faster than it is.

| seed | also fail | reads | first reads: p99 | rereads: p99 | slowest |
|---|---|---|---|---|---|
| 1 | | 233 | 1.09 | 1.10 | 1.18 |
| 2 | | 253 | 1.07 | 1.08 | 1.26 |
| 3 | 3 always-on hosts | 216 | 1.09 | 1.05 | 1.14 |
| 4 | 3 always-on hosts | 186 | 1.07 | 1.01 | 1.07 |
| 5 | | 220 | 1.07 | 1.05 | 1.10 |

| workload | figure | 6a71c743 | 9f50f64a |
|---|---|---|---|
| `disks_flash` | p99; disk bytes for each byte | 1.10; 0.15 | 1.05; 0.18 |
| `disks_owners` | p99; the owner's lowest share; disk bytes for each byte | 1.07; 0.82; 1.66 | 1.11; 0.81; 1.72 |
| `reuse` | First reads: p50, p99; rereads | 1.09, 3.5; 0.18, 1.31 | 1.10, 3.6; 0.25, 1.09 |
| `short_ranges` | Rereads' p50 and p99: `cat`; mount; S3 | 1.9, 3.3; 2.1, 3.8; 2.5, 4.3 | 2.1, 3.9; 2.3, **8.7**; 2.4, 4.4 |

## The last runs

`docs/performance.md` has the pooled figures. These are the slowest first reads of each run of `fast_weekend`, in the order in which they ran.

| seed | 6a71c743: `cat`, mount, S3 | stolen cores | e3c321dd | stolen cores |
|---|---|---|---|---|
| 1 | 2.97, 5.98, 6.81 | 0.0 | 1.59, 2.32, 1.80 | 6.3 |
| 2 | 2.74, 2.57, 2.77 | 2.7 | 1.13, 1.31, 1.08 | 4.6 |
| 3 | 3.21, 2.80, 3.11 | 0.2 | 1.07, 1.07, 1.06 | 0.0 |

Three results at 49eda1c5 are worse than earlier ones, and none was examined:

- Cold reads had 1.14 to 1.35 GB/s, against 1.21 to 1.79 at f326501d, and `put` 0.37 against 0.85. The host was contended, so the run cannot tell a regression from that. A gain was expected from the parallel copies.
- That benchmark reached its timeout of 290 s before `write_pipe` had a result.
- 3 s after the preload, the largest peer had 72 to 109 MiB, against 17 to 19 before striping.

The pipe, the mount's ingest and `short_ranges` were not measured again.
