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

# The second check: versions that share bytes

Another model that wrote none of the system repeated the check after the mount began to reuse chunks. The last product
commit that it checked is d3d46ee. `heronfs-testkit` writes only whole files, so `tests/audit` was added beside it.

| decision | reason |
|---|---|
| One writer for each directory | It knows every version's bytes, so an edit needs no search. Two mounts that append to one log cover conflicts. |
| Retention 0, and one file of each directory survives | Its last read follows the reclaim of every version that it shared bytes with. |
| Readers have their own mount | A writer's mount shows uncommitted bytes. |
| Eight readers stream an edited file of 48 MiB; a third are paused and killed | Readers are each other's sources. |

To show that the checker can fail, `test_audit_check.py` has 11 invalid histories. A real history also failed after each of these
changes: one digest altered, 20 edits marked as refused, reads delayed by 1 s, `stat` by 0.2 s, descriptor reads by 8 s, and one
append removed.

## Runs (measured)

Release builds on 6 cores of a shared machine, at a load of up to 1,000 during the first runs, with data in `/dev/shm`.

| code | checker | seed | peers | chunk | faults for | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|---|---|
| c6bb81a | audit | 1 | 12 | 256 KiB | 420 s | 22,693 | 4,099 | 21 | 0 |
| c6bb81a | audit | 2 | 14 | 1 MiB | 300 s | 14,769 | 2,539 | 12 | 0 |
| c6bb81a | audit | 3 | 6 | 64 KiB | 240 s | 12,096 | 2,464 | 24 | 0 |
| c6bb81a | audit | 4 | 12 | 4 MiB | 150 s | 15,154 | 2,597 | 21 | 3,509, see below |
| c6bb81a | testkit | 11 | 10 | 128 KiB | 360 s | 12,000 | 2,132 | 30 | 0 |
| 2dba95e | audit | 5 | 12 | 256 KiB | 330 s | 26,170 | 5,484 | 43 | 8, see below |
| 2dba95e | audit | 6 | 12 | 256 KiB | 230 s | 17,128 | 4,011 | 30 | 0 |
| 2dba95e | testkit | 12 | 10 | 128 KiB | 300 s | 15,745 | 2,868 | 26 | 0 |
| d3d46ee | audit | 7 | 12 | 256 KiB | 200 s | 14,760 | 3,251 | 28 | 0 |
| d3d46ee | testkit | 13 | 10 | 128 KiB | 170 s | 9,405 | 1,712 | 17 | 0 |

In runs 4 and 5, the paused processes (a mount, and two peers) died when the shell that had started the run in the background
exited. Every violation is such an exit, or a call on the dead mount. The two runs did not record the signal, but the same
sequence killed a paused mount with SIGHUP, and 1,927 pauses under a live shell killed none. Run the checker in the foreground.

All 10 scenarios pass on d3d46ee. A removed grant was refused after 6.1 s. After each audit run every live chunk had 3 to 6 intact copies,
and no dead blob remained.

## Findings

The random histories found none. Scenarios that were written from reading the code found 1, 2, 3 and 5.

| | defect | before | after |
|---|---|---|---|
| 1 | **A lost truncation.** `truncate` by path succeeded without a commit if an open listing showed the requested size. | Lost | 0 of 20 lost (8c85dbf) |
| 2 | **False acknowledgements.** `cp`, `restore`, CopyObject and CompleteMultipartUpload confirmed no holder. | 2 live copies | 3 (8c85dbf) |
| 3 | The manual promised `ESTALE` at once after a change by the same mount. That holds only for read-only descriptors. | | The manual is corrected. The scenario now expects 10 s for a writable one. |
| 4 | **An undecodable log entry made every voter erase its index.** It counted as corruption, although its checksum was valid. | 8 voters erased | Unavailable, and kept (2dba95e) |
| 5 | With a retention of 0, CopyObject returned 404 for a source that was being overwritten. | 40 of 260 | 503 (d3d46ee) |

Finding 4 came from killing a loaded cluster of an early format-1 build and upgrading it. That build probably predates 99b7789, which
changed a log entry's encoding without a new format. The last format-1 builds upgraded correctly in 3 of 3 such runs. The
fixture did not show the defect, so a test with unapplied entries of each kind is still missing.

## Not covered, or left alone

- `volume voters` lists a replaced voter as `missing` for about 45 s, beside 9 healthy ones.
- Four `cat` commands failed, each during a partition of half the peers. In the three that were analyzed, the version was replaced
  during the read. Three of the four waited for the whole timeout, long after the partition had healed. The retention was 0, so the
  version had been reclaimed; the lease's renewal learned that, but a read without any arriving block never looked at it. Such a read
  now fails at the next renewal. The cause is from reading the code and has a unit test; the partition was not repeated.
- One fault is active at a time, and a kill loses no unsynced write. No run had over 14 peers or a file over 48 MiB. Credential
  revocation, forced recovery and directory renames were not exercised.

## After the scrub's fix

The same checker ran again on a test build of 2022b35, started by the author of that fix: 120 s with seed 77, 14,802 operations and
17 faults, with no violation, and all 10 scenarios passed.

# The third check: placement, the upload chain and followers

A model reviewer that wrote none of the system read the changes since b4cf2c6 to placement, the chain, the blob checks and the
mount's prefetch, and repeated the check. The last product commit that it checked is 504fe08. It found no violation.

