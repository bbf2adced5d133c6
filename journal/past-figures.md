# Figures up to release 0.1.0

*Slowdown* is the time of a read, from process start to exit, divided by the time that the reader's link needs for the
bytes. A failed read counts as infinite. Every byte is checked, every setting is the default, and caches are cold. A read
can be below 1 if a peer on its own host holds part of the file.

Figures are measured unless marked simulated. Those without a commit are of the current code for that path. "Idle" is a
32-vCPU AMD EPYC guest that ran nothing else. "Loaded" is the same size of guest with a load average of 50 or more, which
makes times worse and leaves counts unaffected.

## The testbed

Idle, 100 peers on 200 Mbit/s links, seeds 1, 2 and 3: `testbed/run testbed/workloads/NAME.toml --system heronfs --seed N`. No read
failed and no check was violated; `--settle-timeout-s 0` skipped the check of copy counts. `night` ran alternately with commit
8aaa6bb, which had 1.04, 1.06 and 1.03. The tag `baseline` and the other systems ran earlier.

| p99 slowdown | goal | heronfs | `baseline` | libtorrent | MooseFS |
|---|---|---|---|---|---|
| `night`: the reads that overlap a shutdown of 20 peers | 1.15 | **1.04, 1.04, 1.03** | 1.09, 1.05, 1.07 | 1.39, 1.37, 1.47 | 13.0, 12.7, 13.4 |
| `steady` (commit 06a7341) | 1.08 | 1.03, 1.03, 1.03 | | 1.38, 1.36, 1.32 | 2.01, 3.39, 2.51 |
| `flash`: 40 readers of one file (commit 06a7341) | 1.2 | 1.03, 1.03, 1.03 | | 1.41, 1.42, 1.40 | 3.27, 3.86, 4.48 |

The other systems keep 6 copies. They ran on other guests of the same size, under a harness that started client processes one
after the other, which can lengthen their reads, most of all in `flash`. On another machine MooseFS had 3.4 to 4.4 for `night`
([other-systems.md](other-systems.md)); the cause of the difference is not known.

Other workloads, with every run listed. No read failed. The goal is 1.3. The first three ran alternately with commit 8aaa6bb,
`writers` without its final check of the written files. A fourth run of it, with that check, passed at 1.06.

| workload | reads | p50 | p99 |
|---|---|---|---|
| `dusk`: short reads through a shutdown | 370 | 1.02 | 1.05, 1.08, 1.09 |
| `writers`: two writers beside 14 readers | 100 | 1.02 | 1.12, 1.06, 1.06 |
| `crowd`: 300 readers of 64 MiB at once, on 20 Mbit/s links | 300 | 1.17 | 1.23, 1.23, 1.25 |
| `pairs`: two readers on each host, against half its link, which understates the first 3 s | 196 | 0.94 | 1.17 |
| `skew`: 40 readers, mostly of one file, through a shutdown | 240 | 1.06 | 1.13, **1.30** |
| `full`: 36 of the 40 remaining hosts read | 314 | 1.05 | 1.16 |

| at commit 8aaa6bb or 06a7341 | reads | p50 | p99 |
|---|---|---|---|
| `gigabit` | 50 | 1.01 | 1.06 |
| `rates`: links of 50 to 500 Mbit/s | 166 | 1.03 | 1.10 |
| `stagger`: 40 readers start one file within 8 s | 40 | 1.04 | 1.07, 1.08 |
| `zones`: 24 readers of one file in 4 zones with narrow uplinks | 24 | 1.03 | 1.04 |
| `slow`: a fifth of the links fall to 5% | 104 | 1.02 | 1.05 |
| `crowd` with 40 readers | 40 | 1.07 | 1.09 |
| Files of 8 to 16 MiB through a shutdown | | 1.08 | 1.27 |

The slowest reads of `skew` have three or four holders left, whose uplinks are full once the readers ahead exit.

## Separate hosts

Single-core virtual machines with 4 peers each, in 7 zones, with a 2 ms round trip, reading files of 1 to 2 GB with
`scripts/run-host` ([benchmarks.md](../docs/benchmarks.md)). Traffic passes through tunnels that use the machine's core, and processors
differ by up to a factor of 2. Each row ran once, with no failed read and no violated promise.

**200 hosts**, at commit 06a7341. 60 readers choose among 40 files with a Zipf exponent of 2.5, so over 40 read the same file at any time, as the most
popular file has among 300 readers with an exponent of 1. Plain TCP runs between hosts whose peers also serve reads.

| links, Mbit/s | phase | goal | reads | p50 | p99 | plain TCP: p50, p99 |
|---|---|---|---|---|---|---|
| 200 | 160 of 800 peers power off silently in 420 s | 1.15 | 489 | 1.10 | **1.28** | 1.45, 2.39 |
| 200 | Quiet | | 157 | 1.07 | 1.22 | 1.21, 1.75 |
| 130 | The same hosts power off in 190 s, with no writer and no plain TCP | 1.15 | 179 | 1.05 | **1.10** | |
| 200 | 60 readers start one file at once | 1.3 | 60 | 1.06 | 1.07 | 1.01, 1.36 (idle hosts) |
| 200 | 200 readers likewise | 1.3 | 200 | 1.20 | 1.21 | |

**The goal is missed at 200 Mbit/s, where the one core is the limit, and met at 130.** At 200 Mbit/s the p99 was 1.15 on hosts whose
core was below 70% busy during the read, and 1.30 on those above 90%, which made a third of the reads. On a smaller cluster, three quarters of
a reading host's CPU time was the tunnel and the kernel.

At 200 Mbit/s, every chunk had 3 to 6 copies within 90 s of the last departure, and 6 from the return on. An idle peer had at most 40 neighbors,
and the largest on a host had 16 MiB resident (median).

