# Planning the chains of a blob together

**Problem.** Among 4,000 real peers, 35% of them always on, 32 writers with 10 times a holder's link had a median slowdown of 3.7. [The fluid model](concurrent-ingest.md) had predicted 2.5.
One writer of 4 GiB among 160 peers had 2.0.

## The bound is 2, not 1.1

Let *T* be the time of a file in units of one segment on one link. Its slowdown is 10 *T* / *n* for *n* segments, and the median file has 10. The chains of a file advance together, so *T* is about the
number of chains on its busiest holder. 32 writers keep 1,280 chains on 1,400 always-on links, and a file has 40 of those holders, so *T* = 1 needs an almost perfect packing.
With two chains on a link it is 45% full, which is feasible. **The task is therefore that no holder gets a third chain,** and the median is then 2.0 (computed). One writer who adds a third chain slows three files.

Among 160 peers, 16 segments need 64 copies on 56 always-on peers. Two chains on a holder give 1.25, and three give 1.88.

## Why 3.7 and not 2.5

The preload runs `put - --size N`, so it had the choice among 8 blobs, and all segments opened at once. A chain can lead the slowest one only by the upload window, about 30 chunks for all of them together.

The real runs below have the campus's ratio: 500 peers in 40 zones, 4 writers that start together, files of 1 to 4 GiB through a pipe, and chunks of 4 MiB. Links have 100 or 150 Mbit/s, on 13 cores of a busy machine.
A preloaded library made the holders discard the payloads, so that the files fit into memory. A commit then fails if a chunk was pulled, and such a file counts until its last chunk. The earlier code had *T* = 2.95 there, and 2.57 in a model of that size.

| suspect | finding |
|---|---|
| The gossip for the choice | **The main cause, in the model too.** `link_busy` cannot tell one chain from two, so the choice did not avoid a third. Five of 8 real files had three chains on a holder for most of their time, and its link was full. |
| Simultaneous starts | They saw idle links, and took 6 to 15 replacements in each file to separate. The old model had no such start, but it adds only 0.02 to *T* there. |
| TCP's shares | **Not in the model.** Of two chains on a holder, one often got 4 or 5 chunks while the other got 8. A chain through several shared holders ran at 0.42 of a link instead of 0.5. |
| False verdicts of slowness | **Not in the model.** The loser of such a share paused for 1 to 2 s, and was bypassed with its backlog of 9 chunks, which were then sent again. That hit 1 of 8 files before, and 5 of 8 with the plan. Its head also changed up to 7 times. |
| False reports of a download | 2 to 6 in 8 files. Each permitted a spare with any load. |
| Late load replies | The margin was 30 ms, and a handshake passes a full queue of 20 ms three times, so a loaded peer could count as 8 chains (from reading). |
| Zones, which forbid an eighth of the spares | 0.04 in the model. |

These explain 2.95 here. The rest of the 3.7 was not reproduced: that run had slower links and VMs with 22 holders on 2 cores, and kept no trace.

## Options

A throwaway fluid model compared them: 4,000 peers, 32 writers with 3 files each, 4 to 8 seeds. *Exact* means that the writer knows the number of chains on every candidate.

| option (simulated) | median | mean *T* | verdict |
|---|---|---|---|
| As before | 2.45 | 2.49 | |
| Chains that run ahead without a bound | 2.45 | 2.50 | Rejected. It needs a spool for a known length, and some chain shares its holder to the end anyway. |
| 32 blobs by `link_busy` | 2.43 | 2.41 | |
| A joint assignment alone | 2.44 | 2.48 | |
| Exchanges by any writer, not only the later one | 2.32 | 2.37 | Rejected: 6.54 holders for a segment, and no gain beside the next rows. |
| A joint assignment, and 8 blobs by exact counts | 2.21 | 2.13 | |
| **The same with 32 blobs** | 2.04 | 2.01 | **Chosen,** with queries for the counts. |
| That, blind at the simultaneous start | 2.26 | 2.26 | So it needs reservations. |
| The best of 4 keys for each segment | 1.93 | 2.00 | Not built: the IDs of blobs would change for the index and all readers. |

Acknowledging a chunk before its last copies was not tried, because it weakens the tiers. Counts in the gossip would save the rounds of queries, and gave 2.14 against 2.22 in the product's model. They were not built:
they change every ring message, and two writers that start together would still need the replies.

## What was built

1. **A joint assignment** moves a chain along an augmenting path. A single chain uses the same code.
2. **Reservations** count at a holder for 5 s, or until their chain starts.
3. **A best-first search** reserves the best blob, asks its holders, and ends when no other can have a lower bottleneck. It draws 8 blobs unless the first is ideal, and 32 and then 64 only to avoid a third chain.
4. **A stream** keeps up to 16 stored chunks for 3 s. If its second segment opens by then, it plans 16 segments, and sends those chunks again if another blob has two thirds of the bottleneck.
   A wait for the choice at the start would have cost every file of 20 MB as much as its transfer.
5. **Tolerance for shared holders,** in the verdicts of slowness and in the change of a head. A download must be reported twice before a chain moves to a more loaded spare.

