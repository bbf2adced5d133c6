# What may delete a chunk

**Problem.** In release 0.2.0 three things deleted a chunk without a check of the holder's own.

- A neighbor's dead flag. After a forced recovery in a partition of 4 and 8 peers, the majority removed 30 files that the minority had copied. When the
  partition ended, the minority deleted all 90 of its chunk files, in 5 of 5 runs.
- An answer of the discarded index. With the flags expired, 5, 14 and 0 of 30 files were still lost, so asking again is not enough.
- Witnesses that had other content under the same ID ([blob-ids.md](blob-ids.md)).

## Dead flags

| option | result |
|---|---|
| Put the epoch in the flag, and delete on it | Not built. It needs no query, but one faulty peer still deletes every copy. |
| A statement that the index signs | Not built. It also needs no query, but any peer can be a voter and sign, until there are index peers. |
| Each holder asks at once | Not built. One sweep's 60 segments make about 40 neighbors ask, and small files or many volumes have no bound. |
| Ignore flags; each holder sweeps all its segments | Not built. The copies would vanish over an hour, and the members would repair each dead blob meanwhile. |
| **A hint, and a round of questions whose interval grows with the cluster** | Chosen. The rate is bounded at any size. |

A holder that waits for its round must not set the flag, because a peer of 0.2.0 would delete. So each member remembers the hint itself, and suspends
repair. The first duration was the longest round, 1.5 intervals, plus 30 s. At 4,000 peers that pulled 5.2 GB of dead chunks in the first 7 minutes of
a deletion: each peer estimates the cluster's size from its own neighbors, so one's round can be twice as long as another's. It is now 3 intervals.

## Epochs

Epochs are random, so an answer lists those that it supersedes. A holder would learn that only in its next sweep, which is hourly among 4,000 peers.

| option | result |
|---|---|
| The client tells the holders in its confirmation | Not built. It is the only option without a window, but any user could stop a volume's reclaim. |
| Store the epoch that a neighbor announces | Not built. One false announcement would spread, and stop reclaim for good. |
| **An announcement makes the receiver ask, and wait meanwhile** | Chosen. It costs one query for each peer, once. |

The window that remains: the partition ends, and a holder asks the old leader, before the epoch has crossed the forced side. That takes 250 ms for each 20 peers in each direction.

The first version announced every epoch that was not superseded. After a second recovery that never knew of the first, no new peer could have confirmed the first, and none would have
reclaimed again. A peer now announces only the latest.

The epochs, and the segments that await a comparison, are stored as segment metadata under keys that no segment has. 0.2.0 reads and keeps them, and a new file
would have needed an fsync for each pulled segment.

## Content

Hashes are only in the trailers, so each comparison costs a seek for each chunk unless the page is cached. Keeping them in memory would cost 8 to 32 bytes a chunk, and
not survive a restart.

- Gossip has no digest. The counts stay those of the bitmaps, and need no read at a start.
- A confirmation must arrive within 2 s. 1 TB on 9 rotating disks would need 20 minutes of seeks (extrapolated from 150 a second), so a commit compares a sample of its shared chunks. `fsck` compares all, at
  most 128 at a time on each holder. A stored digest for each segment would remove that cost.
- A holder answers with the digest of the chunks that it has, because an upload can leave it a part of a segment.
- Hashes are read linearizably. Before level 3, a voter with a lost log could otherwise have the right copies deleted.
- With only wrong copies, comparisons in separate rounds made the holders pull from each other: 56 pulls for 8 chunks. A peer that finds a mismatch now makes the
  other holders compare at once.

## Results

- Real peers: the partition above loses none of the 30 files, with fresh flags and with expired ones.
- `heronfs-sim --lost-log`: 0 of 500 seeds fail, half of them forced recoveries. If answers of a superseded epoch count, 6 of 30 forced recoveries lose copies.
- Ordinary random runs, which now include chunks with other content: 2 of 850 seeds end with an unavailable index, and none violates a safety check. Release 0.2.0 had 5 of 3,000.
- `tests/check_mutations.py` has an entry for each mechanism.
- [performance.md](../docs/performance.md#queries-of-holders) has the load at 4,000 peers. With the longer hint, the deletion pulls nothing.

- `fsck` of 2,000 files of 1 KB on 9 peers takes 0.92 to 0.97 s, against 0.53 to 0.56 s in 0.2.0 (measured: 3 runs each, debug builds, cached trailers, a busy machine).

**Not measured:** `fsck` on rotating disks, a commit with the added reads of trailers, and the cost of the queries at the voters.

## An independent attempt to break it

| fault | cause | change |
|---|---|---|
| A restore of the root's and the volume's voters, or a forced recovery of both, undid `volume delete`. Peers then deleted the copies of new, acknowledged files. | As in 0.2.0, a peer remembered the root's report until it restarted, and that overrode even the answer "live". | A report applies only to the segments whose check failed before it. Forgetting it at the next answer was rejected: the first check of a new upload can time out. |
| After that forced recovery the group stayed at 3 of 9 voters. | The former voters ignored its messages until they restarted. | They do so for 60 s. |
| The forced side lost power 2 s after a write, and its holders started before its voters. They deleted their chunks on the discarded index's answers. | The epoch had no fsync. The random runs only killed the processes. | An epoch is fsynced. The marker of an uncompared pull is not: that would add up to 10 fsyncs a second to a repair, and its loss only leaves the comparison to the scrub. |
| The copy histogram omitted chunks at the keys of a peer that had started with a failed disk. | It makes no decisions, so nothing evaluated a segment again that had waited for a snapshot. | The histogram itself waits. |

These held:

- Simulated: 400 new seeds of `--lost-log`, half of them before the changes, and 60 ordinary ones.
- Simulated, at least 47 seeds with 14 to 30 peers: two forced recoveries in turn. The majority had removed the originals, the partition ended at once after three copies, and
  in half of the seeds a peer was off meanwhile. Every acknowledged copy kept 3 to 6 replicas.
- 12 real peers, half of them on 0.2.0: an outage of 6 with removals, their return, a rollback to 0.2.0 after the pulls, an upgrade and `upgrade finalize`. Each of 44 live
  chunks ended with 6 copies, and no dead one remained. No recovery was forced, so 0.2.0 has not read a stored epoch.
- 5 real peers, with one killed and one stopped during writes: the chunks with 3 copies had 5 within 8 s of the return, in 3 of 3 rounds.
- From reading: a pending blob is never compared; hashes are read linearizably; a late voter with a lost log has no Raft instance, and so gives no tentative answer.