| gap in `tests/audit` | addition |
|---|---|
| At most 14 peers, so every peer was in every swarm | 30 to 100 peers, and writes while half of the peers are off |
| No upload's copies were counted at its acknowledgement | Long streams and `put -r` count them on disk. A scenario pauses all but 2, 1 or 0 holders before the commit. |
| No follower lagged for a whole interval of the blob checks | 4 followers miss 45 s of commits, while holders and clients reach them |
| Nothing checked that the count stays, or the number of neighbors | 30 s without a change of holders, and at most 48 neighbors |
| At most half of the peers were killed | A fault kills all of them |

A scratch build that accepted 2 confirmations, and whose followers answered `Dead` for an unknown blob, failed both scenarios.

Measured with release builds on 6 cores of a shared machine, with data in `/dev/shm`:

| code | checker | seed | peers | chunk | faults for | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|---|---|
| 832bcbf | audit | 101 | 30 | 256 KiB | 100 s | 8,597 | 1,949 | 14 | 13, the checker's |
| 832bcbf | audit | 102 | 60 | 256 KiB | 200 s | 9,377 | 1,770 | 23 | 0 |
| 832bcbf | testkit | 103 | 30 | 128 KiB | 150 s | 16,693 | 3,218 | 16 | 0 |
| 2d0f4a7 | audit | 104 | 100 | 256 KiB | 270 s | 16,120 | 3,150 | 27 | 0 |
| 06a7341 | audit | 105 | 60 | 256 KiB | 310 s | 8,716 | 1,339 | 28 | 0 |
| 06a7341 | testkit | 105 | 30 | 128 KiB | 310 s | 7,664 | 1,335 | 21 | 0 |
| 06a7341 | audit | 106 | 40 | 4 MiB | 310 s | 31,142 | 6,325 | 37 | 0 |
| 504fe08 | audit | 107 | 30 | 256 KiB | 300 s | 19,312 | 3,788 | 41 | 0 |

The 13 were S3 uploads with a wrong signature from the checker's `curl` command; they now use a presigned URL. All 13 scenarios
pass on 06a7341; the two on paused holders and isolated followers were repeated on 504fe08, and pass.
Copies and voters were restored at most 17.8 s after a fault.

Not covered: lost unsynced writes, overlapping faults, clock steps and suspend, slow links, files over 48 MiB, credential
revocation, forced recovery, and the refill after 72 h. Every peer is a seed, which would hide a split ring. On loopback, the chain
probably never replaces a contended holder. No faulty build tested the checks for a stale tentative open.

# The fourth check: split rings, running repairs and measured links

A model reviewer that wrote none of the system, except the fix below, read the changes since 8aaa6bb and repeated the check. The last
product commit that it checked is d063bbf, which differs from 9016425 in that a move or a fill does not ask the index.

| gap in `tests/audit` | addition |
|---|---|
| Every peer was a seed, which would hide a split ring | Peers know 3 seeds. A fault splits the ring for over 20 s and restarts both sides, and after every fault each peer must know its nearest peers. In a scenario, a side without a seed or a voter must answer `unavailable` and then merge. |
| No peer failed during a repair | A fault silences half of the peers, up to 2 s apart, and `--bandwidth-limit` slows the repairs. In a scenario, all 6 holders of a segment of a 256 MiB file lose power, the last two during its repair. |
| Loopback addresses disable storm control, the chain's replacements and a reader's announcement | Peers have other addresses on the same interface. They all see the traffic of the whole cluster. |
| No slow link | A fault limits that interface to 100 Mbit/s with a 400 ms queue. The kernel has no `netem` or `prio`, so it cannot slow one peer alone. |

Measured with release builds on 6 cores of a shared machine, at a load of up to 1,600, with data in `/dev/shm`:

| code | checker | seed | peers | chunk | limit | faults for | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|---|---|---|
| e40a974, at loopback addresses | audit | 200 | 30 | 256 KiB | 16 MiB/s | 260 s | 19,723 | 2,661 | 21 | 0 |
| e40a974 | audit | 201 | 50 | 256 KiB | | 240 s | 11,692 | 1,968 | 18 | **4** |
| 9016425 | audit | 201 | 50 | 256 KiB | | 300 s | 15,500 | 2,477 | 19 | 0 |
| 9016425 | audit | 202 | 30 | 256 KiB | 16 MiB/s | 300 s | 16,645 | 2,510 | 25 | 0 |
| 9016425 | audit | 203 | 50 | 256 KiB | 16 MiB/s | 300 s | 12,928 | 1,856 | 18 | 0 |
| 9016425 | audit | 204 | 30 | 4 MiB | | 300 s | 16,394 | 2,354 | 26 | 0 |
| 9016425 | testkit | 203 | 30 | 128 KiB | | 300 s | 12,716 | 2,258 | 26 | 0 |
| d063bbf | audit | 205 | 30 | 256 KiB | 16 MiB/s | 200 s | 12,589 | 1,779 | 18 | 0 |

Copies, voters and the ring were whole at most 9.6 s after a fault. A split ring merged in 2.0 and 3.6 s. With all 6 holders gone,
none of 111 reads failed, 192 missing copies caused 192 pulls, and every chunk had 3 copies 5.9 s after the last departure.