**1,000 hosts** ran only commit 4e3ed20, whose scheduler has neither the rate floor nor the count of requests in transit. 300 readers
chose among 200 files with an exponent of 1, on 200 Mbit/s links.

| phase | goal | reads | p50 | p99 | plain TCP: p50, p99 |
|---|---|---|---|---|---|
| 800 of 4,000 peers power off silently in 600 s | 1.15 | 3,169 | 1.03 | **1.42** | 1.07, 1.23 |
| Quiet | | 686 | 1.04 | 1.34 | 1.06, 1.15 |
| All 300 readers on one file | 1.3 | 300 | 1.30 | **1.31** | 1.01, 1.07 |

Every chunk ended at 5 or 6 copies. The last reads of three lost machines are unknown. An idle peer had at most 40 neighbors, 19 MiB
resident and 1.5 KB/s of traffic, against 18 MiB and 1.8 KB/s on 100 hosts.

## Crowds

Simulated, with the real scheduler and one file: `SCENARIOS="flash stag dense" cargo test --release -p heronfs-exchange --
--ignored --nocapture`. Each figure is a p99. A crowd's slowdown still grows with its size, because its readers need nearly all of
each other's uplinks, and a block needs more hops to reach them.

| readers | 200 Mbit/s, 20 ms queues | 200 Mbit/s, 150 ms queues and busy hosts | 1 Gbit/s |
|---|---|---|---|
| 40 at once, 256 MiB | 1.02 | 1.06 | 1.04 |
| 300 at once | 1.04 | 1.16 | 1.14 |
| 50 that start within the time of one read, 512 MiB | 1.03 | 1.09 | 1.09 |
| 120 likewise, with 3 holders instead of 6 | 1.21 | 1.30 | 1.23 |
| 24 likewise, a quarter behind a 20 ms uplink queue (`lagging`) | 1.02 | 1.03 | 1.14 |
| The same with 100 ms (`uploading`) | 1.13 | 1.10 | **3.3** |

The 3.3 is a read whose link needs 4.5 s. It spends 1.1 s on its start, and loses packets in 5 ms downlink queues; with deep ones it is
about 1.9. These readers have a peer on their host, which tells them the link's capacity. Without one, that figure is about 6.

## One reader on loopback

Idle, at commit 43a7a99, on a processor with VAES but without AVX-512, 8 peers on tmpfs, with TLS and verification. Each result
is the median of 3 runs, with their range: `TMPDIR=/dev/shm heronfs-bench loopback --peers 8 --size 2GiB --range-reads 500`.

| figure | goal | result |
|---|---|---|
| `cat` to `/dev/null` | 4 GB/s | 4.74 GB/s (3.98 to 4.81) |
| Core-seconds per GB, reader | 0.75 | **0.97** (0.96 to 1.16) |
| Core-seconds per GB, holders | 0.75 | **0.90** (0.88 to 0.99) |
| `cat` into a pipe whose reader checks every byte | | 1.83 GB/s (1.71 to 1.86) |
| First byte after process start | 20 ms | 9.2 ms (8.4 to 10.3) |
| 256 KiB range through the library, p50 and p99 | 2 ms | 1.03 (0.98 to 1.06) and 1.80 ms (1.55 to 1.88) |
| 256 KiB range as a process, p50 and p99, on three guests (commit 06a7341) | 10 ms | 7.4 and 9.8, 8.7 and **10.9**, 10.3 and **15.7** ms |
| Bytes received for that range, library and process | 1.4 times | 1.27 and 1.32 times |
| `put` of 2 GiB, 6 copies | | 0.66 GB/s (0.65 to 0.69), for 1.9 core-seconds per GB at the writer and 14.6 at the holders |
| One 16 KiB file through the library, write and read | | 3.5 and 1.2 ms |

The CPU goals are missed on this processor (Zen 3). AES-GCM, BLAKE3 and the system calls that move the bytes take 0.71 core-seconds
per GB at the reader and 0.80 at the holders. On a Zen 5, with AVX-512, the totals are 0.65 (0.62 to 0.80) and 0.65 (0.60 to 0.70), on 6
cores of a shared machine. The rate depends on the guest: commit 06a7341 read 3.4 and 3.9 GB/s on two slower ones. On the first of
those, in one run, the first byte took 10.5 ms and the range through the library had a p50 of 1.3 and a p99 of **2.5** ms. A short `cat`
is bound by process start, page faults and four handshakes.

## Writes and small files

16 peers on 200 Mbit/s links, 6 copies on tmpfs: `testbed/transfers SCENARIO`, before commit 9016425 changed the replacement of holders.
Up to 12 clusters ran at once on the idle machine.
Every run is listed.

| slowdown | goal | idle | 6 cores of a loaded machine |
|---|---|---|---|
| `put`, 512 MiB | 1.15 | 1.02, 1.03, 1.03 | 1.12, 1.05, 1.02 |
| 64 MiB | 1.15 | 1.03, 1.03, 1.03 | 1.04, 1.03, 1.05 |
| 2 GiB | 1.15 | | 1.02 |
| 512 MiB at 1 Gbit/s | 1.15 | 1.04, 1.14, 1.13 (load 12) | **1.60, 1.35**, 1.11, **1.18**, 1.07, 1.04 |
| `put-concurrent --peer-count 100`: the slowest of 4 writers | 1.15 | 1.04 to 1.10 in 7 runs; **1.48 to 1.51** in 3, for an unknown reason | |
| `put-slow`: a holder falls to 5% of its rate | | 1.12, 1.09, 1.09 | 1.10, 1.15, 1.09 |
| `put-power-off`: a holder loses power | | | 1.05, 1.06, 1.02 |

When 40 of the 200 hosts write at once, their 6 copies need 1.2 times the capacity of all links, and the median slowdown is 2.9.

