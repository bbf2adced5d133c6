# Whole-file reads through the mount

**Problem.** One cold stream through the mount and the host's peer ran at 1.3 GB/s, and first reads in `real_rates` had a slowdown of 1.36. The goals were 3 GB/s and 1.08.

Figures are measured, for 1 GiB and without LTO, on 13 reserved cores of a Zen 5 guest with Linux 7.3. Builds ran beside them and shared the memory bus, so equal runs differ by 10% to 30%.
Variants took turns within a series, except where noted. Each run had a new mount. CPU time is in seconds per GiB.

- *Unlimited:* 8 holders on tmpfs. A *hit* comes from the host's cache.
- *Real rates:* 48 holders with 1 Gbit/s and cold disks of 150 IOPS, and a reader with 10 Gbit/s. `dd bs=1M` writes into a pipe, whose other end computes a CRC. The link needs 900 ms.

## The mount was not the cap

| unlimited, GB/s, 3 runs | 0.3.0 | before these changes |
|---|---|---|
| Hit | 3.47 to 3.79 | 2.87 to 3.81 |
| Cold | 1.33 to 1.43 | 1.49 to 1.56 |

The guess that the bug fixes had slowed the loaders was wrong. A hit keeps no thread of the mount half busy: the reader takes 0.17, each session thread 0.15, and each loader 0.14.
A cold read waited for the peer, and at the real rates for a scheduler that neglected the head of the stream. But two cases that no benchmark had were far slower.

## Jobs that read one file together

Four `dd` of the same file ran at **0.24 GB/s**. They share the pages, so each miss goes to whichever is first. Each handle had its own read-ahead, saw scattered reads, and kept opening streams.

| option | result |
|---|---|
| One read-ahead for each inode (not built) | It follows 4 runs and one stride, so 16 jobs in different parts of a file would displace each other. |
| **A read that continues a run of one of the last 16 handles joins it** | 1.7 and 2.8 GB/s for hits. At the real rates, 1.1 and 1.2 s, where one job took 1.0 to 1.1. |

## A partly cached file

