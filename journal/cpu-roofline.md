# The bulk paths beside their CPU roofline

**Problem.** A cold mount read at 1.45 GB/s on an idle machine, where 25 Gbit/s need 3.1. A mount without a peer and a write through the mount were slower than in 0.2.0.
At 10 times the holders' link, 4 GiB from a pipe had a slowdown of 1.47, and through the mount 1.82.

Unless marked, figures are measured with `testbed/benchmark-cpu --file-mib 1024` and `perf`, as medians of 3 runs without LTO. **The client and all 8 holders shared 5 cores** of a Zen 5 guest
with Linux 7.3, at a load of 50 to 125. Rates are therefore bound by the sum of all CPU time, and two equal runs differ by up to 30%. CPU time is in core-seconds per GB.

## Results

Both clients took turns on peers of 0.2.0, so the file is neither encrypted nor striped. GB/s, and the client host's CPU time:

| | 0.2.0 | now |
|---|---|---|
| Cold mount through the peer | 1.05 (2.28) | 1.59 (1.52) |
| Mount without a peer | 2.64 (0.72) | **1.45 (1.35)** |
| Write through the mount, bound by the holders' 8 to 9 | 0.47 (1.71) | **0.41 (2.34)** |

Both remaining regressions are about 0.6, most of which is the kernel's page cache. Release 0.2.0 bypassed it.

On an idle machine with 32 cores, one run of the benchmark each. Only f326501d encrypts:

| | 0.2.0 | before | f326501d | goal |
|---|---|---|---|---|
| Cold mount | 1.08 (3.3) | 1.45 (3.9) | **1.63 (3.6)** | 2.3 (1.65) |
| Mount without a peer | | | 2.13 (2.16) | |
| Cold `cat`; from the cache | 1.24 | 1.80 (2.55) | 1.79 (2.72); 1.94 (1.58) | |
| Cold `get` | 1.04 (3.4) | 1.72 (4.2) | **1.47 (4.3)** | 2.0 |
| Cold S3 | 1.14 (3.3) | 1.40 (3.6) | **1.21 (4.0)** | |
| `put`; from a pipe | 0.51; 0.59 | 0.87; 0.62 | **0.85**; 0.62 | 1.14 |
| Write through the mount | 0.49 (3.1) | 0.39 (3.5) | 0.49 (4.0) | |

Every read through the peer stays below 2 GB/s there, hit or miss, while a mount without one is faster. So the limit is now between the peer and its client. The candidates are the peer's one task
for each stream and the client's verification ([below](#what-gained-nothing-and-what-is-left)). That machine was not profiled. [local-stream.md](local-stream.md) has the later changes to both.

## Where the time goes

A cold read of an encrypted file through the mount and the host's peer:

| process | step | copies | cost |
|---|---|---|---|
| Peer | `recv`; TLS into the block; BLAKE3 | 2 | 0.14; 0.11; 0.16 |
| | Into the shared memory | 1 | 0.10 |
| | Admission to a cache on tmpfs, if the stream leaves time for it | 1 | 0.25 to 0.5 |
| | The scheduler, wake-ups and `malloc` | | 0.35 |
| Daemon | Out of the shared memory; BLAKE3; the blob's cipher | 2 | 0.08; 0.17; 0.12 |
| | The reply, for which the kernel pins each page of the source | 1 | 0.22 |
| Reader and loaders | 244,000 pages for the page cache | | 0.45, and up to 0.4 more if the guest's host must fault them in |
| Reader | `read` | 1 | 0.12 |

That is 8 copies, 2 hashes and 2 ciphers. The whole path measures 2.15. Without admission and the scheduler the steps add up to 1.67, and to 1.55 without the blob's cipher.
**The goal, half of the 2.3 to 2.7 that 0.2.0 took here, is below that roofline.** It needs either direct I/O, which [lost data](page-cache.md), or a client that trusts its peer.

A holder takes 1.7 for each copy that it stores: 0.8 for the pages of tmpfs, 0.35 for TCP, 0.3 for BLAKE3 and both ciphers, and 0.06 for one copy.

## Pages for a fast reader

The kernel allocates pages in the thread that asks for them, and FUSE has no large folios. `dd` alone took 0.58, so one thread could not exceed 1.7 GB/s with any daemon.

| option | result |
|---|---|
| A larger `read_ahead_kb` (not built) | Needs root, and the reader still allocates every page. |
| `FUSE_NOTIFY_STORE` (not built) | Needs no request. But no page lock orders a store with the watchdog's invalidation, so a daemon that resumes after a pause could cache pages without a lease. |
| **`posix_fadvise` by the watchdog** | Chosen. The pages arrive through ordinary reads, which count for the reader's handle. |

A preloaded reader sends no request, so one block of every 4 MiB is left to it. A loader gets its ranges through direct reads of its own descriptor, which saves a lookup and an `open` for each.
Only bytes that have arrived are loaded, so a reader that waits for its link runs no loader.

| alternating runs, 1 loader | before | after |
|---|---|---|
| From the host's cache | 1.12 GB/s at 1.93 | 1.49 at 1.66 |
| Without a peer | 0.90 at 2.26 | 1.22 at 1.52 |
| Cold, through the peer | 0.75 at 3.46 | 1.01 at 2.86 |

