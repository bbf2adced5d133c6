# The commit of one small file

**Problem.** A file from `tar -x` took 4 round trips and 3 fsyncs in sequence. A study had estimated that 2 and 1 suffice.

## One file of `tar -x`

From `strace` of the mount's daemon, and a log of its calls:

| step | FUSE requests | round trips: before, now | fsyncs: before, now |
|---|---|---|---|
| Lookups of the path, and `create` under the reservation of all names | 4 | 0, 0 | 0, 0 |
| `write`, and the changes of times, owner and mode, which enter the draft | 5 | 0, 0 | 0, 0 |
| `flush`: the upload to 6 holders at once | 1 | 1, 1 | 2, **1** |
| The confirmation by the same holders | | 1, **0** | 0, 0 |
| The commit: to the leader, and from it to the voters | | 2, 2 | 1, 1 |
| `release` | 1 | 0, 0 | 0, 0 |

Blob IDs, capabilities and placements were already obtained ahead: 500 files made 10 such calls. The commit queue has no fsync, and `tar` sets the attributes before its `close`.
Each directory adds 4 commits in sequence and 2 or 3 lease reads, which is 1.4 ms for each of its 50 files with fsyncs of 15 ms.

## Options

| option | result |
|---|---|
| **The holders' direct replies are the confirmation** | Chosen. At a round trip of 20 ms, a create with `fsync` fell from 99 to 78 ms. |
| **A spare file with a durable entry** | Chosen. With fsyncs of 50 ms, it fell from 161 to 111 ms. |
| The rename before the fsync, and both fsyncs at once (not built) | A power cut leaves a torn file under a chunk's name, and a start counts it without reading it. |
| No fsync of the directory, because journaling file systems store a new entry with its file (not built) | `fsync(2)` does not promise that. |
| The commit beside the upload (not built) | 2 round trips and 1 fsync. But a failed upload would have replaced a readable version with one that has no copies. |
| Content in the log entry (not built) | The only safe way to 2 and 1. Reads, encryption, quota, `fsck`, export and a later move to holders all need a second path. |

The first two figures are one run of 50 files each, including the first files of the client, which are not packed. Each delay shows one change alone.

**Why the replies suffice.** The confirmation exists because a forwarder can forge the events of a chain, and because a long upload's first holders can have failed since. A chunk of one block has no forwarder:
each reply comes over a connection that the holder's own key authenticates, and the writer now ignores any event in it about another peer. The holder replies only once the chunk is fsynced and counts, and
never accepts other content for a stored ID. The replies are used for 100 ms from the start of the upload, against 2 s for a confirmation. If any chunk of the commit lacks them, all are confirmed as before.
A holder of 0.2.0 does not check that its copy counts, so this applies only to packed blobs.

**Why one fsync suffices.** A rename is atomic, so after a power cut the fsynced data has either the chunk's name or the spare file's, which was durable before. A start re-hashes each partial file, and renames an intact packed
chunk before it reads the inventory. On ext4 and XFS, copies of a mounted image lacked 1 to 3 renames in each of 6 runs, and every chunk had all its copies after the start. On btrfs none was lacking.
A partial file's name has no length, so the start searches for the trailer. A writer could end a page of its own data with a forged one; a power cut that tears the file exactly there would add a copy with other content.

## Results

Measured with `tests/compare_many_files.py`: medians of three alternating runs in ms, release builds without link-time optimization, 3 cores of a guest with a load average of 180 to 280, a round trip of 0.71 ms.
*Before* is e0809f96 and *now* is a751b598, which has other changes too.

| row | before | now | MooseFS | CephFS | goal |
|---|---|---|---|---|---|
| `tar -x`, 500 files | 4,774 | 4,365 | 4,730 | 1,605 | 2,408 |
| The same with fsyncs of 15 ms | 28,988 | 20,892 | | | 17,500 |
| `cp -a` | 5,397 | 4,253 | 4,090 | 1,584 | 2,376 |
| `git clone` | 1,836 | 1,772 | 1,876 | 807 | 1,211 |
| 50 creates with `fsync` | 439 | 432 | 455 | 367 | 184 |
| 10 SQLite inserts | 768 | 677 | 375 | 323 | 162 |
| `rsync` with nothing to do | 129 | 98 | 487 | 164 | 82 |
| `find`, cold | 70 | 37 | 32 | 113 | |
| `ls -lR`, cold | 193 | 149 | 182 | 507 | 182 |
| First epoch | 333 | 367 | 249 | 965 | 125 |

