# An independent check of the promises

A model that wrote none of the system listed the promises (now `docs/guarantees.md`), wrote `heronfs-testkit`, and read the
client's read, write and commit paths, the exchange, the mount, the S3 endpoint, the drop and reclaim paths, the chunk store
and the index's request path. It did not read recovery, membership, the ring or the upload chain. No human has reviewed
this, and nobody else has reviewed the fixes below.

## The checker

| decision | reason |
|---|---|
| A content's length is its ID | A listing then identifies every file, so it constrains the search as much as three reads. |
| Three names in a directory, and two new directories every 400 operations | Clients collide often, each search stays small, and old files must survive until the end. |
| The 10 s rule is checked against listings, outside the search | A read with a 10 s interval overlaps hundreds of operations. The bound is looser by the time to the next listing. |
| One command in eight has a timeout of 4 ms to 2 s | With 30 s, no write was ever refused or unknown, so those checks had nothing to check. These commands are exempt from the availability check only. |
| Partitions match the dialing peer's group ID | All loopback connections have one source address. One namespace suffices, and clients reach both sides. |

## Runs (measured)

Debug builds on one 32-core machine at a load of about 100 to 150, with data in `/dev/shm`. Runs have command line clients,
mounts, S3 endpoints and partitions unless noted.

| code | seed | peers | faults for | operations | acknowledged writes | faults | violations |
|---|---|---|---|---|---|---|---|
| 197bc83 and fixes 1 to 4 | 1 | 20 | 30 min | 91,883 | 16,861 | 141 | 0 |
| The same | 2 | 30 | 4 min | 10,816 | 1,889 | 30 | 0 |
| Before any fix; 12 mounts, no S3, no partitions | 3 | 9 | 2 min | 10,792 | 1,608 | 14 | **3** (finding 2) |
| All fixes (040303d before its last rebase); the same clients | 3 | 9 | 2 min | 10,989 | 1,635 | 14 | 0 |
| The same code | 4 | 5 | 2.5 min | 8,642 | 1,587 | 16 | 0 |
| The same code, `HERONFS_TIMEOUT=3s` | 2 | 12 | 3.5 min | 19,179 | 3,477 | 20 | 0 |
| b72ae3e, with all fixes; no wipe or rollback was drawn | 5 | 20 | 5 min | 39,370 | 6,940 | 27 | 0 |
| 08f7728, a release build, at a load of 100 to 3,400 | 2 | 20 | 30 min | 143,361 | 27,129 | 149 | 0 |

The first 30-minute run had 30 kills, 27 pauses, 24 partitions, 14 terminations, 14 corruptions, 13 rollbacks, 9 wipes and 10
client pauses; 23 faults affected more than two peers. Of the operations with the default timeout, two reads failed, each
during such a fault. Short timeouts gave 648 refused and 25 unknown mutations. The disks had 3 copies again at most 5.8 s
after a fault. At the end 307, 747, 522 and 195 chunks had 3, 4, 5 and 6 copies: wipes erode the count to the minimum,
because the refill waits 72 h.

## Findings

All are fixed. Reading found 1, 2 and 4, and 3 was a known suspicion. The checker reproduced 2 only with 12 mounts.

| | defect | before | after |
|---|---|---|---|
| 1 | **Lost writes on a mount.** If another client renamed a file just as this mount replaced or unlinked it, the surviving version kept an inode that was marked as removed. Later writes to it, `fsync` and `close` succeeded without a commit. | 81 of 300 races | 0 of 300 |
| 2 | Two mounts could both succeed in one rename, which breaks claiming a job by renaming it. The loser's kernel found one inode under both names and returned success by itself. | 25 of 300 races | 0 of 300 |
| 3 | With 2 of 3 peers live, `mkdir`, `mv` and `rm` exited 5. Their probe was a read, which 2 voters answer. | exit 5 | exit 4 |
| 4 | One holder's refusal followed by a stall of 500 ms failed a read with exit code 6, and repeated refusals restarted the wait, so they could postpone the timeout. | Not reproduced | The index decides |
| 5 | A reader that was revoked in mid-read saw only resets, and exited 4 after its whole timeout. Found while trying to reproduce 4; the first fix of 4 did not cover it. | exit 4 at the timeout | exit 6 in 4 to 5 s |
| 6 | Each hedged delivery of `Begin` allocated blobs that stayed pending for 10 minutes. The quota test failed on it under load. `Begin` now has a nonce. | 4 leaked uploads | The test passes |

## Not covered, or left alone

- One fault is active at a time, a kill loses no unsynced write, clients are never cut off by a partition, and all clients
  are administrators. Files are at most 10 MiB. Multipart uploads, mappings and directory renames are not in the workload.
- The mount and S3 almost never failed in these runs, so their refusal paths were hardly exercised.
- A long-lived client skips the probe within 1 s of any index reply, so with 2 of 3 peers an S3 delete can still get 500
  where 503 is right. That is truthful, only less precise.
- `get` stats and then opens by version. From reading: with a retention of 0 s, a concurrent overwrite can make it exit 3.
