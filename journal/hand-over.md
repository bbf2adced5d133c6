# The hand-over from the peer, on idle cores

**Problem.** One cold stream through the host's peer stopped at 1.2 to 1.3 GB/s on unlimited links, through every interface. At the real rates the link idled for a third of the time.
[local-stream.md](local-stream.md) had been tuned on 5 saturated cores, which hide both a serial stage and a latency.

All figures are measured: 1 GiB by `cat` from 6 or 8 holders on tmpfs, medians of 3 to 7 alternating runs without LTO, with the process's start. CPU time is the reader host's, in core-seconds per GB.
*Idle* is a 32-vCPU EPYC guest that ran nothing else. *Shared* is 13 cores of a Zen 5 guest, for the holders too, beside builds and other benchmarks; two equal runs differ by up to 30% there.

## Results

| GB/s (CPU) | before | the first two changes | all |
|---|---|---|---|
| Idle: cold, to `/dev/null` | 1.16 (3.6) | 2.09 (2.8) | not run |
| Shared: the same | 1.59 (2.6) | | 2.63 (1.8); runs of 2.2 to 2.8 |
| Shared: cold, into `dd` | 1.33 (3.3) | | 2.48 (2.2); `cache-size = 0` has 2.32 (1.4) |
| Shared: 4 jobs on quarters of the file | 2.05 (2.8) | | 2.61 (2.3); **`cache-size = 0` has 3.64** (1.35) |
| Idle: `real_rates`, seed 1, p50; slowest | 1.41; 1.87 | 1.25; 1.64 | |

The two `real_rates` runs are separate, and may have had different processors. The shared cores' results follow the machine's load: the final code had 1.66 to `/dev/null` in the busiest minute (the old code 0.93),
and **3.63 (1.45)** in the quietest, with 11 runs of 3.1 to 3.8. The old code was not run in that minute; its best median was 2.15. Into `dd`, medians were 2.2 to 3.0.

## What capped the stream

The first guess was the window of 8 MiB. Alone, 32 MiB changed nothing: 1.93 against 1.98 (shared). A trace of context switches showed why. **The stream's task in the peer was busy or runnable all the time:**

- It ran on the runtime that serves other hosts, and its copies and sources on another, so each batch cost several wake-ups of 60 to 250 µs.
- It awaited each copy before it started the next batch, unless that was ready.
- It ran the scheduler twice for each batch, and so sent all the requests of a stream that waited for it.
- It waited for the allocator's lock, as did the workers: 2,300 to 4,000 sleeps for each GB. A peer has one arena.

| idle, to `/dev/null` | GB/s |
|---|---|
| Before | 1.16 |
| One step of the scheduler for each wake-up, no wait for a copy, fewer allocations, a window of 32 MiB | 1.46 |
| **And the connection moves to the fetch workers,** at both ends | 1.96 |
| That with a window of 8 MiB | 1.70 |
| That without a yield of each connection after 8 replies | 1.80 |
| **That with 16 MiB of slots instead of 8** | 2.09 |
| That with 6 workers instead of 8 (kept) | 2.02 |
| That with a credit for each batch instead of every 2 ms (kept) | 2.03 |
| That with 16 arenas (not kept: each keeps up to 2 MiB of an idle peer) | 2.21 |
| That without admission (not kept) | 2.16 |

"That" is the third row. The parts of the second were not measured alone.

## Then the latency

No thread was busy for more than 40% of the time now. Timestamps for each batch gave a loop of about 6 ms, of which 0.55 is work, so 16 MiB of slots permit 2.6 GB/s.

| mean, shared | ms |
|---|---|
| From the credit to the start of the copy | 1.35 |
| The copy | 0.18 |
| Until the client has the reply, behind the earlier copies | 1.78 |
| Until a worker takes it; its copy, hash and cipher; its delivery in order | 0.83; 0.38; 0.59 |
| Until the peer has the next credit | 1.39 |

Batches move as a convoy, and tokio wakes one worker at a time. A thread for each control task would add wake-ups, so the window grew instead.

| shared, to `/dev/null` | GB/s |
|---|---|
| 16 MiB of slots | 2.55 |
| The scheduler's step as its own task | 2.62, within the noise |
| **And 32 MiB of slots** | 2.81; with 10 workers 2.75 |

Slots are reused last in, first out, so a stream that waits for its link touches few. Those above 255 need a new reply, which a client of release 0.3.0 never gets, because its window is 128.

The window first grew with the consumed bytes, so every slow job kept 32 MiB. It now follows the consumer's rate. On an overloaded machine that had 1.66 (1.55 to 1.94) against 1.88 (1.60 to 2.12), and in 11 runs of a quiet minute 3.63 against 3.72; into `dd`, 2.19 against 2.35.
Each difference is within the runs' range, but all three are losses.

