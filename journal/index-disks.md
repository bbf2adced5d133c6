# The index on slow, full and failing disks

## Problem

Each group fsynced on its own, on the thread that answers reads and heartbeats. With fsyncs of 50 to 500 ms, a pass over 30 groups
outlasted the 3 s of a recovery attempt, whose retry needed 30 more fsyncs.

## Options

| option | verdict |
|---|---|
| One blocking transaction for all groups of a pass | Not built. Reads and heartbeats would still wait for up to 500 ms. |
| A separate log file with its own thread | Not built. It is a new disk format, the two files can be restored from different times, and redb's checkpoints would still block. |
| A write-behind queue under redb (chosen) | No format change: a crash leaves a file that redb could have left earlier. A full disk only stops the queue, so reads continue. |

The `raft` crate applies only what it regards as persisted, and asserts that a new leader has persisted its whole log. It is therefore
told so at once, and the follower's acknowledgement and the leader's own match index are limited to the durable index instead.

## Results

Measured with `tests/benchmark_index_disks.py`: 9 peers on tmpfs, fsyncs delayed by 50 to 500 ms, three alternating runs, on 32 cores with
a load average of 30 to 200. The old binary is the release build of 8004884, and the new one a debug build. Times include the start of a process.

| figure | old | new |
|---|---|---|
| 100 volumes readable after SIGKILL of all peers | none within 90 s, 3 times | 4.6, 6.1, 5.5 s |
| 30 busy volumes: failed puts | 30 of 30, 3 times | 0 of 333, 327, 314 |
| Slow leader: median `put` before, and after 10 s | 36 to 993, 74 to 1,069, 53 to 1,096 ms | 53 to 37, 167 to 123, 138 to 65 ms |
| Slow leader: longest `stat` after 10 s | 843, 782, 880 ms | 29, 85, 93 ms |
| Every `pread` delayed by 10 to 150 ms too: median `stat` | 403, 419, 478 ms | 15, 47, 26 ms |

| change | gain alone, one run |
|---|---|
| The queue | It gives the first two rows. Median `stat` with cold reads: about 420 to 125 ms. |
| redb's cache of 32 MiB, from 1 MiB | That `stat`: 125 to 18 ms. A voter with a large index pays up to 31 MiB of memory. |
| An upload does not wait for a holder that reports a slow disk | `put` beside one slow peer: 718 ms to no cost. The index was no longer the cause, although moving the leadership had been expected to suffice. |
| Moving the leadership | Not measured alone. A leader commits without its own disk, so little is expected. |
| Timeouts that grow with the reported fsync latency | Not measured alone. Groups recover with fsyncs of 4 to 8 s (simulated). |

For uploads, a timer that is relative to the fastest holders would also end the wait, but would make the copy count of every write depend
on scheduling noise. Avoiding slow peers in the placement would fill the fast disks first.

A lookup that misses the cache still blocks all groups of its peer for the read. Each flush costs two thread switches, which matters only
where an fsync is free, as on tmpfs. Flushing on the index thread while the disk is fast would save them, but a disk that then stalled would
block the groups again.

## The CPU cost of small operations

Measured on 8 peers on tmpfs at a load average of about 250, with one cluster for each build and alternating batches of operations through a
mount. Each cell is the CPU time of all peers. A build without LTO costs 20 to 45% more, so compare only builds of one profile.

| | `stat`, ms | `mkdir`, ms | 4 KiB create, ms | `put -r` of 1,000 files, s |
|---|---|---|---|---|
| 8004884, without LTO | 1.34 | 10.2 | 22.4 | 4.16 |
| Wire protocol 5, the client thread and the disk thread | 2.21 | 14.2 | 30.8 | 5.02 |
| Entries are stored in their sync's transaction, and IDs are byte strings in messages | 2.04 | 13.5 | 30.4 | 5.16 |
| 8004884, release profile | 0.92 | 7.5 | 17.8 | 3.46 |
| The third row, release profile | 1.45 | 10.1 | 23.6 | 4.28 |

The two changes were not measured alone. The rest has no single cause. Of the 2.6 ms that a `mkdir` gained, the disk thread has 0.8, the client
thread 0.3, the index thread 0.6 and the control thread 0.9, where the tagged encoding is the largest item. Fewer Raft messages would gain more:
each commit is sent to every follower and acknowledged. That was not tried then, because reads on a follower wait for its commit index.
12d2e72 later sent that index with the next write.

## Full disks

Blocks that are preallocated in the database file do not help on btrfs, where an overwrite needs new space. `FS_NOCOW_FL` applies only to
new files and is defeated by snapshots. The reserve is now a separate file that is truncated by 1 MiB at each `ENOSPC`. A fixed 8 MiB was too
small for the retention records of 60,000 removals, so it grows with the database. Removing without retention would need no space, but would
silently take `undelete` away.