Four scenarios were repeated on d063bbf and pass: departures during a repair, absent peers, a reclaimed source and retained edits. The
simulator's seeds 0 to 1,999 pass on both commits, with 68,550 and 68,841 faults.

**The 4 violations.** Half a second after a split had healed, `stat` on a mount returned `EIO` within 6 ms. The mount kept a lookup's
timeout for 200 ms, so that the kernel's repeat would not wait again, and gave it to every caller. It now fails only the same thread's next
lookup of a cached name (78a90b9). If an open file keeps the inode but the kernel has dropped the name, that next lookup can still be a
new call. The fix has its own test, because the audit meets the case only when a timeout ends just after an outage.

**A fault of the checker.** `check_isolated_followers` failed once on 9016425: the index had no leader for 43 s. With the new addresses
every process dials from that of peer 0, so the rule that cut peer 0 off also dropped the other side's replies to everyone, and the logs
show those voters as unreachable for the root group too. The rule now matches the port, and the scenario passes. Seeds 201 and 202 ran
with the wider cuts. The other 14 scenarios passed before that change, and the split ring also after it.

Not covered: lost unsynced writes, overlapping faults other than a shutdown, clock steps and suspend, one slow link among fast ones, files
over 256 MiB, more than 50 peers, credential revocation, forced recovery, and the refill after 72 h. A failure during a fault of over two
peers is excused, so the random shutdowns, splits and congestion check the answers and the recovery, not availability.

# The fifth check: two mounts, warm caches and overlapping faults

A model that wrote none of the system checked the promises of `docs/guarantees.md` and the mount's model in `docs/mount-and-s3.md`. It read
most of the mount and the cache, `undelete` and `volume delete`. It ran the index, the wire and the read scheduler, but did not read them.
No human has reviewed this, and nobody else has reviewed its fixes.

It added `audit hosts`: each peer has a network namespace, an ext4 disk and a cache, and two failures, a slow disk and a corrupt cache
overlap. It also ran shells, git, SQLite, make, vim and rsync on two mounts.

## Runs (measured, at a load of 40 to 400 on 32 cores)

| code | checker | seed | peers | chunk | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|---|
| before e829e3a | hosts | 2 | 12 | 256 KiB | 19,823 | 2,947 | 66 | 0 |
| before efd738c | hosts, with the next release | 3 | 12 | 4 MiB | 27,299 | 4,616 | 49 | 0 |
| before efd738c | run | 11 | 30 | 256 KiB | | 2,681 | 21 | 0 |
| 8a2f251 | hosts | 4 | 12 | 4 MiB | 21,073 | 3,508 | 20 | 0 |
| 7619340 | hosts, with the next release | 5 | 12 | 256 KiB | 15,994 | 2,268 | 45 | **1** |
| 7619340 | run | 12 | 30 | 256 KiB | 5,419 | 747 | 19 | 0 |
| 7619340 | mounts | 12 | 9 | 256 KiB | | | 12 | 0 |

| promise | result on 7619340 |
|---|---|
| 3 copies at the acknowledgement | Held, counted on disk for 191 uploads. |
| Durability | Held, also through a power cut of every host that discarded unsynced writes. |
| 3 to 6 copies, then a steady count | Held. The longest repair took 10.8 s. |
| Whole versions, the 10 s bound, no reappearance | Held in every history. |
| Availability with two failed peers | **One append was refused**; see below. |
| Access | Held, also with a warm cache whose peer was paused during the revocation. |

16 of the 17 scenarios were repeated on 7619340 and pass, but the two for warm caches only at the second attempt (see `cache warm` below). Before the fixes,
58 readers of one file on 68 hosts all got the right bytes while a relay was paused and a peer was killed.

## Findings that are fixed

| finding | cause | commit |
|---|---|---|
| git's lock protocol on two mounts lost 13 of 141 acknowledged updates; now 0 of 93. | `O_EXCL` was checked only at the commit. | e829e3a |
| `cd current && echo > file` wrote to the directory that another client had just archived. | `chdir` sent no request. | e829e3a |
| `echo > file` in a removed directory exited 0. | Only the `close` failed. | e829e3a |
| `echo > file && sync file` exited 0 over quota. | A new descriptor did not learn of the failed commit. | e829e3a |
| `ftruncate` and `fsync` succeeded without an effect. | The length was compared with an outdated one. | e829e3a |
| After a forced recovery, a mount kept serving the lost version. | It took each older version for a delayed reply. | ba5b57c |
| `cache status` told a revoked user that the host has no cache. | It asked the cache before the index. | 73168dd |
| Two mounts both renamed one directory, in 30 of 30 trials. | The kernel completed the second rename by itself. | 16760e9 |
| `mkdir` below a replaced directory failed with `ESTALE`. | The kernel does not restart it after its last lookup. | 16760e9 |
| 7 of 1,264 concurrent opens reached a replaced directory; now 0. | The first thread ended the verification for all. | 8a2f251 |
| `cache warm` exited 4 under load, which failed both cache scenarios once. | One missed greeting of 0.3 s was final. | After 7619340; checked only with a pause of 2 s. |

## Left open by this check