## The start

The first 64 MiB took 93 ms. The stream's task planned all 256 chunks before it sent a block, at 110 µs each, of which a third woke the task that frees idle memory. The first 16 MiB then passed through the socket at 0.5 GB/s.
The plan now yields, that task sleeps between checks, and a client that permits over 16 MiB of read-ahead gets slots at once. Together, the first byte took 8 and 11 ms instead of 15 and 11, and the rate was 2.63 and 2.48 instead of 2.32 and 2.61.
**That is within the noise.** The process's start takes 7 ms and the open 4 to 7 ms; neither was changed.

## The pipe

`cat` faulted in a huge page and copied to it in one thread. On a guest that returns free pages to its host, such a fault takes up to 2 ms, and a cached `cat` then ran at 0.7 to 1.2 GB/s.

| option | result |
|---|---|
| Reuse the pages (not built) | A reader that splices them onward would see them change. |
| 4 threads that fault pages in ahead | Idle: 1.74 against 1.61 into a CRC, and 2.03 against 2.10 into `dd`. The copy stays serial. |
| The workers decrypt into the pipe's pages, with a mapping for each page | No gain: each `mmap` waited for the other threads' faults, 164 ms for each GB. |
| **The same with a mapping for 64 pages** | Shared: a hit into `dd` 5.6 (1.0) against 4.6 (1.2), cold 3.00 against 2.93, and into a CRC 2.43 against 2.63, with runs of 1.6 to 2.9. The writer's own time halved. |

## Two stalls, found by reading

Neither gain was measured on the testbed.

- A run that was evicted within 1 s of its check was copied from the disk, on a fetch worker. Each run is now checked just before its copy, for 0.035 core-seconds per GB, and all evicted ones are fetched together.
- The peer's periodic release of free buffers held their lock during its system calls, and a running read then faulted the pages in again.

## What stands in the way

- **3 GB/s on slower cores.** A direct `cat` to `/dev/null` has only 2.7 on the idle machine, whose cores take 1.5 times as long for each byte. On a Zen 3 with 2.6 stolen cores, a cold `cat` before the 32 MiB of slots had 2.1 to 2.4.
- **The peer's memory.** On unlimited links its peak had medians of 220 to 600 MiB, against 190 to 400 before. The shared memory is up to 32 MiB of that; the rest is probably a deeper read-ahead, and buffers that stay between reads. `cat` has 100 MiB.
- **CPU time.** The peer takes 1.25 and the client 0.55, against 1.0 for a direct read: a second hash of 0.17, two copies of 0.22, admission and wake-ups. Where cores are the limit, as for 4 jobs on unlimited links, the default path stays slower.
  With the reader and its holders on 3 cores, `dd` gets 0.92 GB/s (before: 0.74), and 1.12 with `cache-size = 0` (before: 0.83).
- **A new peer's first read.** At the real rates on the shared cores, which were overloaded, 6 reads had a p50 of 1.26 through the peer and 1.28 without it. But the first after each start of the peer had 1.33 to 1.67, and the second 1.18 to 1.20.
  A cache of 32 MiB, which needs no new pages, changed nothing (1.44 against 1.46). The cause was not found.
- **Admission** costs 0.6 to 1.0 for each admitted GB on this guest. A stream of 2.5 GB/s admits a fifth of its file.
- **postbag** allocates for each hash and each nested struct, 0.06 for the headers of blocks. 1,200 sleeps for the allocator's lock remain for each GB.

## Independent test

A model that tested the reads ran 815 `cat`, `get` and S3 reads, four at a time, with clients of this release and of 0.3.0, also on 1 and 2 cores.
Consumers stalled, or kept spliced pages until `cat` had exited. Meanwhile the host's peer was killed and paused, and its cache files were corrupted, truncated and removed.
No read failed or returned a wrong byte. Without faults, each pair of a client and a peer of those releases stayed on the cache's socket, also for an unprivileged user and after a stall of 35 s.
An idle peer returned to 7 MiB of anonymous memory within 10 s (4 MiB before the change).

A faster stream is admitted less. At 10 Gbit/s on 12 busy cores, the cache kept all of a cold read of 450 MiB in 15 of 32 runs, and in 20 of 32 before the change.

Through a mount, four processes made 1,387 scans of edited and partly evicted files, by `read`, `sendfile` and mappings, while one file was replaced and, in one of two runs,
the peer and the watchdog were killed. Each scan returned one version that was current at its `open`, or `ESTALE`. The one defect is [a busy unmount](bugs/watchdog-keeps-mount-busy.md).