| `small-files`, 10,000 of 16 KiB, idle, commit 43a7a99 | heronfs | MooseFS |
|---|---|---|
| `put -r` | 7.5, 7.5, 7.9 s | 52.8, 56.3, 57.2 s |
| `get -r` | 4.9, 4.8, 5.0 s | 12.6, 13.4, 13.8 s |

The link needs 6.9 s for these files; `get -r` is faster because the peer on the reader's host has some of them.

While every link is full, a repair slows other flows by 1.04 to 1.39, and by 5.3 without storm control (`repair-busy`, loaded, at
commit de2a06d).

## The mount and S3

Idle, at commit 63343bb. `night`, seed 1, one run each, with `--system heronfs_mount` and `--system heronfs_s3`. The goal is to
be within 5% of `cat`. No read failed.

| reads that overlap the shutdown | p50 | p99 | slowest |
|---|---|---|---|
| Mount (399) | 1.02 | 1.08 | 1.09 |
| S3 (405) | 1.02 | 1.05 | 1.06 |

| loopback, three runs | goal | GB/s |
|---|---|---|
| Mount, `cat` of 2 GiB, which reads 256 KiB at a time | 1.5 | 1.57 to 1.98 |
| Mount, `dd` with 1 MiB reads | 1.5 | 2.9 to 3.3 |
| Mount, `dd` with 128 KiB reads | 1.5 | 1.27 to 1.44 |
| S3 GET of 256 MiB (`tests/benchmark_s3.py`) | 1.5 | 1.57 (1.47 to 1.63) |
| S3 PUT of 256 MiB; `put` of the same file | | 0.41 to 0.45; 0.56 to 0.64 |

On 8 loopback peers with 6 copies, one run each: `TESTBED_COPY_COUNT=6 testbed/benchmark-mount --system NAME`. The other
systems ran earlier, on another machine of the same size. A delete is a quorum read and a quorum commit. Small reads are
now about 1.4 times as fast as in this table (loaded, 5 alternating runs).

| workload | heronfs | MooseFS 3.0.117 | SeaweedFS 4.18 |
|---|---|---|---|
| Sequential write, MB/s | 461 | 324 | 284 |
| Sequential read, MB/s | 1,060 | 284 | 283 |
| Mapped read, MB/s | 1,284 | 759 | 685 |
| 4 KiB random reads per second | 2,787 | 3,275 | 1,968 |
| 4 KiB random writes per second | 11,450 | 4,250 | 3,156 |
| Small files created per second | 183 | 202 | 153 |
| Small files read per second | 525 | 1,106 | 425 |
| Entries listed with `stat` per second | 15,959 | 21,470 | 26,916 |
| Files deleted per second | 321 | 1,912 | 434 |

## A night at campus scale

Simulated, with the product's peer code at commit 3c58b08: 4,000 peers in 40 buildings, 24,000 files (60 TB), 300 readers, and 800 silent
departures in 10 minutes: `heronfs-sim campus --buildings 40 --first-seed 101 --seeds 20 night`. The link model runs the product's
storm control. The readers are a fixed load on it, so their slowdown is not simulated. Seeds 101 to 104 also meet every goal
on the current code, whose moves do not ask the index.

| figure, 20 seeds | goal | equal disks | disks sized 4:2:1 (seeds 1 to 20) |
|---|---|---|---|
| Chunks lost | 0 | 0 | 0 |
| Files unreadable at any time | at most 1 | 1 on one night | 1 on two nights |
| Every chunk with a live copy back at 3, after the last departure | 300 s | 10 to 61 s | 10 to 84 s |
| Repair traffic, at 1.00 pulls for each missing copy | 1.6 TB | 1.03 to 1.47 TB | 0.97 to 1.47 TB |
| Every count 3 to 6 after the last return; the last move | 300 s | 6 s; 68 s | 6 s; 64 s |
| Moves in the morning | | 0.49 to 0.72 TB | 0.43 to 0.68 TB |
| Pulls and drops in the next 30 minutes, with a 20 s restart | 0 | 0 | 0 |
| Failed reads of 340,000; refused writes of 71,000 | 0; 0 | 0; 0 | 0; 0 |
| Longest stall of an index; longest write | 2 s | 0.83 s; 1.0 s | 0.84 s; 1.7 s |

**The limit of one file is not a guarantee.** From the time that peers are sole holders, about one night in 140 has more than one
unreadable file, and one in 90 with uneven disks; the mean is 0.06 to 0.07 files a night. It happens where most neighbors of one stretch of
the ring leave, and two of the rest lose power within seconds. Such a file is readable again when they return.

| variant, without a morning | seeds | repair, TB | back at 3, s | unreadable files |
|---|---|---|---|---|
| A flat network (seeds 201 to 220) | 20 | 0.96 to 1.28 | 11 to 73 | 0 |
| A shutdown notice | 20 | 0.98 to 1.38 | 0 to 36 | 0 |
| Mostly the same machines (estimated: one file in 1,400 nights) | 20 | 0.18 to 0.36 | 3 to 67 | 0 |
| One building at once | 20 | 0 | | 0 |
| 10,000 peers, 150 TB | 1 | 2.83 | 16 | 1 |
| Three neighbors within 6.2 s (`--schedule`) | 1 | 1.18 | 45 | 0 |
| 5 copies (estimated: 0.18 files a night) | 2 | 4.1 | 30 to 34 | 0 |
| Pull below 4 (estimated: one file in 800 nights) | 2 | 7.3 to 7.4 | 35 to 45 | 0 |

A day with 15% laptops (`simulate --buildings 40 day`, one seed) moved 575, 109 and 44 GB in successive hours. None of 102,383 reads failed
and none of 21,341 writes was refused.

An idle peer with up to 100 chunks has at most 48 neighbors and sends 479, 468, 470 and 471 bytes of messages a second among 100, 1,000, 4,000
and 10,000 peers (`simulate idle`).

