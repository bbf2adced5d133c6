# One reader on loopback

Goal: `cat` to `/dev/null` at 4 GB/s, for 0.75 core-seconds per GB at each end. All figures are measured unless marked, on an
otherwise idle 32-vCPU AMD EPYC guest **without AVX-512**, Linux 6.18: 8 peers, 6 copies, tmpfs, a 2 GiB file. Rates are the
median and range of 5 reads; CPU is their mean.

## Roofline

The goal derives from a Zen 5 machine, where AES-GCM costs 0.11 core-seconds per GB and a verified read 0.57 at each end. Without
AVX-512, aws-lc uses AES-NI code that costs nearly three times as much. Shares from `perf record`, multiplied by the total:

| core-seconds per GB | reader | holders |
|---|---|---|
| AES-128-GCM | 0.30 | 0.33 |
| BLAKE3 | 0.27 | 0.01 |
| Copies in the kernel (socket, `pread`) | 0.11 | 0.21 |
| **Roofline of this processor** | **0.68** | **0.55** |
| Copies in user space | 0.16 | 0.05 |
| TCP, wake-ups, allocation, scheduler | 0.38 | 0.41 |
| Total | 1.22 | 1.01 |

That was with the record layer of rustls. The [own one](transport.md#an-own-record-layer) removes most copies in user space. A
profile of it in its in-place form, as shares of each end's CPU time:

| share | reader | holders |
|---|---|---|
| AES-128-GCM | 29% | 32% |
| BLAKE3 | 27% | under 1% |
| Copies in the kernel | 8% | 20% |
| Copies in user space | 7% | 5% |
| Wake-ups and context switches | 8% | 10% |
| The rest: TCP, the page cache, the scheduler; no symbol has over 2.2% | 21% | 33% |

The goal of 0.75 leaves the reader 0.07 above the roofline of this processor (a Zen 3), which is less than TCP alone costs. On
loopback the holder also pays for the reader's receive path, 11% of its time, because that runs inside `send`.

A later profile, after decryption directly into the block, scaled to the 1.01 and 0.92 core-seconds per GB of the same build
(6 reads of 1 GiB):

| core-seconds per GB | reader | holders |
|---|---|---|
| AES-128-GCM | 0.31 | about 0.31, by difference |
| BLAKE3 | 0.25 | 0.01 |
| `recv` and `send`, with the copy and TCP | 0.15 | 0.33 |
| `pread` | | 0.15 |
| Copies in user space; at the reader with the first touch of block memory | 0.05 | 0.04 |
| `futex`, `epoll_wait`, `sched_yield` | 0.10 | 0.01 |
| The rest; no symbol has over 0.02 | 0.15 | 0.07 |

Cryptography and the system calls that move the bytes take 0.71 and 0.80, so no change to the record layer reaches 0.75 on this
processor. Reading a block directly into the TLS buffer could save the holder 0.04. kTLS with `sendfile` would remove two of its three
copies, but the kernel at hand is built without it. On a Zen 5, the processor that the goal derives from, the same code takes 0.65
(0.62 to 0.80) at the reader and 0.65 (0.60 to 0.70) at the holders: 5 reads of 1 GiB, on 6 cores of a shared machine.

## Each change alone

| change | GB/s before | GB/s after | reader CPU | holder CPU |
|---|---|---|---|---|
| glibc's trim and mmap thresholds at 2 MiB in the peer (CUBIC, 4 workers) | 3.03 (2.85-3.07) | 3.40 (3.10-3.51) | 1.22 to 1.13 | 1.59 to 0.96 |
| 6 client workers instead of 4 (CUBIC) | 3.40 (3.10-3.51) | 3.90 (3.87-3.93) | 1.13 to 1.23 | 0.96 to 1.01 |
| CUBIC instead of BBR (6 workers) | 3.69 (2.64-3.84) | 3.90 (3.87-3.93) | 1.37 to 1.23 | 1.05 to 1.01 |

- **Allocator.** A write to a reader allocates and frees over 512 KiB, more than glibc's default trim threshold. A restarted
  holder used 1.45 to 1.64 core-seconds per GB, and one that had taken an upload 1.11, probably because glibc raises the thresholds
  by itself once it has freed a large buffer. The first row compares two builds on two guests, and includes a scheduler change;
  within one build, setting the thresholds by environment variable in peers and client gave 3.36 GB/s and 0.96. Anonymous memory
  of a peer after serving reads is under 3 MiB.
- **Workers.** Each connection decrypts and hashes on one task, so 6 holders can occupy 6 workers. A 256 KiB `cat` takes 10.2 ms
  with 2 workers, 10.3 with 4 and 10.3 to 10.8 with 6.
- **Congestion control.** The testbed has always forced CUBIC, so the request window is tuned for it. The kernel refuses the choice
  to an unprivileged process unless `net.ipv4.tcp_allowed_congestion_control` lists it; the host's default then stays.
  The choice first followed the handshake. On a host whose default is BBR, the connection then stayed paced: a transfer of 2 GB armed the timer
  `tcp_pace_kick` 253 times, and never if the choice came first. That was found through a test in virtual time, which failed 15 of 96 runs under load,
  and 0 of 144 afterwards. It affected every run on virtual machines, and none on the testbed. On 30 single-core hosts at 130 Mbit/s, with 21 readers of
  12 files, the slowest of 73 to 75 reads had 1.14, 1.11 and 1.13 with pacing, and 1.18, 1.13 and 1.14 without. The p90 was 1.08 to 1.09 in all six runs.

## What gained nothing

All but the first were measured before the allocator change, against 3.03 GB/s (2.85-3.07).

| variant | GB/s |
|---|---|
| 8 workers instead of 6 | 3.89 (3.78-3.96), against 3.90 |
| `TCP_NOTSENT_LOWAT` of 4 MB instead of 32 KiB | 2.85 (2.80-2.99) |
| One block per write instead of up to 4 | 2.80 (2.47-2.94) |
| A 4 MB block cache, so that buffers stay in the processor's cache | 2.97 (2.90-3.12) |
| A window of at most 96 blocks instead of 384 | 2.80 (2.72-2.85) |
| Reno | 2.94 (2.87-2.98) |
| The allocator thresholds in the client only | 3.05 (3.02-3.28) |

One reader has one connection to each holder, so neither the holder's worker count nor its limit on concurrent sends applies.

## The record layer and the workers

The first row is from alternating builds, 3 runs each. The others are switches in one build, which affect only the reader: the
range of 3 runs of 4 reads.

| variant | GB/s | reader CPU | holder CPU | kept |
|---|---|---|---|---|
| Own record layer without copies, against 3.60-3.91, 1.25-1.33 and 1.00-1.07 with rustls's | 4.15-4.46 | 1.07-1.13 | 0.91-0.97 | in part |
| In-place decryption and one copy: the reference for the rows below | 4.06-4.35 | 1.09-1.16 | 0.92-0.98 | |
| Decryption directly into the block | 4.22-4.58 | 1.03-1.12 | 0.92-1.01 | yes |
| A connection yields after every 4 blocks | 4.22-4.42 | 1.13-1.21 | 0.98-1.05 | no |
| The same with 8 workers | 4.18-4.27 | 1.27-1.30 | 1.03-1.08 | no |
| AES-GCM from `ring` | 4.28-4.75 | 0.96-1.04 | 0.93-0.98 | no |

- **`ring`** has AES-GCM code for VAES without AVX-512, and aws-lc has none. It saves about 0.13 core-seconds per GB at the reader,
  and one run with it at both ends gave the holders 0.83 to 0.86. That still misses the goal, and is not worth a second
  cryptography library that is chosen by processor.
- **Yielding** was meant to free a task from tokio's LIFO slot, where no other worker can take it.
- **`vmsplice`** into the output pipe was not tried. A block's buffer is reused, and the writer cannot know when a consumer that
  splices it onward has finished with it.

## Slow links

On the testbed at 200 Mbit/s (loaded Zen 5, 20 peers, 8 readers), the machine spent 11.5 core-seconds per GB. AES-GCM and BLAKE3
were 5% of the readers' and holders' samples. A quarter of the readers' was the first touch of the block cache, whose pages the
guest's host must also fault in. The rest was about 170 µs for each block at a holder and 250 µs at a reader: wake-ups, cold
processor caches and the emulated links' softirqs. At these rates the cost is per request and not per byte.

## `put`

| build | GB/s | writer CPU | CPU of the 6 holders |
|---|---|---|---|
| Before | 0.51-0.55 | 1.9-2.2 | 18.6-19.2 |
| Own record layer, one hash at each holder instead of two, one `writev`, pooled buffers (not timed separately) | 0.58-0.66 | 1.9-2.2 | 14.5-15.4 |
| With the receiving task yielding to the other worker (not kept) | 0.64-0.71 | 2.0-2.2 | 15.7-17.2 |

The 0.33 GB/s and over 40 core-seconds per GB of earlier figures belong to the first `put` on a new guest, whose host faults in
each page of the tmpfs. The table excludes that run.

A holder spends 2.5 core-seconds per GB: 25% in AES-GCM in both directions, 14% in BLAKE3, 21% in the write to tmpfs and 20% in
TCP. About 2 of them are on its 2 bulk workers, which bounds a chain at about 1 GB/s on this processor. The remaining gap was not
found; the LIFO slot was the guess, and yielding did not confirm it. The rate fills 5 Gbit/s.

## Front ends and small reads

`dd` reads 2.8 to 2.9 GB/s through the mount with 1 MiB requests, and 1.0 with 128 KiB ones. The mount uses direct I/O, so each
request is a synchronous round trip to the daemon. One S3 GET of 256 MiB reaches 1.3 to 1.7 GB/s.

A 256 KiB `cat` took 10.3 ms, of which `heronfs --version` alone took 3.3. No function has over 8% of the profile; it consists of
thread wake-ups, page faults and handshakes.

| change | effect |
|---|---|
| clap builds only the selected subcommand | `--version` from 3.3 to 2.1 ms (two guests) |
| The first 1 MiB of blocks uses small pages | Zeroing a huge page was 10% of the profile (loaded) |
| [Relayed lookups](routing.md#relayed-lookups) | 2 seeds are dialed instead of 5 |
| The three together | From 9.6-10.3 to 9.6 ms (two guests): within the noise on an idle machine |
| One thread for a range of at most 1 MiB | 9.6 to 9.0 ms; on a loaded machine, from 18 to 10 ms of CPU |
| A short range sends its tentative open at once | Library: p50 from 1.5 to 1.1 ms (two guests) |

A quarter of what remains is page faults, many of them for the 37,000 relocations of a position-independent executable. Linking at
a fixed address would give up address randomization in the daemon too.

## From process start to the first block

The timeline of a fast 256 KiB `cat` on a Zen 5, in ms after the dynamic loader, from a preloaded library that timestamps calls:

| step | ms |
|---|---|
| Rust's start-up and argument parsing | 1.08 |
| The runtime, the credential and the TLS configuration | 0.48 |
| Two handshakes with seeds, and the lookup of the voters | 1.29 |
| The tentative open, at a seed that is a voter | 0.36 |
| The lookup of the holders | 0.16 |
| Two handshakes with holders, and the first block | 1.01 |
| The other blocks, and the output | 0.56 |

The client's thread waits for only 1.0 ms of these 4.9. On an idle Zen 3, page faults are 27% of its CPU time (7.5% for
relocations) and elliptic curves about 11%. clap copied the common options to every subcommand; parsing with only the selected one
shortened the first step from 1.25 and 1.38 to 0.83 and 0.84 ms (loaded).

Counted from the code, a new client of a large cluster needs 3 round trips to a seed, 3 to a voter, 1 for the holders and 3 to a
holder, plus the relay hops of both lookups, and 2 more for TCP's slow start to deliver 64 KiB. A seed on the same host removes
the first 3. The linearizable open overlaps the last 6. With a 2 ms round trip that is 18 to 24 ms without the hops, so round trips
do not explain the 0.3 s that the run on 1,000 hosts had; that network delays the first packet between two hosts.

Not built: a relayed tentative open would save 3 round trips, or 0.2% of a 64 MiB read at 200 Mbit/s. Every peer would have to pass
on a caller's identity, and the linearizable open would still need the connection to a voter.

## Loads of whole chunks on a fast link

Assigning each chunk to one holder suits cold disks, but above 10 Gbit/s it left only 3 or 4 connections busy. Each row is a build of that
commit without LTO: `cat` of 1 GiB to `/dev/null`, 12 testbed peers on 100 Gbit/s links, the range of three alternating medians of 5 reads.
The load average fell from 44 to 5 meanwhile. CPU is in core-seconds per GB, and the holders' includes the emulated links.

| commit | GB/s | reader CPU | holder CPU | reader's voluntary context switches |
|---|---|---|---|---|
| 7a97196 | 1.95-2.22 | 1.08-1.15 | 1.33-1.37 | 8,900-11,200 |
| 7033f79: cached blocks without a thread switch or a second open | 1.84-2.09 | 1.02-1.21 | 1.13-1.32 | 10,200-10,700 |
| b5d4a63: stripes of 32 blocks (its parent: 2.03-2.06) | 3.01-3.07 | 1.11-1.19 | 1.36-1.46 | 9,800-11,700 |
| d14572f: one connection applies the replies of all | 3.32-3.73 | 1.06-1.12 | 1.34-1.37 | 6,300-6,900 |
| f7eb02c: short cached ranges are read like long ones | 3.48-3.91 | 1.00-1.16 | 1.21-1.45 | 6,200-6,700 |

A hit in the host's cache ran at 3.7 to 4.1 GB/s before dc3aaff, which receives into reused buffers, and at 3.1 to 4.8 after it. That is no
measurable gain in rate, but the page faults of a read fell from 8,400-11,400 to 1,000.
