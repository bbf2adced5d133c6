# Leads in the core of 0.3.0

A model tried these on real processes of the release build, on 4 cores of a loaded host. Each ran once, unless its bug says otherwise.

## Records of requests under faults

Mounts, S3 endpoints, Python jobs and commands ran registers, appends, locks, SQLite, markers, trees, snapshots, protection and a quota. Peers and clients
were killed, paused and cut off, and disks were wiped, restored and corrupted. An earlier checker of the promises found no violation.

| cluster | requests | faults | note |
|---|---|---|---|
| 4 index peers and 3 storage peers | 8,671 | 52 | The index once lacked its quorum with at most two faulty peers, as the guarantees allow below 5 index peers. |
| Chunks of 16 MiB, a target of 3 copies | 17,228 | 56 | Two peers were wiped at the end. |
| 12 index peers, and 6,000 further files in two volumes | 19,691 | 86 | Those states are large, so voters catch up by ranges. |

They did not cover power cuts, mappings, revocations, upgrades or slow disks.

## Tried

| lead | result |
|---|---|
| Spinning disks with a cold page cache | Bugs: [a large write](bugs/large-write-fails-on-spinning-disks.md), [`put -r` and `cp -r`](bugs/cold-disks-count-as-missing-copies.md). `fsck`, and the same commands on 12,000 small files, held. |
| Drops on disks that readers saturate | [Bug](bugs/busy-disks-keep-surplus.md). |
| A link of 2 Mbit/s with a queue of 3 s | [Bug](bugs/deep-queue-fails-tree-upload.md) for `put -r`. `get -r` and a mount's reads held. |
| 10,000 parts with scattered blob IDs | [Bug](bugs/capability-of-many-parts-fills-uplink.md). `cp`, `fsck` and an append held. |
| `restore -r --delete` and a rotated log | [Bug](bugs/restore-removes-renamed-open-file.md). |
| `snapshot restore` of a renamed file that has 2 live copies | It removes the new path and then exits with 4, so the file has neither until a repeat. It stays readable in the snapshot, and the manual says that the command is not atomic. Copying before removing would avoid it. |
| A directory of a million empty files | Held: `put -r` 115 s, `ls` 20 s, `rm -r` below a snapshot 124 s, `versions -r` 30 s, `purge` of another path 15 s. No request to another volume failed or took 3 s. |
| 1,100 volumes on 5 peers | Held: the listings, `fsck`, one kill, a kill of all, `retire`. |
| 3,000 versions of one path; 5,000 open files; a snapshot behind 20,000 later names | Held. |
| Leases on 36,000 directories, and on one of 60,000 entries | No stale answer in 760 checks. |
| A full cluster of small files that loses 4 of 8 peers | Every chunk had 3 copies after 50 s, and the space was reclaimed after the removal. With a capacity of only 6 chunks, the repair stopped: a peer needs room for a whole chunk to pull a small one. |
| No free inode on any peer, also across restarts | Reads and `mkdir` continued, and writes were refused as full. |
| 18 of 36 peers off for over 6 absence timeouts | No refill before them, then 6 copies, and 6 again 35 s after the return. |
| Readers that stall for 7.5 minutes, and pipes that stall for 11.7 | Held, with a user's credential, also under a quota and if the process is paused for 8 minutes. |
| Reads while 5 of 6 holders lose 25% of their packets | Held. |

## Untried

- `undelete -r`, `restore -r`, `snapshot restore` and the completion of a large multipart upload use the confirmation that fails on cold disks.
- Evictions repaired about 20 chunks a second on 4 peers, whatever their size. A full cluster that lacks 20,000 small copies should exceed 15 minutes.
- The surplus after a mass return on busy disks, with chunks of 4 MiB, or while the owner uses the disk.
- An index call ends after 6 s, so a reply of 1 MB, as for a file of 10,000 parts, may never arrive over a slow downlink.
- A file of 262,144 chunks needs 48 GiB of disk at the smallest chunk size.
- The limit of 12,288 connections of users.
- A read-only disk that disappears during its evacuation; name resolution on a hung disk; the quota's discards after an hour.
- A bundle of which a holder denies one chunk, and an input that reaches `StorageError::Inconsistent`. Reading found none.