`ingest_model.rs` calls the product's search, assignment and exchanges. It has no windows, TCP or timeouts, and its queries take no time.

| simulated: median, mean | 32 writers | 64 writers | 1 writer of 4 GiB among 160 peers |
|---|---|---|---|
| One blob, with the joint assignment | 3.05, 3.48 | 4.15, 4.73 | 1.88, 1.87 |
| 8 blobs with queries | 2.60, 3.03 | 3.44, 3.96 | 1.25, 1.36 |
| And reservations | 2.50, 2.90 | 3.35, 3.95 | 1.25, 1.36 |
| **And up to 64 blobs** | **2.22, 2.59** | 3.06, 3.63 | 1.25, 1.26 |

The 32 writers there take their first rounds in turn, which is the worst case; in groups of 8 the last row has 2.22 and 2.50. A file then costs 23 to 33 blobs, 7 to 9 rounds and 450 to 630 queries.
A segment has 6.2 to 6.3 holders, and 0.2% lack an always-on copy, against 0.5% before.

| measured at 100 Mbit/s: 8 files of the same sizes on one ring, one run each | *T* of the first 4 files | of the second 4 | mean *T* | median slowdown |
|---|---|---|---|---|
| The earlier client | 3.91, 3.62, 3.61, 2.92 | 2.46, 1.33, 2.18, 2.06 | 2.76 | 2.83 |
| The plan | 2.82, 2.60, 1.94, 2.15 | 2.39, 2.34, 2.33, 2.22 | 2.35 | 2.51 |
| And the tolerance for shared holders | 2.38, 2.40, 1.96, 2.38 | 1.98, 2.04, 2.40, 1.87 | **2.18** | 2.67 |

The median of 8 files mostly shows their sizes, which are 5 to 15 segments. The second files end among fewer writers, which favors the slower client. The last change took the verdicts of slowness from 11 to 2.
A mean *T* of 2.2 to 2.35 would give the campus a median of about that (extrapolated), so the target of 2.2 is at the edge of this design.

With unknown lengths, the first 4 files had *T* = 2.88, 3.54, 2.25 and 2.81, with at most three chains on a holder; one changed its blob. The earlier client had up to five, and had finished none of them at 2.96, when its run ended.
At these slow rates a stream's last segments opened after 30 s, because its backlog is what its chains send in 24 s. That was not changed.

## Wrong guesses

- Streams first reserved all 16 segments, as in that run. A short one then misled the next writer for 5 s, which compared 64 blobs in 15 to 19 of 20 writes on an idle cluster. They now reserve nothing.
- Preferring swarms with many always-on members, drawing 32 blobs whenever another writer is seen, and trying the blobs with equal bottlenecks changed the median by less than the seeds do.
- I took `link_busy` for a lower bound. It outlasts an upload by a second, so a writer's second file compared 45 blobs among 160 peers. The large batches now wait for replies, and it compares 13.
- The first real run of the plan showed no gain, with *T* = 2.83 although no holder had three chains. Its 13 cores were saturated at 150 Mbit/s, and the largest files waited for their input.

## Costs

- The choice took 0.02 to 0.2 s on idle links, 0.2 to 0.8 s on full ones, and 1.8 s with 64 blobs. Beyond 8 blobs and one round, it ends after a quarter of a segment's time on the holders' links, within 0.5 to 4 s.
- Up to 63 further pending uploads for that time, and up to 5 log entries.
- A stream holds up to 64 MiB more, shared by all streams of a client. One that changes its blob and then ends early, or whose own link is the limit, has lost the choice's time and up to 16 chunks.
- A slow holder that is also shared is found later, and a read on a holder may share its link with a chain for 0.5 s longer.

## What stands in the way

- **TCP.** With at most two chains on every holder, *T* is 1.9 to 2.4. A holder would have to divide its downlink evenly, which needs backpressure.
- **Two chains on a holder.** Fewer need a free choice of each segment's swarm, or more than 6 holders for a segment.
- Segments beyond the first 16 choose their holders one at a time, in swarms that nobody chose. So does a stream that takes over 3 s for its first segment, or has stored 16 chunks by then.

## Independent test

A model that had not written the change ran peers and clients as separate processes on one loaded machine. It found no loss and no wrong answer.

| Test | Result |
|---|---|
| 60 peers with chunks of 64 KiB; pipes, files, a mount, S3 `PUT` and multipart, and a client of 0.3.0; 33 kills, pauses and cuts of two peers or the leader | 116 writes, 50 changes of blob, none failed. Each file was read back at once, and the last 24 with two more peers killed. |
| The same with every second peer on 0.3.0, and 22 faults | 123 writes, 60 changes, none failed |
| 40 streams in the cluster of `stream_that_changes_its_blob_sends_its_first_chunks_again`, under a quota of their size and one chunk | 30 changed their blob, and none left a pending upload. The test itself passed 13 of 13 runs. |
| The index leader killed or paused when a stream logs its change, 10 times | Each ended within 1.1 s, without a pending upload |
| 5 streams of 70 chunks of 2 MiB; two peers killed at the plan | 2 planned and changed their blob; all were read back |