The [eighth check](#open) has the current list.

- **An append failed with `EIO` after 30 s** while one peer accepted no connections and one had a frozen disk. It was refused, and its bytes were
  kept for recovery. It had raced with another append at a retention of 0, so it may have waited for copies of a reclaimed base; that is not
  confirmed. The sixth check could not reproduce it.
- Directory names were cached for 1 s, so about 0.4% of the calls on two mounts differed from a local directory, and `cp FILE DIR` could write to a
  renamed directory. [A lease](mount-file-model.md#directory-names) has replaced that cache. One such run did not end within 98 s; its cause is unknown.
- `O_EXCL` excluded other hosts only for `NAME.lock`. Name reservations have fixed that. `flock` and `fcntl` locks are still local.
- A program that ignores `close` exits 0 after a failed commit. `..` does not follow another client's move, and `sendfile` does not see an
  append by itself. `undelete -r` after an `rm -r` through a mount gives directories the time of that removal.
- While a host's peer cannot dial out, reads took about 10 s, probably until they bypassed its cache.

**Faults of the checker.** Four scenarios assumed the earlier mount or client. `check_local_replacement` expected `ESTALE` within one mount.
Two kept a copy open in a process whose children now commit it. In `check_split_ring` the client reached the majority through its host's peer.
Two runs of seed 1 are omitted: in one the machine ran out of memory, and in the other S3 was in the wrong namespace and a power cut
emptied files that the checker had restored without a sync.

Not covered: clock steps and suspend, a mount without root, files over 48 MiB in the histories, and `upgrade finalize` under faults.

# The sixth check: expiring capabilities, name reservations and the host's sockets

A model that wrote none of the system, except the fix of `upgrade finalize` below, repeated the check. No human has reviewed it. The last product
commit that it checked is 7650ed5. It read the changes since 62933e0 to capabilities, the index's commits, reservations, edits and the host's
sockets, and parts of those to the cache. It ran the read scheduler's changes, but read few of them.

## Runs (measured, release builds without LTO, at a load of 30 to 260 on 32 shared cores)

| code | checker | seed | peers | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|
| 41aebad | hosts | 5 | 12 | 60,452 | 10,472 | 53 | 0 |
| 41aebad | hosts, with the next release | 23 | 12 | 43,220 | 7,161 | 78 | 0 |
| 41aebad | hosts, always a frozen disk and a peer that accepts no connections | 24 | 12 | 65,181 | 10,982 | 40 | 0 |
| 41aebad | run | 22 | 30 | 21,133 | 3,695 | 24 | 1, the checker's |
| 41aebad | run, with the corrected checker | 22 | 30 | 24,073 | 4,332 | 28 | 0 |
| 41aebad | mounts | 21 | 9 | 44,432 | 39,416 | 54 | 0 |
| 7650ed5 | hosts, with the next release | 31 | 12 | 14,561 | 1,938 | 61 | 0 |
| 7650ed5 | run | 32 | 30 | 6,000 | 933 | 18 | 0 |
| 7650ed5 | mounts | 33 | 9 | 5,154 | 4,545 | 24 | **4** |
| 7650ed5 | hosts, with chunks of 4 MiB | 34 | 12 | 17,904 | 3,022 | 33 | 0 |

| promise | result on 7650ed5 |
|---|---|
| 3 copies at the acknowledgement | Held, counted on disk for 276 uploads. |
| Durability | Held, also through power cuts that discarded unsynced writes. |
| 3 to 6 copies, then a steady count | Held. The longest repair took 25.5 s. |
| Whole versions, the 10 s bound, no reappearance, each append once | Held in every history. |
| Availability with two failed peers | Held at the default timeout. |
| No error without a fault | **4 appends failed with `EIO`** at a timeout of 4 s; see below. |
| Access, quota and the other scenarios | All 17 scenarios pass, on both commits. |

**The 4 violations.** They came within 14 s, before the first injected fault. The machine's load was over 200, and the audit had a lower CPU weight than
the other work. Both mounts logged that no voter had answered, and a successful read took 11 s. The likely cause is that the peers got no CPU time; that
is not proven. No acknowledged append was lost or repeated.

**The checker's violation.** A descriptor was open while other mounts renamed its file and then extended it, and it returned the new bytes, as
documented for an append. The checker knew only the versions of the opened path. It now follows renames and appends (8120785), which a second model has
read. That history did not record whether an edit was an append, but the first 4 KiB were unchanged.

## Findings that are fixed

| finding | cause | commit |
|---|---|---|
| `cache warm` downloaded a file, cached none of the rest and exited 1 when its peer paused for 2 s. | It bypassed a late peer, as other reads do. 414ec83 had made the test ignore the exit code. | 7b42d0e |
| One volume over its quota ended `upgrade finalize`, so overwritten bytes stayed readable in the later volumes. | The first error ended the loop, and named no volume. | Before e2fa787 |

fc226cd, 9333b8d, 1888ef9 and 41478a7 also change a test or the simulator. None weakens the check of a promise.

## Other trials

| trial | result |
|---|---|
| 15 slow, stalled, paused and idle reads and edits with a user's credential, for 7 minutes in a changing volume | All outlived their capabilities with the right bytes, on both commits. The rest of an idle read of 100 MiB took up to 4.2 s. |
| The fifth check's failed append, under its two faults (seed 24) | 1,597 of 1,597 appends succeeded, the slowest in 8.1 s. |
| The fifth check's hang: 341 random sequences of 300 calls on two mounts, on 41aebad | No call took over 1.5 s, so its cause is still unknown. |
| An `O_EXCL` lock, `git push`, `tar` and `rsync` on two mounts, beside a killed and a paused peer | 1,878 increments, 140 pushes and 96 trees on the two commits, and none was lost. |
| A mount is killed while it has reserved a name | Another mount created the name after 61 s. |
| An upgrade from 8004884, with two peers killed during `upgrade finalize` | 24 edited files kept their bytes, mode and time. |

## Left open by this check

- Directory names were still cached for 1 s, and 77 of the 169 sequences with directories had a call that differed from a local directory.
  With the lease, the seventh check found 2 in 200.
- A user who guesses a volume's name can confirm it. Among 4,000 peers, an earlier capability permits overwritten blocks for about an hour after their discard.

Not covered: clock steps and suspend, a read of hours, a cluster of 3 under random faults, and a mount without root.

# The seventh check: kept chunk files, directory leases and paused consumers

A model that wrote none of the system, except the fix below, checked 9db1830, and repeated one run on 0d9f7dc. No human has reviewed it, and nobody else has reviewed the fix.
It read the changes since 6dc8fe4, except those to the read scheduler and the mount's watchdog, which it only ran.

## Runs (measured, on 20 of 32 shared cores, at a load of 20 to 185)

The runs with the fix use a test build, and the others a release build.

| code | checker | seed | peers | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|
| 9db1830 | hosts | 41 | 12 | 39,518 | 6,572 | 57 | 0 |
| 9db1830 | hosts, with the next release and chunks of 4 MiB | 42 | 12 | 44,093 | 7,649 | 74 | 0 |
| 9db1830 | mounts | 43 | 9 | 16,056 | 14,259 | 36 | 0 |
| 9db1830 | run | 44 | 30 | 17,647 | 2,890 | 23 | 0 |
| 9db1830 with the fix | hosts | 45 | 12 | 45,980 | 8,335 | 49 | 0 |
| 0d9f7dc with the fix | hosts, with chunks of 1 MiB | 46 | 12 | 31,418 | 5,768 | 45 | 0 |

No upload had fewer than 3 copies on disk at its acknowledgement, and the longest repair took 2.2 s. All 17 scenarios pass: 10 on 9db1830, and the other 7 with the fix.

| trial | result |
|---|---|
| Chunk files of up to all 9 peers vanish, fail or are corrupted, and return, beside restarts and `retire`: 14,090 operations, 17,338 withdrawals | No failed or wrong read. Each live chunk ended with 6 copies, on disk and in `fsck`. Intact files of dead blobs were gone within 264 s. |
| 200 random sequences of 300 calls and shell commands on two mounts | 2 differed from a local directory; see the first open item. |
| One client renames or removes a directory while another mount keeps its lease: mount, command line and S3 | In 240 of 240 trials the name was gone at once, and `cp` wrote to its successor. |
| 84 reads that pause for 4 to 30 s, with a slow link, a paused or killed cache, or paused holders | All had the right bytes. |
| `put` beside a writer, a mapping or a replacement, on ext4 and tmpfs | 0 of 120 stored a mixed file. |
| `undelete -r` of SQLite databases: 4 journal modes, crashes, 4 ways of removal | 96 of 96 were intact, with exactly the committed rows. |
| `If-Modified-Since` with the date of other content, after random renames, restores and uploads | 0 of 1,436 gave 304. |
| The new and changed tests, in 2 or 3 concurrent runs on 4 cores | 870 of 870 passed. |

## Findings that are fixed

| finding | cause |
|---|---|
| A peer could advertise a copy that it could neither serve nor restore, until its next start. Found by reading; a test reproduces it. | A read error between the store's publication of a chunk and the end of its restore, pull or upload made the store forget it. The core ignored that withdrawal. |
| The test of removed voters could fail if a live voter missed a timeout of 3 s. Found by reading. | It counted the members that answer. It now waits for the founders, and still fails in 3 of 3 runs without the filter in `list_group_members`. |

## Left open by this check

- **`ESTALE` for a directory that another client has moved to another parent.** After `mv p/d q/d` on one mount, `rename("q/d", "s/d")` fails on a
  mount that has used `p/d`, each time until a call such as `stat` looks up `q/d`. So `mv` fails once. That `stat` itself failed in 51 of 120 trials
  while another thread renamed between directories. 6dc8fe4 does both too. The kernel probably cannot move its old dentry while a rename holds the
  file system's rename lock. The call has no effect.
- A chunk file that is corrupt when it returns is kept, even if its blob is dead, and makes `retire` fail. A restart of the peer removes it.
- c58b076 renumbered five queries of wire protocol 5, which no release has used. From reading: builds from before and after it cannot run side by side.
- The items of the fifth and sixth check that are not marked as fixed were not tried again.

Not covered: a real `EIO` of a single file, clock steps and suspend, more than 30 peers, a mount without root, and `put` from NFS or overlayfs.

# The eighth check: file locks and the read scheduler's deadlines

A model that wrote none of the system, except the fixes below (7c77cd7), checked ca0e4be. No human has reviewed it, and nobody else has reviewed the fixes.
It read the changes since 0d9f7dc to locks, the mount, the read scheduler, the cache and the read-ahead.

## Runs (measured, release builds on 10 of 32 shared cores, at a load of 20 to 60)

| code | checker | seed | peers | operations | acknowledged | faults | violations |
|---|---|---|---|---|---|---|---|
| ca0e4be | hosts | 51 | 12 | 39,101 | 6,624 | 61 | 0 |
| ca0e4be | mounts | 53 | 9 | 25,815 | 22,952 | 42 | 0 |
| ca0e4be | run | 54 | 30 | 19,481 | 3,128 | 25 | 0 |
| 7c77cd7 | hosts, with the next release and chunks of 4 MiB | 52 | 12 | 17,476 | 2,849 | 61 | 0 |
| 7c77cd7 | mounts | 55 | 9 | 19,540 | 17,308 | 24 | 0 |
| 7c77cd7 | run | 56 | 30 | 16,202 | 3,196 | 15 | 0 |

No upload had fewer than 3 copies on disk at its acknowledgement, and the longest repair took 2.6 s. On ca0e4be all 17 scenarios pass, and a test fails for each
of the 13 mutations of `tests/check_mutations.py`. From reading, no changed test became weaker.

Those checkers take no locks. In a separate trial, 36 processes on two mounts incremented 9 counters under `flock`, POSIX and OFD locks: in place, through a
mapping, by appends, from shells and in SQLite. Kills and pauses of the 9 peers overlapped kills of mounts and watchdogs, and pauses and cuts of up to 42 s.

| code | seed | `--timeout` | faults | acknowledged increments | lost |
|---|---|---|---|---|---|
| ca0e4be | 61 | 30 s | 27 | 14,890 | **3** |
| 7c77cd7 | 61 | 30 s | 27 | 12,171 | 0 |
| 7c77cd7 | 62 | 4 s | 36 | 27,940 | 0 |

On four hosts, 275,940 shuffled, concurrent, mapped and whole-file reads ran beside evictions from the page cache and 18 faults (seed 71, with all fixes
but the journal's). None failed or was wrong.

## Findings that are fixed

| finding | cause | after the fix |
|---|---|---|
| Without a fault, 17 of 15,942 appenders read an old last record under their lock. | An `open` had followed another mount's append, so the grant left the old length in the kernel's cache. | 0 of 15,079 |
| After its lock was lost, `flock FILE sh -c '... > FILE'` undid 5 increments of another mount and exited 0. | Only the descriptor that had the lock failed. | `EIO`, also for `>>` and `<>` |
| A SQLite writer that was paused before its first `fsync` undid 5 committed transactions of another mount. | It committed its journal after its lock was lost, and the next reader rolled that back. | The `fsync` fails, and the rows stay. |
| Without a fault, 4 of 198 SQLite transactions failed with `SQLITE_READONLY_DBMOVED`. | A local reader's lock changed the inode number of the path under the writer. | 0 of 442 |

The journal is recognized by its name. Requiring a process's locks for all of its commits (not built) would be general, but a thread that locks
and unlocks in a loop would fail the commits of the others.

## Open

- **The holder of a lost lock can still overwrite a later holder's update**, as documented: by writing a file other than the locked one, or by renaming
  over the locked one. Both exited 0 in a trial.
- SQLite reports the `EIO` of a read as `database disk image is malformed`, also on a local disk. One holder of a lost lock got that message; the database was intact.
- The lock commands have feature level 1, which no release has used. From reading: a voter from before 5cb6489 cannot decode them.
- The open items of the fifth to seventh check were not tried again.

Not covered: a real suspend, clock steps, more than 30 peers, the limit on locks, and locks under failing disks or in SQLite's WAL mode.
`EDEADLK`, interrupted waits and an index without writes were checked only by the existing tests.

# The ninth check: tiers, several disks, `fsck` and a real upgrade

A model that wrote none of the system checked e0809f96, and later commits as they arrived. No human has reviewed it. It read the parallel `fsck`, the moves and merges,
the set of disks and the spare files, and the assertions of the Rust tests that `docs/guarantees.md` has named since 0.2.0.

**Problem.** No checker of real processes had always-on peers, several disks, a real earlier release or a library client. None compared `fsck` with the disks, although
all of them trust it to end a fault. `audit campus` adds the first three and the comparison, `heronfs-bench faults` the library, and `audit all` runs every randomized checker.

| decision | alternative | reason |
|---|---|---|
| Evidence of a feature comes from the disks and the replies, and a run without it fails | Trust the configuration | Two runs that were configured with a large peer had none: with at most 20 peers, a peer takes one position. |
| 28 peers, of which 12 are always on | Compute each swarm | Any 20 of them include 4 such peers, so the checker needs no ring key. |
| A mass shutdown excuses no failure, once `fsck --only-always-on` has passed | Excuse it like other faults of over two peers | It tests the prediction too. |
| `fsck` must lie between the intersection and the union of the chunk files before and after it | Compare only in a quiet cluster | It runs after every round, beside moves and removals. |
| One disk hangs for 135 s | Faults of at most 35 s | A peer takes a disk for failed only after 120 s. |

No pack is ever compacted, so the check removes some files of a pack, and requires that their chunks vanish and the others stay readable.

## Runs (measured, release builds without LTO, up to three at once on 4 of 32 shared cores, at a load of 90 to 460)

| code | checker | seed | operations | faults | violations |
|---|---|---|---|---|---|
| e0809f96 | shutdown | 2 | 11,706 | 31 | 0 |
| e0809f96 | upgrade | 2 | 10,811 | 76 | 0 |
| e0809f96 | disks | 3 | 8,364 | 30 | 0 |
| e0809f96 | linearizability | 3 | 7,318 | 17 | 0 |
| e0809f96 | snapshots | 3 | 9,995 | 8 | 0 |
| With bundled uploads | hosts | 4 | 5,399 | 16 | 0 |
| With bundled uploads | mounts | 4 | 1,511 | 24 | 0 |
| With bundled uploads | locks | 4 | 702 | 6 | 1, of the checker |
| d0b15a1d | shutdown | 5 | 12,003 | 35 | 0 |
| d0b15a1d | disks | 5 | 11,697 | 35 | 0 |
| With the Python package | hosts | 7 | 12,634 | 28 | **1** |
| e0ed88c6 | hosts | 8 | 12,193 | 45 | 0 |
| e0ed88c6 | upgrade | 8 | 18,275 | 77 | 2, of the checker |
| c0c43d18 | shutdown | 9 | 23,406 | 36 | 1, of the checker |
| c0c43d18 | upgrade | 8 | 25,240 | 77 | 0 |
| b11ef4e6 | edits | 10 | 7,793 | 8 | 0 |
| b5cbf496 | linearizability | 11 | 8,790 | 9 | 0 |

The runs of `audit campus` took 500 to 800 s, of which up to 300 s were the moves after the last fault. The nine checkers have not run all at once. On b11ef4e6, 72,817 rereads
through a mount, after evictions of random pages and beside paused peers, had the right bytes.

A rolling restart counts as one fault for each peer. The evidence of the runs on d0b15a1d, and of the upgrade on e0ed88c6:

| evidence | shutdown | disks | upgrade |
|---|---|---|---|
| Chunks that moved to an always-on peer; those with at most one such copy | 2,615; 189 | 2,947; 202 | 3,666; 586 |
| Chunks that moved to another holder of their scattered segment | 69 | 48 | 367 |
| Striped, packed and snapshot files at the end | 6; 1,219; 25 | 6; 1,299; 106 | 5; 1,260; 53 |
| Chunks on further disks at the end; failures of a disk that a peer reported | 4,857; 0 | 6,237; 5 | 6,475; 0 |
| Results of `fsck` for a file that were compared with the disks | 15,824 | 25,906 | 13,670 |
| Commands that got blocks from another reader or cache | 22 | 32 | 32 |
| Uploads with 4 or more always-on copies of each chunk at their acknowledgement; with 3 | 74; 0 | 58; 4 | 14; 1 |
| Files with plaintext on the peers before `volume encrypt`; blobs to convert | | | 3,555; 259 |

The kinds of moves are inferred from samples 2 s apart, so a refill after a fault can count as one.

## Planted violations

One run used a build with five defects, and two changes of the disks by the test. Each check reported its own. `tests/test_audit_check.py` plants violations in records and directories,
also a failed read in a mass shutdown. No defect was planted for the library and Python clients, which add operations to existing checks.

| defect | reports |
|---|---|
| The rank ignores tiers | 16 of `placement`, 1 of `urgent moves` |
| `fsck` ignores `--only-always-on` and `--without-zone` | 6,747 of `fsck` |
| The cipher does nothing | `plaintext` |
| A duplicate on a second disk stays | `duplicates` |
| Half of the dead segments stay | `reclaim` |
| All but two files of a chunk are removed | 3 of `drop` |
| A storage peer has a file with a path of the volume | `names` |

## Findings

| finding | cause | state |
|---|---|---|
| `fsck` exited with 0 after 6,000 of 24,000 files if their directory was renamed meanwhile, and omitted a renamed subdirectory. 0.2.0 exits with 3 in the first case. Found by reading. | The parallel listing took subdirectories by path, and ignored those that were not found. | Fixed. |
| A read that started just after the `close` of a truncation returned the old version. With all peers paused, 8 of 8 such calls succeeded on the busy host, and 0 of 6 in a PID namespace of their own. | The search for a duplicate of the descriptor spent its 1,024 steps on the new threads of other programs. The mount then assumed one, and committed after the `close`. | Fixed: 0 of 8, and 12 of 12 shell redirections still commit no empty version. |
| The guarantees said that only the loss of every copy loses a file. | Since encryption, the loss of every voter does too. | Corrected. They also lacked `fsck`, encryption and upgrades. |

| wrong report of a checker | cause | change |
|---|---|---|
| A corrupt counter of 24 KiB | Its mount was killed during a `pread`, which returned the pages that it had. | The job reads until the end or an error. |
| Plaintext in a cache | The fault had copied a plaintext cache file over one of a live blob. | The copy has no marker. |
| 2 chunks with 7 copies | The stable period had ended before the absence timeout, and the last count met the refills. All chunks of the datasets later had 6. | The period starts after that timeout. |
| An upload with 1 always-on copy | It was acknowledged while the hosts returned from the power cut of all. | That fault excuses the placement. |

Not covered: more than 28 peers, so few guests; striped files at the default chunk size; a mount or an S3 endpoint of 0.2.0; quotas and full clusters under faults; clock steps; the fixed sequences of `audit scenarios`.

## Review of the changes to the checkers

A model that wrote none of them compared them with the guarantees.

| change | result |
|---|---|
| The editor calls `fsync` for a file without writes | Reverted, because it hid the false acknowledgement of a truncation. Without it, 2 runs of `audit run` and 1 of `audit hosts`, with 60 to 120 s of faults, had no violation. |
| A substituted cache file has no marker | As strict: its source keeps the marker. |
| The stable period starts after the absence timeout | It gives the copies 45 s more to converge, and the samples of the drops continue meanwhile. |
| The power cut of all hosts excuses the placement | As strict as the guarantees, which promise no tiers. No other fault of `audit campus` has that effect. |

An upload that overlaps that power cut is also excused from its count of 3 copies, because the disks can be unmounted during the count. Only its download checks it.

# The tenth check: the final code of 0.3.0

A model that wrote none of the product checked 78d51792 through its command, library, mount, S3 endpoint and Python wheel. No human has reviewed it.
It found no violation by the product. Two runs failed because a checker forbade a documented merge.

## Runs (measured, on 32 cores shared with CI, at a load of up to 740)

The program was a release build, by its size and symbols without LTO. Each seed ran all nine checkers at once, with 300 s of faults, and the two seeds overlapped for 5 minutes.

| checker | seed 1: operations | faults | violations | seed 2: operations | faults | violations |
|---|---|---|---|---|---|---|
| shutdown | 16,730 | 36 | 0 | 15,987 | 36 | 0 |
| upgrade | 19,856 | 77 | 0 | 16,808 | 77 | 0 |
| disks | 13,216 | 26 | 0 | 16,439 | 37 | 0 |
| linearizability | 5,022 | 24 | 0 | 7,985 | 38 | **1, of the checker** |
| snapshots | 7,652 | 17 | **3, of the checker** | 10,732 | 14 | 0 |
| edits | 7,474 | 18 | 0 | 10,190 | 23 | 0 |
| hosts | 9,955 | 41 | 0 | 14,480 | 58 | 0 |
| mounts | 1,714 | 40 | 0 | 2,916 | 40 | 0 |
| locks | 1,004 | 12 | 0 | 3,386 | 9 | 0 |

These runs had 50,902 operations through the Python package. The six runs of `audit campus` had 2 mass shutdowns, 2 upgrades from 0.2.0 with a rollback and 309 converted blobs,
18,973 moves between tiers and 2,372 urgent ones, 1,361 chunks moved by merges, 14 reported disk failures, 123 reads from other readers, and 117,059 comparisons of `fsck` with the disks.
At their ends they had 36 striped, 7,696 packed and 410 snapshot files.

| other run | result |
|---|---|
| `python3 -m differential`, seeds 100,000 to 104,499, on 4 cores in 753 s | 4,500 sequences with 15,538 acknowledgements, and no difference |
| 5 reproductions of earlier bugs: late commits of lock holders, and reads from busy holders or slow links | All hold. |
| 49 reproductions of earlier bugs of the mount and its locks, including 3 of those 5 | 46 hold. One shows the known issue of locks on directories. Two fail in their setup. |
| The first of those two expects that a shell's `printf` over the quota succeeds; it now gets `EDQUOT`. | It holds if the quota is lowered between the `write` and the `close`. |
| The second expects `EIO` from a `stat` just after all peers are paused; a directory lease can now answer that. | It holds if that `stat` is 1 s later. |

## The wrong reports

`heronfs-bench faults` allowed no removal of a copy after convergence, but the guarantees allow it while a scattered segment is merged. The files on the disks show a merge in each case:
the copy went to a peer that already had other chunks of the pack's segment, and the chunk had 6 copies again at the end.

| run | holders of the segment before | moves |
|---|---|---|
| snapshots, seed 1 | 8 | Peer 5 to 7, and peer 3 to 1. Both chunks ended on the same 6 peers. |
| The same | 7 | Peer 5 to 0. All three chunks ended on the same 6 peers. |
| linearizability, seed 2 | 9 | Three chunks from peer 15 to 0; the checker reported one. |

The checker now accepts a change only if the count goes 6, 5, 6 and only partial holders of the segment take part (aabe822d). A second model added that no peer may regain a dropped copy (ac23acce),
which no run below had. The chunks of retained versions can also make a holder partial, so the checker must scan those too.

| checker's change | checker | seed | faults for | operations | faults | violations |
|---|---|---|---|---|---|---|
| Merges of listed chunks | snapshots | 1 | 300 s | 45,648 | 25 | 0 |
| The same | snapshots | 3 | 300 s | 41,279 | 20 | 0 |
| Also those of retained versions | linearizability | 2 | 90 s | 15,186 | 10 | 0 |
| The same | snapshots | 2 | 90 s | 14,325 | 8 | 0 |

A seed does not replay a run of real processes, so these runs need not have met a merge. `only_partial_holders_take_part_in_a_merge` tests the rule with the holders of the first report.

The logs of `snapshots` have lines such as `waiting: chunk ... is on peers {}`. By inference, the file was replaced and reclaimed between the listing and the scan: they appear only with
its retention of 0, and no history has a wrong read.

Not covered: the build with LTO, the fixed sequences of `audit scenarios`, and what the ninth check omits.

## After the last change

One product change followed 78d51792: a peer creates a timer before it reports that it is ready. A short run on the release build of c51b14eb, with link-time optimization, had seed 3 and 45 s of faults.
Six checkers passed, with 18,010 operations and 31 faults. `shutdown`, `upgrade` and `disks` reached the run's time limit of 370 s, where 840 is usual, and so have no result.
