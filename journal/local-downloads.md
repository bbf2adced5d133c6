# Downloads to a local file

**Problem.** `get` to tmpfs stopped at 2.5 GB/s even from the host's cache, and 25 Gbit/s need 3.1. [fast-read-paths.md](fast-read-paths.md#get-and-pipes) took that for the roofline of tmpfs.

Unless marked, figures are measured without LTO on 13 cores of a Zen 5 guest whose other cores were busy. Variants took turns. CPU time is in core-seconds per GB.

## The roofline

A C program writes 1 GiB to tmpfs without `huge=`, or 768 MiB to ext4 with `fdatasync`. 2 runs each.

| method | threads | GB/s | CPU |
|---|---|---|---|
| tmpfs, `pwrite` | 1 | 1.4, 2.2 | 0.5 to 0.8 |
| tmpfs, a populated mapping | 4; 8 | 2.8, 2.9; 3.4, 3.5 | 1.4; 2.2 |
| tmpfs, `MADV_COLLAPSE` of each 2 MiB and a mapping | 1 | **0.44, 0.98** | 1.0 to 2.1 |
| tmpfs, **`MADV_COLLAPSE` of each 8 MiB** and `pwrite` | 1; 2 | 5.7, 5.9; 8.0, 9.3 | 0.16; 0.2 |
| ext4, `pwrite` and `sync_file_range` | 1 | 2.5, 3.1 | 0.3 |
| ext4, the same after `fallocate` | 1 | 2.4, 2.8 | 0.2 |
| ext4, `O_DIRECT` | 4 | 2.2, 2.8 | 0.07 |

ext4 is bound by this disk, so nothing changed there: `get` has 2.3 GB/s. On tmpfs the limit was the small pages. `MADV_COLLAPSE` exists since Linux 6.1, needs no privilege, and fails if the administrator has set `deny`.

The slow row came first in each run, and so probably got pages that the guest had returned to its host. That cost falls on huge pages above all, because the guest returns only large free blocks.

## In `get`

900 MiB from the host's cache, medians of 3 or 4.

| design | GB/s | with huge pages disabled |
|---|---|---|
| Before: one writer, and a mapping for the batches that find it busy | 2.3 to 2.7 | 2.2 to 2.6 |
| One writer. 4 threads allocate ahead, each with a mapping of its own, in small pages if they must. | 1.8 | 1.3 |
| The same with one mapping. Each `mmap` had waited for the other threads' page faults. | 2.3 | 2.0 |
| The same with 8 threads | 2.5 | 2.0 |
| **As before, and 8 threads that only collapse ahead** | 2.6 | 2.5 |

No write waits for an allocation, so a host that must compact its memory falls back to the first row. Allocations are at most 64 MiB ahead, so a file that does not fit takes no memory long before it fails.

**On this guest that gains nothing, unless its host already backs the memory,** as on a physical machine. With 3 GiB touched and freed just before each run:

| GB/s (CPU), 4 runs | before | now |
|---|---|---|
| From the host's cache | 2.19 (2.42) | **2.87** (1.52) |
| Cold, through the peer | 1.53 (3.20) | **1.92** (2.11) |
| Cold, without that preparation | 1.82 (2.93) | 1.82 (**3.48**) |

In the profile of a cold `get`, its writes take half a core and its allocations another half. The limit is then the peer's fetch: `cat` to `/dev/null` had 2.5 GB/s.

On an idle Zen 3 guest with 32 cores, 3 runs of `testbed/benchmark-cpu --file-mib 1024`. The later binary also has changes to the scheduler.

| GB/s (CPU) | d4c13973 | 7f569285 |
|---|---|---|
| `get` from the host's cache | 2.25 (2.92) | 2.65 (2.18) |
| Cold `get` | 1.62 (5.20) | 1.75 (4.07) |
| Cold `cat` | 2.41 (2.63) | 2.10 (2.63) |

**The target of 3 GB/s is missed,** by `cat` too. What remains between the two was not profiled there.

On Linux 6.1, in an emulator, `get` obtained huge pages and the right bytes. A C program that collapsed a file beside three writers found no wrong byte in 476 rounds, nor in 11 on that kernel.

## Python

`get_file` waited for each write, took the GIL after each MiB, and wrote nothing back before its `fsync`. It now uses the same writer, in steps of 50 ms. The two changes were measured together.

| to tmpfs, GB/s | 0.3.0 | before | now |
|---|---|---|---|
| 1 GiB at 10 Gbit/s from 60 peers with cold disks, 3 runs | 0.88 to 0.94 | 0.80 to 0.86 | **1.13 to 1.17** |
| 600 MB over loopback, 4 runs | | 1.06 to 1.23 | **1.7 to 2.5** |

At that link, a loop of 100 kB reads has 1.14, and one `read()` of the whole file 1.12 to 1.15. Ranges of 30 kB and 3 MB take 6 and 20 ms, which is the time of a holder's disk.

Two ways to speed up the page faults of a large `bytes` object failed. Over loopback, `read()` had 2.0 to 2.7 GB/s without either.

| tried | GB/s |
|---|---|
| `MADV_HUGEPAGE`, with fresh pages from the guest's host | 0.4 to 0.5, and once 2.3 |
| 4 threads that populate it ahead of the copy; with huge pages | 0.9 to 2.4; 1.3 to 2.0 |

## Independent test

A model that tested the reads found no defect. `get` of 128 MiB succeeded 80 times on a tmpfs of exactly that size, and 10 times in a cgroup of 170 MiB.
With one page less it failed with `ENOSPC` and left no file. Of 120 Python downloads under a random timeout, the 33 that were cancelled kept the old file and left no
allocated page. So did an exception in a callback, and a full file system kept the old file too.
