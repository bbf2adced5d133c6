# Small files share a segment

**Problem.** Each small file had its own ring key. Among 750 peers that cost 50 ms of the peers' CPU time, 83 KB of traffic and 4 new connections for 100 bytes,
and each stored chunk cost about 2 KB of memory in gossip records. `fsck` needed a query, a lookup and 6 calls for each file.

## Options

Only the last one was built. The others were compared by what they leave unchanged.

| option | what it shares | what remains |
|---|---|---|
| One ring key for a range of blobs | Connections and the lookup. | A segment, and its gossip, for each file. The bound is the cost among 30 peers, where every connection is warm: 6 ms (measured), and 190 MiB at 50 million files. |
| One blob with the bytes of many files | Everything, the chunk files too. | Only `put -r` has many files at once; a mount and S3 acknowledge each alone. Deleted bytes stay until a compaction, which needs a process that may rewrite any volume. Capabilities cover whole blocks of 64 KiB. |
| One blob whose chunks are the files | The segment. | Reference counts, quota, holds and capabilities are all by blob, and the scheduler has one capability and one length for each. All would need a second key. |
| **A blob for each file, and 64 blobs in one segment** | The segment. | A chunk file and its fsyncs on each holder. |

The chosen design changes one function, from a chunk to its segment and back. The index only aligns and marks the IDs, and needs no record of a pack.
A holder must derive the segment from a file name, so the mark is a bit of the ID and not a field of the blob's record.

Reclaim had one flag for a segment. Suspending a whole pack for each deleted file would have delayed the repair of its live files by up to 4 minutes at 4,000 peers, so the flag became a bitmap.

## Measured

`tests/benchmark_small_files.py`, files of 100 bytes on tmpfs, release builds, an idle 32-vCPU AMD EPYC guest, one run each. Release 0.2.0 stored 3,000 files, and 84d1a161 stored 30,000.
The later commit also has the batched `fsck`.

| 750 peers | files/s: 0.2.0 | packs | peers' ms for each: 0.2.0 | packs | goal |
|---|---|---|---|---|---|
| `put -r` | 524 | 3,896 | 50.3 | **4.6** | 2,000 and 3 ms |
| `fsck` | 2,603 | **49,174** | 7.5 | 0.24 | 100,000 |
| `put -r` again | 2,761 | 7,088 | 5.8 | 1.6 | |
| `get -r` | 2,435 | 3,658 | 4.2 | 0.64 | |
| `cp` to a mount, 500 files | 70 | 71 | 66 | 41 | |
| S3, 500 files in turn | 136 | 161 | 48 | 19 | |

Among 30 peers with 300,000 files, `put -r` cost 4.3 ms for each, so the cost no longer grows with the cluster. What remains is for each file and holder: a chain hop, a chunk file and two fsyncs.
It was not profiled. The median peer then had 60,000 chunks in 30 MiB, of which 16 were there before; the study measured 147 MiB for 0.2.0. At 75,000 chunks that is 34 MiB (extrapolated), against a goal of 64.

A sequential writer waits for the index's commits, which packs do not change.

## What failed

- The probe by which a holder learns a volume's epoch had the sequence number 2^64 - 1, which now marked a pack. A pack without a known chunk is not asked about, so the probe was
  dropped, and two tests of the reclaim after a forced recovery failed.
- A holder checks only the compared chunks of a pack. A later change that compared only a sample before a commit made every such commit fail, and was reverted.
- `fsck` batches the calls to holders, but still looks up each segment. Computing the swarms from a crawl would save that for the small files of 0.2.0; it was not built.

## What a second test found

Each has a test now. All but the last were reproduced first.

- `put -r` and `get -r` compared a packed blob of an edited file with the hash of the pack's first blob. They skipped a file that had that neighbor's bytes, and never an identical one.
- The holder that sweeps a pack keeps its live chunks, so it stays the checker and renews the dead flag. Another holder whose one question had failed never asked again, and kept the dead chunk.
- A pack that died before its comparison left its marker in the metadata, because no question was asked.
- `cp` and edits compare a sample of a large file, but a holder confirms only the compared chunks of a pack. A file of over 85 segments with 3 edits in one pack would not be confirmed (from reading).