`rsync`, `find` and `ls` gain from the [prefetch of leases](directory-leases.md#walks).

## What limits each row

**Here it is CPU time, not the protocol.** All 8 peers, the mount and the delay of packets share 3 cores. `tar -x` cost them 15.6 ms for each file before and 12.9 ms now (one run each, from `schedstat`),
so the cores alone need 4.3 ms for a file. The index takes 5.4 ms of that on 8 voters, the rest of the peers 3.6, and the mount 3.9. No function has 1% of the profile.

| row | bound of this design (computed) | verdict |
|---|---|---|
| `tar`, `cp`, creates | 3 round trips: 2.1 ms a file | Below the goals of 4.8 and 3.7 ms. They need peers with cores of their own, which was not measured. |
| `tar` with fsyncs of 15 ms | 30 + 2.1 + 1.4 = 33.5 ms | The goal leaves 1.5 ms for all CPU time; it takes 8.3 here. |
| `git clone` | 147 uploads, about 220 commits and 54 lease reads: 0.5 s | As for `tar`. |
| SQLite insert | 5 changes of its lock, 3 files and a removal: 21 round trips, 15 ms | The goal of 16 ms is out of reach unless locks outlast their release. 4 further round trips read the journal back for the edit of its header. |
| `rsync` | 51 ms on tmpfs, most of it `rsync`'s own sleeps | 82 to 87 ms with all leases cached. The rest is the requests that [the kernel's name cache](directory-leases.md#the-kernels-name-cache-rejected) would save. |
| First epoch | The second epoch's 66 ms, and one round trip for each of a worker's 62 files: 110 ms | 500 files need only 61 calls to the index and for holders. The rest is CPU time, about 3 ms a file, mostly on the way through the mount's cache. No prefetch predicts a random order of more files than its budget holds. |

## Checks

Each of these changes fails a test: accepting a direct holder's events about others, replies of any age, and a start that removes every partial file. Taking a chain's events for direct replies failed 2 of 12 seeds
of `heronfs-sim --byzantine` that pack files.

## Independent test

A model that wrote none of this code read it, and ran it as separate processes.

**One find: "never accepts other content" was false for concurrent writes.** A holder compared an upload with its store, and renamed the file an fsync later. Two uploads of one chunk both passed the comparison,
and the second replaced the first after that was reported as stored. A lying holder has the writer's capability and gets the chunk at the same time as the others, so it could do that to every true copy.
Release 0.2.0 has the same race, but the confirmation would have seen most such replacements, and the direct replies see none. With real peers, two uploaders and 16 chunks, a reported chunk was replaced in 3 of 3 runs.
A write now registers its hash before the comparison, and one with another hash is refused until it has ended. With several disks, a write is also refused if another disk has got the chunk since its own was selected.
A second model reviewed that fix: the disk job owns the registration, so it ends with a failed or canceled write, as `failed_or_canceled_write_does_not_refuse_other_content` checks.

| experiment (measured) | result |
|---|---|
| 4 power cuts in sequence, under 1, 3, 12 and 1 writers that also remove files, on each of ext4, ext4 with `fast_commit`, XFS and btrfs | 527 to 836 acknowledged files for each. The images had up to 9 partial files with data. Every copy was in its image before any repair, and no removed file returned. |
| The same on ext4 without a journal, after `e2fsck` | No copy was lacking. But its renames are not atomic, so that is no proof; the store's page now states the requirement. |
| 1,500 files through a mount on 6 peers: one is paused and later stopped, one retires, and one has its `chunks/` renamed and replaced | No error, and each file had at least 3 copies. The retired peer kept only empty spare files. |
| Each of these disabled: the rename at a start; the holder's check that its copy counts | `test_power_cut.py` fails on ext4, and passes on btrfs; the test of `PeerCore` fails. |

From reading: release 0.2.0 refuses a finalized data directory before it removes any partial file. `heronfs inspect` omits a chunk in a spare file until the peer's next start, and so does a start on a read-only file system.