On one seed, the naive rule (whoever sees a shortage pulls, whoever sees a surplus drops) left 1,665 files unreadable and lost 388 chunks,
against none:

![Copy counts and repair traffic over a night and a morning](../docs/images/night-and-morning.png)

```sh
target/release/heronfs-sim campus --timeline default.csv night --quiet-seconds 0
target/release/heronfs-sim campus --timeline naive.csv --policy naive night --quiet-seconds 0
python3 harness/heronfs-sim/scripts/plot_night.py default.csv naive.csv docs/images/night-and-morning.png   # needs matplotlib
```

## Real processes on one machine

64 KiB chunks, at commit d0d7305: `heronfs-bench scale --peers N --idle-seconds 90 idle` in a network namespace, from 20 s after the upload.
The first row adds `--chunks-per-peer 22000 --file-bytes 40000000`. One run each; medians, with the maximum in parentheses.

| peers | chunks for each | RSS, MiB (goal 20) | CPU, % of a core (goal 0.3) | sent, mean KB/s (goal 10) |
|---|---|---|---|---|
| 24 (current code) | 22,000 | 16.4 (17.4) | 0.16 (0.20) | 1.2 |
| 100 | 100 | 14.7 (18.4) | 0.13 (0.20) | 1.7 |
| 1,000 | 100 | 14.4 (19.6) | 0.13 (0.21) | 1.5 |
| 4,000 | 100 | 14.2 (19.2) | 0.11 (0.22) | 1.5 |

- The CPU time is that of wake-ups, whose cost nearly doubles while every core is busy. The maximum was then **0.36%** among 100 peers,
  and **0.41%** among 24 with 22,000 chunks. A peer with 65,000 chunks had **20.5** MiB.
- No peer had more than 40 near neighbors; long links add at most 8. A peer with 22,000 chunks restarts in 0.05 s, and its 20 s absence
  copies nothing.
- The low CPU time delays reclaim: among 4,000 peers a holder asks for dead blobs every 66 minutes on average.

`night` pauses 800 of 4,000 peers at random times and then restarts them, on a loaded machine. It has 4 readers and one writer of 68 KiB
files, and loopback has no storm control.

| figure | goal | 600 s, 100 chunks each, commit d0d7305 | 120 s, 25 chunks each, current code |
|---|---|---|---|
| Chunks without a live copy | 0 | 0 | 0 |
| Back at 3 after the last departure | 300 s | 3.4 s | 3.0 s |
| Pulls for each missing copy | 1.05 | 1.00, of 1,358 | 1.00, of 292 |
| Failed writes; the longest | 0; 2 s | 0 of 4,543; 1.4 s | 0 of 1,092; 0.8 s |
| Failed reads; p99 | 0 | **4** of 43,549; 0.3 s | 0 of 13,304; 0.09 s |
| Every count 3 to 6 after the return; the last move | 300 s | 8 s; 99 s | 5 s; 51 s |
| Time observed without a pull or a drop after that | | 120 s | 40 s |

The four reads failed in the morning, when the receivers of moves overloaded the index, which they no longer ask. The 600 s night has not
run on the current code.

- `growth`, from 9 peers to 300 under read load, twice on 32 cores, 24 of which ran other work: copies and voters moved in 49 s, none of 4,618 reads failed,
  and the first 9 could be killed. **It did not pass on 8 loaded cores.** In one run 4 of 11 reads failed with an unavailable index. In
  another, 18 of 2,500 segments had 5 copies instead of 6 when it was stopped after 380 s.
- The testbed's `morning.toml` passes: counts were in range 11 s after the last return, and none of 555 reads failed.

## The index

18 peers on a half-busy machine, one run: `cargo test --release -p heronfs --test cluster -- --ignored measure_large_volume --nocapture`.

| figure | result |
|---|---|
| Stall after a silent loss of the leader, also with two more voters | 0.61 to 0.87 s |
| `stat` with 1,000 and 1,000,000 files | 1.0 and 1.0 ms |
| First page of `ls` with 1,000 and 1,000,000 files | 3.3 and 3.5 ms |
| Replacement of 1 to 3 voters with 1,000,000 files | 9 to 14 s |

## Operations

| figure, measured | result |
|---|---|
| Rolling restart, one power-off and one retirement on 10 one-core virtual machines under systemd, following [deployment.md](../docs/deployment.md) | 0 of 2,088 reads and 0 of 521 writes failed; the slowest 32 MiB read took 0.98 s |
| A removed grant or a revoked credential is refused by a holder; by a sharing reader (3 peers; `cargo test -p heronfs --test cluster capabilities -- --nocapture`) | 0.02 s; 10 s |
| The dashboard in Chromium, from its start until 4,000 real peers are drawn (loaded, 3 runs; `python tests/benchmark_dashboard.py --peers 4000`). The files at risk follow when its first `fsck` ends, which was not timed | 1.5 to 2.7 s |

## Faults

