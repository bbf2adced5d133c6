# One writer at the real rates

**Problem.** A `put` of 4 GiB from a host with 10 Gbit/s to 160 peers with 1 Gbit/s and disks of 150 IOPS, 35% of them always on, had a slowdown of 2.0. The target was 1.25.
**It is missed:** the slowdown fell from 2.20-2.30 to 1.70-1.89 on the machine that compared both.

All figures are measured unless marked, in the cluster of `testbed/transfers put --size-mib 4096 --peer-count 160 --link-mbit 1000 --disk-rate 150 --client-link-factor 10 --always-on-fraction 0.35`.
The cluster stayed up between the runs, the builds had no LTO, and the client traced each chunk. The first run on a fresh machine took up to 13 s, and is left out. There were three guests with 32 vCPUs:

- **A:** an idle EPYC without AVX-512, with up to 2 stolen cores.
- **B:** an idle Zen 3.
- **C:** 26 vCPUs of an EPYC with AVX-512, beside compilers at idle priority that shared its cores.

## The limits

**Links (computed).** 16 chains need 64 always-on copies, and there are 56 such peers. So at least 8 of them receive two segments, which takes 4.49 s: a slowdown of 1.25 before the start and the commit.
A holder of three gives 1.87. The runs had 8 to 21 holders of two segments, and about one run in five had one of three.

**Cores.** The cluster moves 26 GB over shaped veth links and into loop devices. These are the core-seconds of one `put`, by `perf` on A, after the changes to the holders:

| part | core-s |
|---|---|
| TCP, the bridge and the shapers in softirqs | 38 |
| The loop devices | 18 |
| Holders: TLS; BLAKE3; `send` and `recv`; the rest of their workers | 24; 11; 17; 22 |
| Holders: control threads; disk threads | 10; 5 |
| The writer | 15 |

That is 160, or 5.0 s of all 32 cores: a slowdown of 1.39 if none ever idled. C needed about 125. A campus has a processor for each holder, so this limit is the testbed's.

## Timeline

On B, with all changes, in the fastest run (6.11 s):

| seconds | phase |
|---|---|
| 0 to 0.10 | The process starts, chooses its blob and asks the holders for their load. |
| 0.13 to 0.28 | The 16 heads receive their first chunks. |
| to 5.91 | 0.6 to 0.96 GB/s. A chunk passes the other 5 hops in 20 to 140 ms, and is stored at most 10 ms later. The links of holders with two chains are 65% to 90% full, and the cores 78% busy. |
| to 5.97; to 6.11 | The last chunks are stored; the second hash ends, and the commit follows. |

With 3 copies and no tiers, no holder is shared and the holders need half the CPU time. The slowdown on C was then 1.16 to 1.20 in 6 runs, and a writer with 25 Gbit/s sent about 1.5 GB/s.
Of those 4.16 s, the start took 0.13 and the tail about 0.3: TCP shares the writer's link unequally, so the last chains end alone.

## Results

| on B | 0.3.0 | now |
|---|---|---|
| `put` | 2.30, 2.20, 2.26 | 1.85, 1.89, 1.70 |
| The holders' core-s/GB | 33.4 to 34.5 | 25.8 to 27.5 |
| With a holder's power-off | 2.15 | 1.78 |
| A pipe | 3.20 | 2.95 |
| One S3 `PUT`; the mount | | 3.11; 3.81 |

The two versions ran one after the other, in separate clusters, and "now" includes the joint plan of a blob's chains. The bug fixes after 0.3.0 cost nothing that these runs can show: 2.26 to 2.37 on A without the changes below,
and on C 2.02 against 1.94 with the client of 0.3.0. A power-off costs nothing here either, because the other chains run ahead during the stall, and the links have slack.

## Each change

| change | without it | with it |
|---|---|---|
| Direct writes, on A: seconds; holders' core-s/GB | 7.03, 7.23, 7.93; 29.2, 30.2, 37.6 | 6.95, 7.45, 8.66; 26.2 to 27.3 |
| Gossip in batches, likewise | 6.84, 6.95, 8.15; 29.9 to 30.4 | The same runs |
| A thread for the input, on B, alternating | 7.51, 7.19, 7.07 s | 6.66, 6.80, 6.11 s |
| Three spool files, on C: the time at which a pipe opens its last segment | 5.36 s | 4.96 s; 3.68 s with the thread too |
| Longer turns of S3's MD5, on C | 11.2, 9.1 s | 10.8, 8.9 s |