`heronfs-sim --packs`, seeds 100 to 399, before these changes: 3 failed through the [movers' loop](availability-tiers.md#what-a-second-test-found), and 3 with the known issue of an index of under 9 voters and a permanent fault.
Afterwards 299 of seeds 393 to 692 passed, and one ended in that known issue.
`put -r` of 68,000 entries, whose names sort around `/`, skipped every file in its second run and set the directories' times across the end of a round.
The `fsck` of 0.2.0 reported packed files as unreadable, because it derives another segment. Peers now deny that lookup.

## Where the time still goes

Profiled among 24 peers on 4 cores of a saturated host, with 30,000 files. `put -r` cost the peers 2.8 ms for each there, because a lack of cores batches the wake-ups.

| threads | share of `put -r` | work for each file |
|---|---|---|
| Transfer | 35% | 6 hops, each with a stream, a task, a capability and two round trips to the core |
| Core | 25% | An upload's begin and end, its confirmation and its gossip, on 6 holders |
| Index | 17% | The commit on 9 voters |
| Disk | 7% | 6 chunk files |

No function of the product has 1%. So only one message and one disk job for all of a pack's chunks in a batch would save much; see [bundles](#bundles).

`fsck` was bound by two serial parts. One voter's thread answered both the listing and the queries for hashes, which now go to the other followers in turn. And each page of the listing waited for the previous one,
at 14 µs for each file on the voter and 14 µs in the client on that host. The subdirectories of a large tree are now listed 8 at a time; one directory of millions of files is still listed in turn.

## Bundles

| option | verdict |
|---|---|
| A call that stores many chunks at each holder | Not built. It would need its own bypasses, spares, tiers and retries, and the writer would send each byte 6 times. |
| One file and one fsync for a pack on its holder | Not built. Deleted bytes would stay until a compaction, and the scan, the scrub and pulls know one file for each chunk. |
| **The concatenation of a pack's concurrent chunks as one upload** | The chain is unchanged. A holder splits it, and writes its files in up to 8 jobs with one directory fsync each. |

A single job would run 64 fsyncs in turn, a second at 15 ms each. The simulator has no bundles, because a holder's core still sees one begin and one end for each chunk.

The first rule let a bundle collect files only while the previous one *of its pack* ran. So a pack's first file went alone, and every further bundle costs a round of gossip: 6 holders tell 20 members each.
Now an incomplete bundle waits while any small upload of the client runs, for at most 20 ms.

Release builds without LTO, on tmpfs and 4 cores of a host with a load average of 130 to 400 on 32. One run each, with 20,000 files among 100 peers and 40,000 among 300. The cost of the idle peers is subtracted.

| `put -r`, for each file | peers | the peers' ms | bytes | TCP segments |
|---|---|---|---|---|
| Without bundles, two runs | 100 | 3.67, 3.20 | 12,700 | 34 |
| The first rule | 100 | 2.86 | 4,800 | |
| The present rule | 100 | 2.08 | 4,200 | 11 |
| Without bundles | 300 | 4.37 | 12,900 | 38 |
| The present rule, and no timers on idle upload connections | 300 | 2.48 | 4,200 | 9 |

Those timers woke both ends of a pack's connections about 500 times (calculated); their gain was not measured alone. 750 peers did not start on those cores.

| files a second among 12 peers, three alternating runs | a client without bundles | with them |
|---|---|---|
| 100 bytes, on ext4 | 520, 713, 645 | 1,081, 1,052, 1,198 |
| 100 bytes, fsyncs of 15 ms | 1,473, 1,415, 1,533 | 2,747, 1,961, 2,567 |
| 40,000 bytes, fsyncs of 15 ms | 1,088, 812, 1,057 | 1,211, 1,061, 1,213 |

Of the 2.08 ms, the core's thread had about a third, the commit on 9 voters a quarter, and the chunk files and the transfers a seventh each. The core's part is probably gossip: a pack causes at least three rounds
of 120 messages, for its chunks, for the end of filling and for the digests. Less would need larger packs, or a change to the timing on which the counts settle.

## `fsck`, again

Listing subdirectories by path hid those that were renamed meanwhile, and the command still succeeded. They are now listed by node.

On 4 shared cores `fsck` is bound by CPU time, so what held it at 60,000 files a second on 32 idle ones was not observed. Decoding the listing took 5 µs for a file on one connection, all voters together 8 to 13 µs, and the client 27 to 36 µs on all its threads.
So the windows were doubled, to 8 listings and 16 batches, and the cost was reduced in two ways. Four listings had been interleaved file by file, which spread a pack over more batches, each with its own lookup and 6 calls.
And a holder looked up a chunk's path three times, where it now does once. Together the peers' cost fell from 0.16 to 0.12 ms among 100 peers, and from 0.21 to 0.16 among 300.

## Independent test

A model that wrote neither read the bundles and the changes to `fsck`, and found no bug in them. It found [one in the write of a chunk](small-commits.md#independent-test).

| experiment (measured) | result |
|---|---|
| `put -r` of 1,500 files of up to 64 KiB on 3 peers, with one disk of 9 MiB; with a quota of 5 MiB | Exit codes 4 and 6. The 409 and 125 committed files were intact, with 3 copies each. |
| The same without a limit on 6 peers before `upgrade finalize`, of which 6, 3 and 0 ran release 0.2.0 | All files had 6 copies, and no spare file existed. |
| `fsck` of a tree of 1,568 files, of its subtrees and of its snapshot, also after a removal, a replacement and a move | Exact counts, and each path once. |
| 7 chunk files removed, truncated, extended, with a damaged trailer, or replaced by a FIFO, a directory or another chunk | `fsck` reported exactly 7 files with 2 copies. |

## A peer's memory

A peer keeps records of the segments within 12 peers on each side, so among 24 peers it sees as many as in a large ring with the same share. `put -r` stored 300,000 files of 100 bytes there. A client of 0.2.0, which does not pack,
then stored 14,000 more, which stand for the segments of 600 TB. One run, without LTO, whose larger code is part of the first row.

| the 15 peers that are no voters | chunks, median | resident MiB: median | largest | anonymous MiB, median |
|---|---|---|---|---|
| Empty | 0 | 26 | 27 | 3 |
| 100,000 packed files | 25,900 | 30 | 33 | 8 |
| 300,000 | 76,200 | 38 | 41 | 15 |
| And 14,000 other segments | 79,900 | 47 | 49 | 23 |

A full `fsck` added nothing. The 9 voters had 85 to 90 MiB, with a peak of 104; 32 of those are the cache of the index.