| check | command | result |
|---|---|---|
| Simulator, commit 13c864b (simulated) | `heronfs-sim --count 10000` | No violation in 337,388 faults and 2.2 million operations. After the faults, a write succeeded within 25 s (median 0.16 s) and every chunk had 3 to 6 copies within 97 s (median 6.3 s). 2.5 core-hours. |
| Simulator with edits that share blobs, commit d063bbf (simulated) | `heronfs-sim --count 2000` | No violation in 68,841 faults and 422,476 answered operations. After the faults, a write succeeded within 25 s and every chunk had 3 to 6 copies within 99 s. |
| Independent check through the CLI, the mount and S3, by a model reviewer | `tests/audit` ([guarantees.md](../docs/guarantees.md)), 30 and 50 peers | No violation in 88 faults and 61,467 operations at commit 9016425, with split rings, shutdowns of half of the peers and congestion, nor in 18 and 12,589 at d063bbf. All 15 scenarios pass at 9016425, and the 4 that were repeated pass at d063bbf. |
| Real processes for 5 minutes, commit 9016425 | `heronfs-bench faults DIR --seed 203 --duration 5m --peers 30 --mount-clients 2 --s3-clients 2 --partitions` | No violation in 26 faults and 12,716 operations, of which 2,258 were acknowledged writes. |
| Real processes for 30 minutes, commit 08f7728 | `heronfs-bench faults DIR --seed 2 --duration 30m --peers 20 --mount-clients 2 --s3-clients 2 --partitions` | No violation in 149 faults and 143,361 operations, of which 27,129 were acknowledged writes. The disks had 3 copies again within 3.2 s. |
| `mixed.toml`, commit 13c864b | `testbed/run testbed/workloads/mixed.toml --seed N`; warm: `TESTBED_WARM_CACHE=1`, `--system heronfs_mount` or `heronfs_s3` | No violation and no failed write on seeds 1 to 5, cold and warm (4,615 reads). Reads through a mount that overlap an overwrite fail with `ESTALE`, as specified. |
| Power cuts, commit d3d46ee | `scripts/run-host`, `write-until-cut` and `verify-cuts` | 10 hosts lost power together 20 times under 10 writers. Every acknowledged file was intact. |
| Removed safety mechanisms | `tests/check_mutations.py` | A test fails for each of 12. |
| Fuzzing | `fuzz/run` | 10 targets for 10 minutes each, no panic, at most 136 MiB. |

# Figures after release 0.1.0

`docs/performance.md` had these at commit 62933e0. Later runs replaced them. The command is `testbed/run testbed/workloads/NAME.toml
--system heronfs --seed N --settle-timeout-s 0`, and `disks` ran for 75 s. The columns come from different guests and did not
alternate, so a difference is not the effect of the code alone.

| workload | cache | up to commit 62933e0 | replaced by | at commit |
|---|---|---|---|---|
| `disks`, p99 | off | 1.142, 1.149, 1.147; 686 to 697 MB/s | 1.072, 1.072, 1.074; 699 to 705 MB/s | d8254a5 |
| `disks_flash`, p99 | off | 1.04 | 1.09 | d8254a5 |
| `disks_owners`, p99; the owners' lowest share | off | 1.08; 83% | 1.04; 92% | d8254a5 |
| `night`, p99 | off | 1.30 in 75 s, with steal time of a quarter of the CPU time | 1.03 in 120 s, with 0.1% | 333d054 |
| `flash`, p99 | off | 1.03 | 1.03 | 333d054 |
| Largest idle peer in `disks` | off | 24.6 MiB | 15.3, 14.7, 14.9 MiB | d8254a5 |
| `skew`, p99 of each host's first reads | on | 1.18 | 1.13 | 7650ed5 |
| `crowd_idle`, p50 and p99 | on | 1.29, 1.59. Loaded: p99 1.66, and 1.54 without relays | 1.21, 1.45 | 7650ed5 |
| `reuse` | on | 639, 718 MB/s, loaded | 841 MB/s, idle | 7650ed5 |
| `once`, loaded | on, off | p99 1.13, 1.12; 440, 439 MB/s | p99 1.08, 1.09; 447, 442 MB/s | 7650ed5 |
| `heronfs-bench loopback --peers 8 --size 2GiB`, `cat` to `/dev/null` | | 2.3 GB/s | 3.62, 4.07, 3.65 GB/s | 333d054 |

`disks_flash` became slower, in one run each. The cause was not traced.

These were replaced by runs of the same commands on an idle guest, after the directory lease and the second read of `put`. That guest has a newer
processor, so the two sets do not show the effect of the code. They are of 333d054 and 7650ed5, and those of the index and the mount were loaded.

| figure | result |
|---|---|
| `disks`, default settings | p99 1.10, 1.11, 1.12; 701 to 711 MB/s. With the three runs without a cache, five of six had 3 copies 2.2 s after the last departure. In the sixth the load ended first, and a repeat needed 1.7 s. |
| Opens a second | 131,000, 124,000, 94,000 |
| A backlog's rate against its best second | 90%, 87%, 84% |
| Power cuts | 2 cuts; 237 files intact |

| figure | heronfs | release 0.1.0 |
|---|---|---|
| `cat` to `/dev/null`, GB/s | **3.7** | 4.5 |
| Core-seconds per GB: reader; holders | 1.16; 1.04 | 1.05; 0.90 |
| First byte after process start, ms | 8.9 | 9.2 |
| 256 KiB range: library; process, ms | **1.27**; 8.4 | 1.10; 8.5 |
| `put`, 6 copies, GB/s | 0.64 | 0.66 |
| One 16 KiB file through the library: write; read, ms | 3.5; **1.33** | 3.3; 1.19 |
| `put -r`; `get -r` of 10,000 files of 16 KiB, s | **2.5**; **2.4** | 2.0; 2.2 |

| through the mount | heronfs | release 0.1.0 | MooseFS |
|---|---|---|---|
| Sequential write, MB/s | 465 | 398 | 315 |
| Sequential read, MB/s | **980** | 1,090 | 640 |
| Mapped read, MB/s | 1,233 | 1,196 | 696 |
| 4 KiB random reads a second | **2,660** | 3,393 | 2,449 |
| 4 KiB random writes a second | **3,818** | 12,304 | 6,723 |
| Small files created a second | 184 | 181 | 179 |
| Small files read a second | **639** | 659 | 948 |
| Entries listed with `stat` a second | **26,451** | 33,962 | 42,068 |
| Files deleted a second | 357 | 346 | 2,365 |

# Figures of feature level 1

This is `docs/performance.md` of release 0.2.0, with its own figures beside those of level 1.