The kernel evicts scattered pages. The daemon saw only one miss at a time, so after four of them it streamed the whole file ([fast-read-paths.md](fast-read-paths.md#evicted-pages)). Such a reread was no faster than a first read.

| option | result |
|---|---|
| The loaders call `posix_fadvise` ahead, and the kernel asks for what it lacks (not built) | Hundreds of pages would stay locked while they wait for the network, and each blocks an invalidation. |
| `cachestat` (not built) | Needs Linux 6.5, and only counts. |
| **The watchdog calls `mincore`, and one stream fetches the holes** | Chosen. The list also shows whether the miss was the next hole, so one miss proves a scan, and no estimate of the link or a seek is needed. |

| evicted at random offsets; real rates, 2 runs, not alternating | before: ms | MiB received | now: ms | MiB received |
|---|---|---|---|---|
| 32 pages | 1,118; 1,157 | 985 | 542; 546 | 2 |
| 256 pages | 1,083; 1,120 | 1,025 | 580; 708 | 45 |
| 1,024 pages | | | 795; 810 | 339 |
| 128 ranges of 2 MiB | 1,147; 1,450 | 1,018 | 728; 782 | 240 |
| 8 ranges of 16 MiB | 1,087; 1,171 | 580 | 706; 846 | 123 |

`dd`, the pipe and the CRC alone take 540 ms. Later series beside more builds had 660 to 1,120 ms for the 256 pages. Holes within 1 MiB are merged, because a disk reads that in the time of a seek.

| cost, 3 or 4 alternating runs, medians | before | first version | now |
|---|---|---|---|
| 2,000 random reads of 4 KiB from the host's cache, of a file that was evicted whole | 969 ms | 921 ms | |
| 1,000 such reads, each with its own `open`, with a fifth of the file evicted | 2.9 s | **4.8 s** | 3.0 s |
| The watchdog's CPU time for those | 0.1 s | **4.2 s** | 0.4 s |
| 100 consecutive reads of 2 MiB, each with its own `open`, at the real rates | 1,250 ms, 206 MiB received | 798 ms, **351 MiB** | |

The back-off after a failed query belongs to a handle, so it does not help a reader that opens the file each time. The watchdog therefore stops at the first hole in the gap.
In the last row each read looks like a scan that has passed the cached prefix, and so fetches ahead until its `close`.

The mapping has two traps. For a direct descriptor, which the watchdog's others are, a private `mmap` drops every page of the file. And FUSE writes modified pages back in any `munmap`, with the address space locked,
which could stop the threads that end leases. So the query runs only without writers, and an `open` with `O_RDWR` waits for it. Neither trap was provoked in a test.

## The loaders

With a full buffer, a reader still reached only 2.1 to 2.7 GB/s. It spent 110 ms more in the MiB with each marker, the block that shows its position, and 55 to 150 ms in the run queue after its wake-ups.

| medians of 6 to 8 runs, ms | hit | hit, 128 KiB | hit, mapped | hit, into the pipe | cold | daemon's MiB |
|---|---|---|---|---|---|---|
| Before | 430 | 402 | 512 | 611 | 554 | 98 |
| A wait for the stream does not make the reader slow | 391 | 398 | 524 | 584 | 531 | 99 |
| And steps of 2 MiB that leave the buffer, a marker every 16 MiB, and a lead of 48 MiB | 377 | 377 | 535 | 609 | 555 | 75 |
| **And requests of 1 MiB** | 373 | 361 | 525 | 608 | 527 | 77 |

Each row is within the noise, and together they gain about a tenth for hits, and nothing clear for the others. A fast reader that stops leaves up to 48 MiB of unread pages instead of 20.

## What gained nothing

| tried | result |
|---|---|
| 8 loaders | Hits had 2.86 GB/s against 3.26, and the loaders took 0.95 against 0.67 (4 runs). |
| 4 session threads; 6 loaders; a buffer of 40 MiB; steps of 8 MiB | All within the noise, cold and for hits. |
| 64 MiB of read-ahead from the first read, after a file that was read whole | The link was full 9 ms earlier, and 6 runs had a median of 967 ms against 988. Once the scheduler fetched the head first, the gain was gone: 988 against 967 (9 runs), and 1,096 against 1,074 (10 runs). **Removed again;** commit 1e5fee44 has it. |

## Results, and what stands in the way

These include the changes to the peer's hand-over and the scheduler.

| medians | mount | `cat` | limit |
|---|---|---|---|
| Real rates, first read, 9 runs | 967 ms (953 to 996) | 955 ms (937 to 1,185) | 900 ms |
| Unlimited, cold, 4 runs | 1.9 GB/s | 2.2 GB/s | |
| Unlimited, hit | 2.8 GB/s | 4.3 GB/s, in another series | 3.6 GB/s from the kernel's cache; 3.0 mapped |

Two other series at the real rates, beside more builds, had medians of 1,074 and 1,118 ms.

| `testbed/benchmark-cpu --file-mib 1024 --runs 3`, GB/s; peak MiB of the peer and the mount | before | d1a7776f, with a longer hand-over window |
|---|---|---|
| `cold_mount` | 1.75 (1.74 to 1.92); 420 | 2.64 (2.58 to 2.76); **545** |
| `cold_mount_128k` | 2.09 (1.70 to 2.12); 345 | 2.28 (1.76 to 2.94); 327 |
| `cached_mount` | 3.00 (2.66 to 3.26); 376 | 3.14 (2.91 to 3.17); 328 |
| `cold_cat` | 1.67 (1.55 to 1.75); 219 | 2.62 (2.56 to 3.45); 225 |

The first row's memory was not traced.

**3 GB/s is missed.** The peer supplies 2.6, as `cat` shows. Beyond that, the reader's own thread is the limit: its `read` of pages that are all cached takes 0.26 to 0.33, because FUSE has no large folios.
Only direct I/O avoids that, and it [lost data](page-cache.md). The whole mount takes 1.5: 0.3 in the reader, 0.5 in the loaders, 0.3 for the replies and 0.45 for the copy, the hash and the cipher.

A mount without a peer was not changed. It had 1.2 to 2.1 GB/s where `cat` had 3.5, and its new process touches 330 MiB, against 25.

## Tests

Three threads made 186 scans of 200 MiB by `read` and by mappings, with pauses, beside random evictions, writable opens and killed watchdogs. One of the two files was edited and appended to. 161 sparse runs started, and no byte was wrong.

On Debian's Linux 6.1 in QEMU, three descriptors shared one stream of 14 MiB, and a reread listed exactly its holes. The suite's files of 96 MiB could not be stored there in time, on a loaded machine.
