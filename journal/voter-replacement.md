# Replacing a voter of a large volume

## Problem

A measurement of release 0.2.0 with a million files found three faults.

- With reads of 8 ms, exporting one window of a Raft snapshot blocked the index thread for longer than the election timeout. The next leader started at
  page 0. Five voters that left 8 s apart made the volume unavailable.
- Behind 30 Mbit/s and beside 6,000 writes/s, each Raft snapshot was outdated when it arrived, because the leader kept only 64 MiB of log.
- A replaced voter deleted its state when it returned, so every night cost whole snapshots.

## Keeping reads off the service's thread

| option | verdict |
|---|---|
| Try a transaction without I/O, and repeat it in a job after a miss | Impossible. redb fails the whole database after any error of its backend, and release builds cannot unwind. |
| Run transactions as stackful coroutines that yield at a miss | Not built. redb holds locks across some reads, so two coroutines on one thread can deadlock. |
| Send every transaction to a worker thread | Not built. Each warm query and each commit would pay two more thread switches. |
| Jobs that start on the service's thread, and hand the service to another thread before a read (chosen) | The service only sees jobs, so it stays deterministic. The handover is tokio's `block_in_place`, in the daemon alone. |

The state in memory changes when a write is queued, and not when it has run. That left Raft, membership and recovery as they were. Only reads
wait for a *summary* of the state that the database really has.

Three things were found on the way:

- redb reads every page of a table to delete it, with the write lock held: 200,000 reads for a million files. Tables are now renamed, and deleted in steps.
- A tentative read used to see the committed entries whose application a follower had delayed, because the read triggered that first. A test depended on it,
  and the read now waits for those entries.
- A leader with a stalled disk used to be deposed, as a side effect of the block. Now a long write job counts as a slow fsync, which moves the leadership.

redb still has one writer. A cold apply delays the log writes of the peer's other groups, by about 0.2 s plus one entry. A log outside redb would end that.

## A transfer that survives its sender

| option | verdict |
|---|---|
| The old leader continues as a follower | Not built. In a shutdown the leader usually changes because it is gone. |
| The learner sends hashes of its ranges to the next leader | Not built. The new sender must read everything again, and uniform writes change every range. |
| Copy without a transaction, and then the keys that changed | Not built. It needs write sets from the state machine, and changed records are 2.7 times as large as their log entries (381 and 140 bytes for a file). |
| Several voters open a transaction after the same entry (chosen) | States are deterministic, so any range can come from any of them. It also spreads the reads over three disks, none of them the leader's. |

The price is that three files grow while a transaction is open, instead of one.

A scan learns of each page from the last, so one scan gives 0.4 MB/s at 8 ms. redb has no way to list split points. A source therefore splits a range at the
middle byte between its next and its last key, and the learner asks for splits until its window is full. Parsing redb's branch pages to prefetch their children
would have worked too, but depends on its file format.

## The log, and kept copies

Serving old entries through Raft's own storage (`LogTemporarilyUnavailable`) was the first plan. It would have needed a kept copy to become the member's log *before*
it was current. A crash in between would leave a log that is older than the peer's recorded removal, which is an old disk that no administrator made. So the
member replays entries on the spare slot, and Raft sees an ordinary snapshot at the end. The recovery model needed no change, and the same code serves
an imported state, a kept copy and a member's own log.

The archive is immutable segments of consecutive entries with a header each, behind `store/archive.rs`. An append-only log file can replace it without a change of
the protocol: a source needs only "the applied entries after this position".

Small states keep the leader's transfer, which peers of 0.2.0 need anyway. Thousands of small volumes then cost no archive, no probes and no copies.

The random fault tests, run with every state counted as large, found two deadlocks in the first version:

- Sources had to have *applied* an entry of the current generation. But a generation that is founded with empty disks commits nothing until those have caught up. Having
  such an entry in the log suffices.
- Two members with equally old disks chose each other as sources for good. A source must now have the entry that the leader has applied.

A test with 10% loss found that one shared timeout doubled once for each lost request. Each request now keeps the deadline with which it was sent.

## Results