*Slowdown* is the time of a read, from process start to exit, divided by the time that the reader's link needs for the
bytes. A failed read counts as infinite; none failed in the runs below. Every byte is checked, and readers have a user's
credential. A read is below 1 if its host stores or caches part of the file. **Bold** marks a missed goal.

Figures are measured unless marked simulated, and each run is listed. The machine is an idle 32-vCPU AMD EPYC guest unless
noted. "Loaded" is such a guest with a load average of 10 to 400, which makes times worse and leaves counts unaffected.

**No physical spinning disk was measured.** A "limited disk" is a cgroup limit of about 150 IOPS and 150 MiB/s for each Gbit/s
of the link, with a cold page cache. It has no seek distance, and reads and writes have separate budgets. Other disks are tmpfs.

Figures marked 0.2.0 are of commit 8f525b0 for the reads of `disks`, of a8280dd for its repair and memory, and otherwise of 60cc958; [journal/costs-of-fixes.md](costs-of-fixes.md) has their runs, and those of locks. All others
were measured on release 0.1.0 at feature level 1. A row or column named "release 0.1.0" is the first release, at wire protocol 4.

Only the read figures of 0.2.0 and those marked † were measured with the scheduler's [deadlines of chunks](../docs/architecture/reads.md#blocks).

## Separate hosts (level 1)

Single-core virtual machines with 4 peers and one limited disk each. Half of the hosts read files of 1 to 2 GB with Zipf popularity,
beside writers: `scripts/run-host` in [benchmarks.md](../docs/benchmarks.md). Traffic passes through tunnels that use the machine's core, and
processors differ by up to a factor of 2. The goal is a p99 of 1.15. This table was measured without the scheduler's
rules for the end of a stream, `MIN_SHARING_READERS` and loads from a cache's disk.

| hosts | phase | reads | p50 | p99 | bytes from holders | one plain TCP flow meanwhile: p50, p99 |
|---|---|---|---|---|---|---|
| 1,000 at 120 Mbit/s, cache scaled to the 600 GB dataset | A fifth power off in 10 minutes | 3,192 | 1.06 | **1.19** | 75% | 1.35, 2.24 |
| 1,000, of which 800 are on | 300 readers start one file | 300 | 1.13 | **1.1503** | | |
| 200 at 130 Mbit/s, default cache | A fifth power off in 3 minutes | 244 | 1.05 | 1.12 | 69% | 1.35, 1.62 |
| 200 | 100 readers start one file | 100 | 1.06 | 1.09 | | |

The p99 is the same over the reads that got under 10% of their bytes from their own host. On 1,000 hosts no promise was violated,
and every chunk had 3 to 6 copies within 220 s. Disks and cores were not saturated; 107 of 120 slow reads ran on hosts that were sending
at least 80 Mbit/s.

40 four-core hosts at 1 Gbit/s with one peer each, files of 1 GiB: `scripts/run-host run-table`. Cells are the median p50, and the slowest read of
each run. About 13% of the bytes are on the reader's own disk. The disks' roofline is 50 Gbit/s. Release 0.1.0 ran on another 40 such hosts.

| readers | default | `cache-size = 0` | release 0.1.0 |
|---|---|---|---|
| 4 | 0.95 / 1.13, 1.05, 1.08 | 0.95 / 1.02, 1.02, 1.01 | 0.93 / 0.97, 0.98 |
| 10 | 0.94 / 1.05, 1.05, 1.08 | 0.93 / 1.03, 1.00, 1.05 | 1.12 / 1.21, 1.21 |
| 10, through a shutdown | 0.93 / 1.04, 1.08, 1.08 | 0.93 / **1.19**, 1.11, 1.06 | 1.13 / 1.25, 1.26 |
| 20 | 0.93 / 1.04, 1.09, 1.05 | 0.95 / **1.16**, 1.07, 1.09 | 1.76 / 1.92, 1.96 |
| 40 | 1.09 / 1.26, 1.70, 1.25 | 1.09 / 1.48, 1.34, 1.29 | 3.78 / 4.14, 4.10 |
| 20 on one file | 1.01 / 1.13, 1.12, **1.17** | 1.01 / **1.19**, **1.27**, 1.11 | 1.08 / 1.13, 1.11 |
| Total of 40 readers, Gbit/s | 37.1, 36.5, 36.8 | 36.5, 36.6, 36.8 | 11.4, 11.7 |

## The testbed (level 1)

`testbed/run testbed/workloads/NAME.toml --system heronfs --seed N --settle-timeout-s 0`. It sets `cache-size = 0` unless `TESTBED_WARM_CACHE=1`.
[journal/other-systems.md](other-systems.md) has libtorrent, MooseFS and SeaweedFS on tmpfs.

In `disks`, 30 of 60 hosts read limited disks through a shutdown, here for 75 s. The goal is a p99 of 1.15. Three figures are seeds 1 to 3.
With 0.2.0 and default settings (`TESTBED_WARM_CACHE=1`, `--set duration_s=75`), the p50 is 1.03, 1.03 and 1.04.

| `disks` | p99 | MB/s | disk bytes for each byte | bytes from the reader's host |
|---|---|---|---|---|
| Default settings, 0.2.0 | 1.09, 1.10, 1.09 | 700 to 711 | 1.12 | 5% to 8% |
| Default settings, through the mount † | 1.13 | 694 | 1.11 | 7% |
| `cache-size = 0` | 1.07, 1.07, 1.07 | 699 to 705 | 1.07 | 4% to 6% |
| Release 0.1.0 | 10.4, 13.0, 8.6 | 206 to 230 | 1.61 to 1.66 | 6% to 8% |
| libtorrent | 7.3 | 274 | 1.73 | 7% |
| MooseFS | 11.0 | 260 | 2.30 | 4% |

With 0.2.0 and `--set duration_s=95`, every chunk had 3 copies 2 to 7 s after the last departure. Few chunks needed repair; on a busy link a segment can take 2 minutes.