Part of that gain is the larger buffer of a fast reader's run, which was not measured alone. The loader's descriptor stays open for about a millisecond after a reader has closed a file before its end.
In 24 runs of `dd` and then `umount`, none was busy. 46 rounds of up to 3 readers and mappings of one file returned the right bytes, beside killed watchdogs, a paused daemon, dropped pages and a writable `open`.

## Reads out of order

The earlier journal assumed requests of 128 KiB, and a run tolerated a gap of 256 KiB. This kernel sends 1 MiB. Whenever a session thread was preempted, the next request started a new run with no read-ahead,
and the fifth run discarded the first one's. That probably was a large part of both regressions of the mount's reads. A run now tolerates 4 MiB of missing reads, and a strided reader leaves it after that.

| `dd` of 800 MiB beside 6 busy loops, 4 runs | streams in all | MB/s |
|---|---|---|
| Before the preload | 27 | 523 to 671 |
| With the preload | 24 | 298 to 567 |
| With both | 4 | 619 to 945 |

After both changes a cold mount had 1.26 to 1.30 GB/s at 2.15, and one without a peer 1.12 at 1.36.

## A file that is left open

A scan needs its deep read-ahead at once only if its sources are slow to answer, and the time of its own reads shows that. So the speculation is what 10 Gbit/s carry in that time, and it ends when the reader pauses for 40 ms.

| MiB read, over loopback | 1 | 4 | 12 | 20 |
|---|---|---|---|---|
| MiB fetched before (a development build) | 136 to 149 | 161 | 161 | 177 |
| Now | 15 to 21 | 30 | 112 | 135 |

A fixed factor of 16 would cost a whole read one more round of disk reads, about 5% of 1 GiB at 10 times the holders' link (computed).

## Writes

| change | gain alone |
|---|---|
| A holder receives into slabs of huge pages. Its pool of vectors was freed whenever no chunk was in progress. | Page faults of the six holders from 0.25 to 0.06, and their bulk workers from 5.9 to 5.4. An idle peer still has 3 MiB of anonymous memory. |
| The spool's `pwrite` follows the reply. | The daemon's part of a `write` from 1.26 to 0.72. The caller's own 0.82 remain, of which 0.45 are the page cache. |
| The windows follow a slow head. They grew by what the link sent in 0.5 s, and so stopped once a chunk took longer. | In a model with holders of 4 MiB/s and a link of 40, the window is 67 MiB instead of 22. **Removed again:** a full link of the writer looks like a slow head, so a writer at 1 MiB/s queued 30 MiB instead of 12. No real run showed a gain, and only scaled-down holders are that slow. |

An early reply from the mount's state machine would also have hidden the checksums and one copy. But every commit, checkpoint and truncation would then have to know of it, while a deferred write inside the spool keeps their order.

**A priority for late chains gained nothing, and was removed** (commit a33e90de has it). The chain with the most chunks left got the link first, and each drained a pipe's backlog by itself.
The early chains then ended together, but the last ones still ended last: they open late, and often share a holder. 512 MiB from a pipe in 1 MiB chunks, at 5 times the holders' link among 220 peers,
had slowdowns of 1.23, 1.15 and 1.27 without it, and 1.28, 1.16 and 1.33 with it. Each run has a new ring. Among 150 peers, two chains once shared five holders, which gave 1.80.

With that priority, 4 GiB at 10 times among 160 peers on the idle machine had 1.44 for `put`, 1.28 for S3, and 1.83 for a pipe and for the mount (one run each). `put` and S3 use the same code,
so their difference is probably that of two rings. The goal of 1.25 is missed, and the runs were not repeated without the priority.

## What gained nothing, and what is left

- **The client's verification on another worker.** tokio runs a spawned task on its spawner's worker, and `yield_now` keeps the spawner there too. A yield that other workers can steal gave 1.52 GB/s
  against 1.48 for a cold `cat`, and 1.83 against 1.86 from the cache (5 runs). It may matter with idle cores, and was not kept.
- **A hit** is bound by the peer's one task, which takes 0.47: 0.35 in `sendfile`, with a wake-up for each 64 KiB.
- **Encrypted blocks pass through TLS again.** Sending them beside the TLS stream would permit `sendfile`, and save a holder about half of its 0.8 and a reader 0.1 (estimated from the profile). That changes the wire format.
- **Decryption in place** after the client's verification would save about 0.05. The blob's cipher costs a read 0.12, and the writer 0.05 and a second hash of unstriped chunks.
- **`fallocate`** costs a holder on tmpfs about 0.15 for each copy (estimated). It stays, because it helps on every real disk.

## Independent test

One run each, of an optimized build on a loaded machine with one loader. None returned a wrong byte, mixed two versions or acknowledged a lost write.

| tried | result |
|---|---|
| About 650 scans of 100 MiB by `read`, `O_DIRECT`, a mapping and `sendfile`, beside replacements, appends by another mount, local writes, truncations, a killed watchdog and a paused daemon | A loader ran 27% to 39% of the time. Only truncations gave short reads and `SIGBUS`. |
| 45 files with random writes, appends, truncations, reads and `fsync` against a model, while the spool's disk became full for up to 2 ms in every 15 | 43 were right. In the other 2, a write and the `close` both failed with `ENOSPC`. With `--spool-limit 20MiB` all 45 were right. |
| The daemon is killed during 12 calls of `close`, and after 12 checkpoints of a file that is being written | The next mount committed each closed file whole, and each recovery file was a prefix. |
| 36 reads through a private cache while 71 of its files were corrupted, truncated or removed, and its pages evicted | All were right, and none took 6 s. |