[docs/performance.md](../docs/performance.md#replacing-a-voter) has the scenarios. Its first three rows were measured before read-ahead, without LTO. The delay of
8 ms does not depend on the kernel's cache, so read-ahead cannot change them.

| change | gain alone, one run each |
|---|---|
| Jobs | Not measured alone with real processes. In virtual time, the leader's transfer with cold reads ends without an election. |
| Concurrent ranges from three sources | 28 MB/s with delayed reads, where one scan can reach 0.4 (calculated). |
| Read-ahead of 1 MiB | On a disk of 450 IOPS, 111 MB take 4.0 s instead of 33.9 s. Concurrency alone did nothing for such a disk, and that run also had an unexplained change of leader. |
| The archive and kept copies | 12 MB instead of 382 MB after 100,000 changes. The time barely falls, from 11.4 to 8.7 s, because applying a change costs 75 µs. |
| The lease on the archive | One Raft snapshot behind 30 Mbit/s: 317 s beside 5,940 writes/s on 6 cores, and 264 s beside 3,850 on 3. The learner was short of CPU time in both. |

The guess that jobs cost a warm request nothing was wrong. Three alternating runs against 0.2.0, on a loaded machine, with the other changes of 0.3.0 in the new binary:

| figure | 0.2.0 | first version |
|---|---|---|
| CPU time of the index thread for one open, µs | 17.4, 19.0, 18.3 | 22.6, 24.7, 25.5 |
| Median `stat`, µs | 1,340, 726, 687 | 865, 813, 780 |
| Median write, ms | 2.08, 1.69, 1.63 | 1.97, 1.88, 2.01 |

A profile showed a second pass over the group for each batch of queries, and a read of the group's record in each job. Both are gone. About a third of the
difference was the decoding of the new stored encoding. Three more alternating runs then gave:

| figure | 0.2.0 | now |
|---|---|---|
| CPU time of the index thread for one open, µs | 16.3, 15.6, 14.8 | 21.7, 16.1, 18.8 |
| Median `stat`, µs | 488, 450, 542 | 476, 600, 599 |
| Median write, ms | 1.39, 1.46, 1.47 | 1.77, 2.23, 1.89 |

So warm requests are still slower, and the share of the jobs in that was not isolated. A write costs one more pass on the leader, a summary after
each apply, and in the first 20 s of a leader, which these runs measure, a job that checks name reservations.

## An independent attempt to break it

No test lost a write, gave a stale read or found two states that differ.

| method | extent |
|---|---|
| Random faults with jobs that start and end up to 1.5 s late and out of order, failed fsyncs, slow links, and states that become large during the run. Each disk's state and spare copy is compared by its bytes with all others at the same entry. | 280 seeds before the fixes below and 120 after them, 76,041 acknowledged writes |
| Random lifecycles with delayed jobs, and up to 40 writes on each side of a forced recovery, so that kept copies and archives diverge. This variant is not in the repository. | 120 seeds, 23,470 writes |
| Real peers with 15,000 files and two writers: half of them 0.2.0 with wiped indexes of both releases, a rollback, `upgrade finalize` just after a wipe, and ten rounds of kills. The states were compared after each stage. | 10 peers before the fixes and 5 after them, 4,178 writes |

Reading the code for what a *stalled* peer does found six faults of liveness and bounds. Random faults could not, because each phase ends by repairing every disk.
`stalled_members.rs` has their tests.

| fault | cause | fix |
|---|---|---|
| A learner with a full disk made three voters' files grow by 100 KB for each write, without end. | Its probes renewed the leases. The leader's transfer had a timeout for this, and the new one had none. | The import ends after 90 s without progress, and a failed disk asks for no new one. |
| A source kept its transaction open although its own disk was filling. | It never checked its space. | It closes the transaction when its space falls by a level. A source that was already short still serves, or a full cluster could replace no voter. |
| One source with stalled reads stopped the import. | It still made offers, and after its timeouts it had the fewest requests. A fetch of entries alternated between two such voters. | Each timeout halves a source's share, and entries come from the voter that failed longest ago. |
| A learner whose disk filled kept the group a voter short. | It answered heartbeats, and counted towards the target size. | The leader tries the other candidates. |
| A follower with a stalled write job kept every new entry in memory. | Before jobs it stopped answering. Now each answer to a heartbeat made the leader send more. | It drops appends above 32 MiB, but only while it has committed entries to apply. Otherwise a new leader could never commit. |
| An interrupted import stayed on a peer that was no longer needed. | Only the next import deleted it. | Any partial import that no transfer uses is deleted. |

The first version of the fourth fix tried a full candidate again after 10 minutes. With only full candidates, a transfer that took longer could never finish. That time now
runs only while no learner can store anything.

Found by reading, and left as it is:

- A source's file does not shrink after a transfer. redb reuses the pages, and a compaction would block all groups of three voters at once.
- redb holds the lock of a part of its write buffer while it writes. Once 64 MiB are queued for a stalled disk, a read job can wait for that lock on the
  service's thread. The voter then stops answering, as in 0.2.0. Closing the database also waits for a stalled job.
- An import whose number of records differs from the offer counts as corruption, and discards the learner's whole database. That needs two voters with different states.

A later review of the rule for learners that are short of space found one more fault, which was older than that rule. An invitation blocks the next one for 0.5 s and is repeated
after 3 s, so six better peers that did not answer kept a seventh from ever being invited. Peers whose invitations have expired now come last, the earliest first.

## A repetition on saturated cores

`measure_voter_replacement` with a million files and the write-ahead log, on 4 cores of a host with a load average of about 240 on 32. One run; no request failed.

| scenario | result |
|---|---|
| A follower is lost; cold reads | Replaced in 15.9 s with 419 MB of traffic, without an election. |
| Five voters leave 8 s apart | The slowest request took 0.29 s. |
| A voter misses 100,000 changes | 15 MB of log in 12.8 s. |
| 30 Mbit/s | One Raft snapshot, but the learner had not caught up at the limit of 400 s. The writer reached only 4,900 of its 6,000 writes/s, so the learner probably lacked the CPU time to apply faster than the voters. |