| workload | goal | p99 | other figures |
|---|---|---|---|
| `disks_flash`: 40 readers of one cold file | 1.15 | 1.09 | With the default cache †: 1.11; loaded, **1.16**, 1.11, **1.22** and 1.07 |
| `disks_owners`: a fifth of the disks are saturated, and one stalls | 1.25 | 1.04 | Each owner keeps 92% or more. With the default cache (loaded): 1.08, and 81% |
| `night`, on tmpfs | 1.15 | 1.03 | Release 0.1.0: 1.03, with 6% less CPU time |
| `steady`, on tmpfs | 1.15 | 1.03 | Release 0.1.0: 1.04 |
| `flash`, on tmpfs | 1.15 | 1.03 | Release 0.1.0: 1.03 |
| `dusk`: files of 48 to 80 MiB through a shutdown, on tmpfs | 1.15 | 1.08 | |
| `gigabit`, on tmpfs | 1.15 | 1.05 | |

`testbed/sweep testbed/workloads/disks.toml 3 15 30 45 60 --duration-s 20`, without faults. The links allow 1,430 MB/s. The disks allow
1,890 MB/s at 4 requests for each chunk, and 1,130 to 1,260 with buffered reads.

![The p99 slowdown and the throughput against the share of hosts that read](../docs/images/disk-load.png)

## The host cache (level 1)

`testbed/benchmark-cache passes|jobs|zone`, loaded, with a file of 1 GiB at 400 Mbit/s; ranges of three runs. Byte ratios include 4.6% of headers.

| figure | goal | heronfs | release 0.1.0 | `rclone mount` |
|---|---|---|---|---|
| Bytes received for each unique byte, 3 passes through the mount | 1.05 | 1.052 | 3.15 | 1.046 |
| The same for 8 jobs on one host | 1.1 | 1.052 | 2.9 | 1.046 |
| A zone's uplink, 40 jobs on 96 MiB, for each unique byte † | 1.2 | 1.17 (two runs) | 42.3 | |
| Second pass, s | local: 0.50 to 0.64 | **0.76 to 1.14** | 22.6 | 1.9 to 3.3 |
| Third pass, s | local | 0.51 to 0.59 | 22.6 | 2.0 to 3.2 |
| Shuffled 256 KiB reads, s | twice 0.19 to 0.35 | 0.11 to 0.20 | 22 | 2.9 to 4.1 |
| Second epoch of a mapping, s | twice 0.45 to 0.57 | 0.42 to 0.55 | 22.9 | 2.2 to 3.8 |
| A cached pass to `/dev/null` through the mount, GB/s | 2 | 6.2 to 9.1 | 0.05 | 0.3 to 0.6 |
| The same through `cat` | 2 | 3.1, 2.4, **1.6** | | |

With `TESTBED_WARM_CACHE=1`:

| workload | goal | result |
|---|---|---|
| `skew`: each host's first read of a file; all reads, 70% from the reader's host | 1.15 | p99 1.13; p50 0.26. Loaded †: 1.10; 0.31 |
| `crowd_idle`: 300 readers among 600 peers, which saturate the machine's processors | 1.15 | p50 1.31, 1.19; p99 **1.36**, **1.21**. In the first run some readers started 34 s late. |
| `reuse` | 800 MB/s | 841. Loaded †: 816 |
| `zones`: 24 readers of one file behind 4 uplinks of two links each (loaded) † | | p50 1.06, p99 1.22 |
| `once`, with and without the cache (loaded) | within 3% | p99 1.08 and 1.09; 447 and 442 MB/s; 8% and 12% from the reader's host; 71% more CPU time |

## The index (level 1)

`heronfs-bench index --chunk-size 64KiB ARGUMENTS`, in a network namespace. `$P` is `--peers 9 --peer-cores $(seq -s, 0 17) --cores-per-peer 2`.
Three runs each. Release 0.1.0, and the two rows in which the leader is lost, ran on a loaded machine.

| figure | arguments | result | release 0.1.0 |
|---|---|---|---|
| Opens a second, of 10,000 files from 1,000 connections | `$P --files 10000 -- --clients 1000 --threads 14 --phases closed2:8s` | 161,000, 153,000, 134,000 | 17,000 to 22,000 |
| 10,000 clients open one file and lose the leader | `$P --processes 10 --stop-leader-after 4200ms -- --clients 1000 --phases hold:16s` | No failure; slowest open 0.37 s | 840 to 4,913 failures |
| A burst of 10 times the capacity | `--peers 9 --peer-cores 17 -- --clients 300 --threads 12 --phases 1000:2s,closed2:3s,210000:1s,1000:14s` | No failure and no election. The backlog drains at 94%, **79%** and **88%** of its best second. | 224,000 failures (two runs) |
| 3,000 processes against one core | `--peers 30 --peer-cores 20 --jobs 3000` | No failure; a mean of 3.6 to 3.7 connections each, and at most 5, **6**, 5 | 1,314 to 2,501 failures |
| Stall after the loss of the leader | `$P --stop-leader-after 3s -- --clients 100 --threads 2 --phases 1000:6s` | 0.61 to 0.62 s | 0.66 to 0.73 s |

With fsyncs of 50 to 500 ms (`tests/benchmark_index_disks.py`), 100 volumes on 9 peers are readable 4.4 to 4.8 s after all peers are
killed, and 30 busy volumes fail none of 1,064 writes. With the chunks of 500,000 files, which have no names in the index, a control
thread's slowest reply takes 31 to 35 ms (`TMPDIR=/dev/shm heronfs-bench control-stall`).

