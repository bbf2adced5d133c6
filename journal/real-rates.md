# Where the main job's time goes at the real rates

**Problem.** The figures for fast readers had a fifth to a twentieth of the campus's rates, where the median was about 1.05. At the real rates a read lasts 1 to 3 s, so CPU time and every fixed delay count.

## Method

[`real_rates`](../testbed/README.md#real-rates) on an idle 32-vCPU AMD EPYC guest, with default settings and 9 index peers. Two hosts with 10 Gbit/s read files of 1 to 3.5 GiB from 160 peers with 1 Gbit/s and cold disks,
and 43% of the peers power off from 20 to 80 s. All figures are measured, and the tables come from `testbed/time-table`.

**The limit** is one plain TCP flow for each reader, from a server's memory into the same consumer, with the same power-offs around it (`--system tcp`). The consumer is one thread that reads a pipe and computes a CRC.

## Before

One run of each row with seed 1, without link-time optimization. The hypervisor stole at most 0.1 cores, and no read failed. de51fec1 is release 0.3.0 with the bug fixes of 0.4.0.

| slowdown | reads | p50 | p90 | slowest | p50 before the shutdown | first byte, ms: p50; slowest | busy cores |
|---|---|---|---|---|---|---|---|
| Plain TCP | 113 | 1.02 | 1.18 | 1.27 | 1.01 | 6; 11 | 4 |
| 0.3.0, `cat` | 93 | 1.35 | 1.54 | 2.05 | 1.31 | 46; 157 | 19 |
| de51fec1, `cat` | 89 | 1.41 | 1.62 | 1.87 | 1.30 | 43; 104 | 20 |
| de51fec1, first reads through the mount | 12 | 1.36 | 1.61 | 1.62 | | | 7 |
| de51fec1, S3 with curl | 76 | 1.66 | 1.91 | 2.09 | 1.58 | 54; 195 | 19 |

| share of the fetches' time | link | shared | start | consumer | late block | disk | uplink |
|---|---|---|---|---|---|---|---|
| 0.3.0, `cat` | 55% | 2% | 1% | **31%** | 0% | 5% | 7% |
| de51fec1, `cat` | 57% | 2% | 1% | **32%** | 0% | 3% | 5% |
| The mount | 70% | 0% | 0% | **24%** | 1% | 1% | 4% |
| S3 | 45% | 1% | 1% | **44%** | 0% | 3% | 7% |

The link waits mostly for the path from the host's peer to the job. The mount's rereads come from the page cache and still take 0.70, so `dd`, the pipe and the consumer allow only 1.7 GB/s.
A job that is this close to its link cannot catch up on bytes that arrive late.

## After

The changes are in [hand-over.md](hand-over.md), [read-order.md](read-order.md), [read-tail.md](read-tail.md), [mount-reads.md](mount-reads.md), [s3-reads.md](s3-reads.md) and [local-downloads.md](local-downloads.md), each with its gain alone.
Here d17682a1 alternates with 0.3.0 on one Zen 3 guest, whose memory had been touched once. No read failed.

| run | reads | p50 | p90 | p99 | slowest | first reads: p50; slowest | stolen cores |
|---|---|---|---|---|---|---|---|
| Plain TCP, seed 2 | 114 | 1.01 | 1.04 | 1.07 | 1.07 | 1.02; 1.07 | 0.0 |
| `cat`, seed 1: 0.3.0 | 90 | 1.41 | 1.56 | 1.77 | 1.77 | 1.33; 1.53 | 0.0 |
| Now | 115 | **1.03** | 1.16 | **1.22** | 1.25 | 1.13; 1.25 | 0.0 |
| Seed 2: 0.3.0 | 89 | 1.33 | 1.52 | 1.65 | 1.65 | 1.34; 1.61 | 0.0 |
| Now | 65 | **1.86** | 2.09 | **2.68** | 2.68 | 1.75; 2.09 | **9.9** |
| Seed 3: 0.3.0 | 90 | 1.47 | 1.64 | 1.77 | 1.77 | 1.48; 1.73 | 0.1 |
| Now | 120 | **1.02** | 1.13 | **1.27** | 1.32 | 1.13; 1.27 | 0.0 |
| The three pooled: 0.3.0 | 269 | 1.39 | 1.59 | 1.76 | 1.77 | 1.40; 1.73 | |
| Now | 300 | **1.07** | 1.88 | **2.45** | 2.68 | 1.16; 2.09 | |
| The mount, seed 1: 0.3.0 | 163 | 0.69 | 0.78 | 1.55 | 1.69 | 1.33; 1.69 | 0.0 |
| Now | 160 | 0.72 | 0.85 | 1.24 | 1.24 | 1.16; 1.24 | 0.0 |
| S3, seed 1: 0.3.0 | 78 | 1.61 | 1.83 | 1.94 | 1.94 | 1.57; 1.88 | 0.0 |
| Now | 97 | 1.28 | 1.38 | 1.49 | 1.49 | 1.31; 1.44 | 0.0 |

During the new build's seed 2, the hypervisor stole 10 of the 32 cores, and the workload needs 22. That run decides the pooled p90 and p99. No run of 0.3.0 met such a host, and it was not repeated.
The medians of `cat` include rereads, which take a tenth of their bytes from the host's cache; a first read has 1.13. The mount's rereads come from the page cache.

| share of the fetches' time | link | shared | start | consumer | late block | disk | uplink |
|---|---|---|---|---|---|---|---|
| `cat`, 0.3.0, pooled | 56% | 1% | 1% | 33% | 0% | 3% | 6% |
| `cat`, seeds 1; 3 | 72%; 69% | 9%; 6% | 1% | 10%; 14% | 0% | 1% | 8%; 9% |
| The mount | 84% | 0% | 1% | 4% | 1% | 0% | 9% |
| S3 | 64% | 4% | 1% | 24% | 0% | 1% | 7% |

**Why the last were last.** The 3 slowest reads of seeds 1 and 3 were all of the shortest size, 1.2 GB. They waited for their sources' uplinks for 11% to 19% of their time, and half of them came before the shutdown.

## Other workloads

One run each of `--system heronfs_mixed` with default settings and 9 index peers, d17682a1 first. The machine also ran builds and tests, with up to 29 busy cores. No read failed.

| workload | figure | 0.3.0 | now |
|---|---|---|---|
| `fast_weekend` | Slowest first read; slowest reread | 1.08; 1.07 | 1.09; **1.20** |
| `disks`, 75 s | p50; p99; disk bytes for each byte | 1.04; 1.11; 1.13 | 1.04; 1.10; 1.09 |
| `disks_flash` | The same | 1.04; 1.04; 0.20 | 1.03; 1.04; 0.14 |
| `disks_owners` | The same, and the owner's lowest share | 1.02; 1.07; 1.83; 0.81 | 1.02; 1.09; 1.77; 0.82 |
| `reuse` | First reads' p50; p99 of all; rereads' p50 | 1.10; 3.1; 0.08 | 1.11; 3.2; **0.20** |
| `short_ranges` | p50; p99 | 1.82; 3.45 | 1.78; 3.44 |

The two bold figures were not traced or repeated, so they may be regressions. One stream's memory has grown: the reader's daemons peak at 327 MiB for `cat`, 427 for the mount and 419 for S3, against 294, 341 and 286. The goal is 384.

## What stands in the way

1. **The p99 of 1.15 leaves 135 ms for the shortest file, and a first read's median uses 120.** About 30 ms are the start and the exit, and about 60 the consumer's lag behind 10 to 20 concurrent chunks ([read-order.md](read-order.md#what-stands-in-the-way)). Plain TCP itself has up to 1.07.
2. **The machine.** The workload keeps 22 of 32 cores busy, so a host that steals cores decides the tail.
3. **curl.** Its one thread passes 1.6 GB/s from a trivial server into this consumer, so it hardly catches up after a late block ([s3-reads.md](s3-reads.md)).
4. **Ingest** has its own limits: [one writer](ingest-real-rates.md), and [many](time-budget.md#ingest).