The runs on A did not alternate, and those with the changes had the most stolen time. The writer's reads also capped them, so only the CPU time is a clear gain. Without both changes a `put` took 8.1 to 8.5 s and 34 core-s/GB.
The last two rows have one or two runs each, and are within the noise. The pipe's total time did not change.

**Direct writes.** On C, which returns free pages to its host, the page cache took 28 of the disk threads' 35 core-s. An [earlier attempt](upload-chain.md#rate-limited-disks) with `O_DIRECT` needed a fifth request for each chunk.
Now the first 3 × 1,280 KiB are direct, and the last 256 KiB share a buffered request with the unaligned trailer. The disks' throttle counted 4.03 writes for each chunk, and the two fsyncs are unchanged.
The cost, not measured: a read just after the write needs the holder's disk. A repair's blocks are not aligned, so it still uses the page cache.

**Gossip.** A holder delayed its updates only while a chunk was in progress. A striped chain pauses after each chunk, so every chunk went to the whole swarm at once: 19 core-s of control threads on C, and 12 afterwards.

**The input.** On A the holders' links were 60% full and no chain had a backlog, but the rate stayed at 0.5 to 0.7 GB/s. Each chunk was read on a blocking thread, after a handover from the task and before one back to it.
C did not show this, even with 3 copies.

## What failed

| tried | result |
|---|---|
| Four concurrent `pread`s of the input, each after `POSIX_FADV_WILLNEED` | No gain on C at 10 or 25 Gbit/s (3.08, 3.15, 3.80 s against 3.10, 3.24, 3.41). A cold file took 830 disk requests instead of 420. |
| A holder wakes once for three blocks, by `SO_RCVLOWAT` and a timeout of 8 ms | 26.2 to 27.3 core-s/GB against 26.5 to 27.0 on A. Busy cores probably batch the blocks anyway. |
| `TCP_NOTSENT_LOWAT` of 256 KiB on each hop | The writer took 4.1 core-s/GB instead of 3.7, and the holders 27.6 instead of 26.7. |
| Shared holders last in their chains, or first; a first transmit window of 72 MiB; an upload window of 640 MiB | 6.9 to 8.0 s on A, as without them. The input capped those runs, so they do not rule out a gain. |

Moving a pipe's pages to a private pipe with `splice` would let both copies overlap. It was not built: a producer that uses `vmsplice` may reuse a page once it has left the first pipe.

## What stands in the way

- **`put`:** both limits above. A slowdown of 1.25 on 160 peers needs always-on holders that share a segment between them, which adds holder sets, and more cores than one machine has.
- **A pipe** delivered 0.7 GB/s on B and 1.3 on C. Its last segment opens only when the input has reached it, and then needs 2.2 s.
- **One S3 `PUT`** ran at 0.35 to 0.48 GB/s. Its MD5 is serial, and probably the cause; it was not profiled.
- **The mount's** `write` is synchronous. On A the caller took 1.0 core-s/GB and the session thread 0.75, in turn, which permits 0.57 GB/s. Copies are most of both.

## Independent test

A model that had not written the changes ran peers and clients as separate processes. It found one old bug, [a reservation that outlasts a failed `put`](bugs/failed-put-keeps-its-quota-reservation.md).

- **Direct writes** held on loop devices with ext4 (also `data=journal`), ext2, XFS and btrfs (also compressed), with chunks of 2 or 4 MiB and lengths around multiples of 1,280 KiB.
  An image that was copied just after an acknowledgement had every chunk whole (ext2 after `e2fsck`). Kills during a write and a full disk left no corrupt chunk. An injected `EINVAL` took the buffered path.
- **exFAT through FUSE** works as a storage directory. Its device got 4.3 to 5.8 MiB for each chunk of 4 MiB, against 3.9 to 4.0 before, in 3 runs each.
  It has no holes, so the first write, of the file's end, probably fills the rest with zeros. ZFS and the kernel's exFAT were not available.
- **Gossip:** 12 reads just after the commit of a pausing stream, with two holders killed, took at most 0.14 s, also by a client of 0.3.0.
- **Inputs:** wrong lengths, a reset socket, signals, and files that shrink, grow or are overwritten stored nothing. A stalled pipe, a small or full spool, and limits on file size and descriptors gave the right content.