| remote reads as a process, on the testbed | goal | heronfs | release 0.1.0 |
|---|---|---|---|
| `short_ranges`: p50 of 256 KiB over its link time at 150 Mbit/s | 2 | 1.92, 1.83, 1.80 | 1.96, 1.96, 1.85 |
| Its p99, ms | no loss | 43, 41, 42 | 40, 42, 41 |
| `small_files`: time over that of MooseFS | 0.5 | **0.92, 0.92, 0.88** | 0.93, 1.10, 1.02 |

## One client on loopback (level 1)

`TMPDIR=/dev/shm heronfs-bench loopback --peers 8 --size 2GiB`, medians of three alternating runs. `put` reads a file on tmpfs twice, to detect a
writer with a shared mapping. The guest of this section's tables shared a busy host: another guest gave feature level 1 up to twice the rates.

| figure | 0.2.0 | feature level 1 |
|---|---|---|
| `cat` to `/dev/null`, GB/s | 2.9 | 3.2 |
| Core-seconds per GB: reader; holders | 1.44; 1.36 | 1.36; 1.23 |
| First byte after process start, ms | 13.5 | 12.5 |
| 256 KiB range: library; process, ms | **1.95**; 13.7 | 1.66; 12.9 |
| `put`, 6 copies: from a pipe; from a file, GB/s | **0.59**; **0.50** | 0.61; 0.50 |
| One 16 KiB file through the library: write; read, ms | 5.4; 2.3 | 5.3; 2.2 |
| `put -r`; `get -r` of 10,000 files of 16 KiB, s | **3.6**; **3.2** | 3.2; 3.2 |

`TESTBED_COPY_COUNT=6 testbed/benchmark-mount --system heronfs_mount`, medians of three alternating runs, which differ by up to a factor of 1.7.
MooseFS ran on another guest, loaded. An edit uploads its whole 64 KiB block, so that no reader can fetch the bytes that it overwrote. Each directory
of a path costs a request to the daemon, so that no call follows an outdated name.

| through the mount | 0.2.0 | feature level 1 | MooseFS |
|---|---|---|---|
| Sequential write, MB/s | 373 | 438 | 315 |
| Sequential read, MB/s | **791** | 774 | 640 |
| Mapped read, MB/s | 943 | 1,044 | 696 |
| 4 KiB random reads a second | 1,611 | 1,711 | 2,449 |
| 4 KiB random writes a second | **3,952** | 4,317 | 6,723 |
| Small files created a second | **111** | 119 | 179 |
| Small files read a second | **345** | 344 | 948 |
| Entries listed with `stat` a second | **6,916** | 7,354 | 42,068 |
| Files deleted a second | **184** | 193 | 2,365 |

Beside 4,000 idle descriptors, a mount on loopback reads 1,865 to 2,334 MiB/s, and release 0.1.0 reads 28 to 33.

## Writes (level 1)

`testbed/transfers`, loaded, on limited disks. The slowdown is the slowest writer's, against the slower of link and disk.

| arguments | slowdown |
|---|---|
| `put --disk-rate 150 --link-mbit 1000 --size-mib 1024` | 1.02, 1.02 |
| `put --disk-rate 30 --size-mib 384` | 1.04, 1.04 |
| `put-concurrent --disk-rate 30 --peer-count 60` | 1.08, 1.11, 1.13 |

## A night at campus scale (level 1)

Simulated: 4,000 peers, 60 TB and 2,000 jobs, with reads and repair sharing each spinning disk. 800 peers leave silently in 600 s.
8 jobs run the real scheduler, and the others move whole chunks through the real holder and disk queue. There are no caches:
`heronfs-sim campus --readers 2000 --measured-readers 8 --seeds 4 night --no-morning --quiet-seconds 0`.

| figure, 4 nights | result |
|---|---|
| p50, p99 and slowest of 1,160 reads | 1.00, 1.08, 1.13 |
| The p99 of each night | 1.09, 1.08, 1.08, 1.08 |
| Chunks lost | 0 |
| Files unreadable at any time | 0; estimated 0.2 a night |
| End of repair after the last departure | 125 to 195 s |

The naive rule (whoever sees a shortage pulls, whoever sees a surplus drops) leaves 1,665 files unreadable and loses 388 chunks, against
none. That is one seed, with 300 jobs and without disk limits:

![Copy counts and repair traffic over a night and a morning](../docs/images/night-and-morning.png)

```sh
cargo build --release -p heronfs-sim --features naive-policy
target/release/heronfs-sim campus --timeline default.csv night --quiet-seconds 0
target/release/heronfs-sim campus --timeline naive.csv --policy naive night --quiet-seconds 0
python3 harness/heronfs-sim/scripts/plot_night.py default.csv naive.csv docs/images/night-and-morning.png   # needs matplotlib
```

## An idle peer (level 1)

The goal is 20 MiB resident. 3 s after the preload, the largest peer of 0.2.0 had 16.3 to 16.5 MiB in `disks`.
At feature level 1 it has 14 to 17 MiB in the testbed's workloads with large files, and **24** in `reuse`.
A voter also caches up to 32 MiB of its index: in `small_files` the largest peer has **29 to 31** MiB.

## Faults (level 1)

| check | command | result |
|---|---|---|
| The mount against a local directory | `python3 -m differential --sequences 10000` in `tests/` | No difference; 34,731 acknowledgements checked on a second mount. Release 0.1.0 fails 128 of 200. |
| Power cuts on 10 hosts | `scripts/run-host`, `write-until-cut` and `verify-cuts` | 2 cuts of all hosts. All 1,261 acknowledged files were intact, 587 of them written on a mount. |
| Random faults (simulated) | `heronfs-sim --count 3000` | No safety check failed. In 5 seeds a small index stayed unavailable, which the [known issues](../docs/known-issues.md) list. |
| Independent check by a model, loaded | `tests/audit` ([guarantees.md](../docs/guarantees.md)) | No violation in 137,615 operations and 228 faults. |
| Removed safety mechanisms | `tests/check_mutations.py` | A test fails for each. |
