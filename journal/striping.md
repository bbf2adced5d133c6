# Striped blobs

**Problem.** A segment has 64 consecutive chunks on 6 holders. A reader therefore used about 5 holders' links, and a writer 1, whatever their own.
At 10 times the holders' link, `put` of 1 GiB had a slowdown of 11.8, and `put -` 11.7. A file must not depend on more holder sets than before,
because each set is one more chance to be unreadable after a night. So the only freedom is which chunks share a segment.

[parallel-chains.md](parallel-chains.md) has the upload, and the measurements.

## Who knows the layout

| option | result |
|---|---|
| The width is in the index, and holders map a chunk's index to its segment with it | Not built. The store, gossip, pulls, scrub and `inspect` would each need a record of the index, or a copy of it in every chunk file. |
| The width is part of the blob's ID | Not built. An ID is allocated before the size is known, and it is inside signed statements and file names. One width for a blob also fails for pipes, below. |
| Chunks have their stored index, and hashes their offset in the content | Not built. It hashes once, but each verifier then needs a second index: the upload chain, trailers, pulls, the block server and the cache. |
| **A striped blob is an ordinary blob whose chunks are a permutation of the content** | Chosen. No holder, cache or repair code changed. The last chunk stays last, so even lengths and quotas are the same. |

It has two costs. A BLAKE3 node depends on its offset, so the writer hashes a chunk twice to keep the file's `b3sum`: 0.2 core-s/GB by the
primitive's rate, and 1.78 against 1.46 in a whole `put` (measured, medians of 3). Readers hash once. And the block numbers of a stream are no longer
monotonic, which the reader swarm had assumed.

Release 0.2.0 skips unknown fields, so its clients would have returned the permuted bytes, with valid hashes. `Query::Open` therefore states the
reader's level, and the index refuses. Slices of edits stay in content offsets. The block counts that restrict capabilities are in stored offsets.

That was not enough. An old client also confirms the copies of reused chunks, at their content offsets, and a copy needs no `Open`. Its `cp` of a truncated file was acknowledged
after a check of 4 of the 6 segments. `Splice` and `Copy` now state the level too; a whole blob has the same chunks in any order, so it may still be copied. The old `fsck` has the
same flaw, but sends only a listing and lookups, which nothing distinguishes. It also reported 8 of 11 healthy packed files as unreadable, until peers denied it those lookups.

## Content of unknown length

Let a stream have delivered *n* chunks. It may end now, so it may use only ⌈*n*/64⌉ segments. Without reading ahead, all but one of them are then
full: no rule can both stripe a pipe and keep the number of holder sets. Computed for 10 times the holders' link:

| option | sets of 64 MiB, 1 GiB, 4 GiB | slowdown for 1 GiB, 4 GiB |
|---|---|---|
| No striping | 1, 4, 16 | 10, 10 |
| Always 16 wide | **16, 16**, 16 | 1, 1 |
| Groups of 1, 1, 2, 4 and 8 segments | 1, 4, 16, but **16 at 2.1 GiB** instead of 9 | 7.5, 3.1 |
| 16 wide, and a short last group is uploaded again into fewer segments | 1, 4, 16 | 2.9 and 75% more traffic, 1 |
| Buffer a group or the whole input, and then choose one width | 1, 4, 16 | 2.5 and 1, plus the producer's whole time |
| **Read ahead, and open each segment once the input has reached it** | 1, 4, 16 | 2.5 and 1, plus the time in which the producer makes 768 MiB or less |

The last one never waits while it has something to send, so a slow producer or an equal link loses nothing. It needs a start for each segment instead of
one width, which is one byte for each 256 MiB. A producer that is slower than one chain gives an unstriped blob, which readers fill with a deep read-ahead.

**Where the backlog waits.** Ten chains need 1.3 to 2.5 GiB of it, which is too much memory for a job with a limit. Temporary files are in the page
cache, which the kernel can evict. Each has 64 MiB and is closed once it is read, usually before its writeback. A disk that is too slow holds back the
producer, so the backlog shrinks by itself.

The first version did the same in the mount, which has already spooled every byte. With saturated processors, that cost 3.2 core-s/GB against 2.2 for
0.2.0, and twice the local disk space. The upload now reads the mount's spool. Bytes that are overwritten meanwhile do no harm, because the commit never
reuses a block that has changed behind the stream.

A chunk gets its stored index as late as possible. If the window were filled at once, its first 16 chunks would all belong to the first segment,
and would keep the window from the new chains.

**S3 parts** are blobs of their own with a known length, so a part of more than 65 chunks is striped. Smaller parts have a segment each, as before.

## Groups

Seventeen segments in groups of 16 and 1 would end on one chain: a slowdown of 1.53 at 10 times, against 1.18 for 9 and 8 (computed). So groups have equal
widths, and a last segment that is less than half full does not count.

## Adversarial runs

277 random cases on 10 peers with 64 KiB chunks returned no wrong byte or hash. Each wrote 4 to 1,089 chunks, +-1 byte, through a file, a pausing pipe, the mount or S3 with part copies,
and then read ranges, edited, copied and restored. The mount's drafts were overwritten, truncated and synced while they streamed. During 126 cases, one or two peers at a time were paused for up to 6 s, and one was killed.

They found one bug: under `ulimit -f`, the first temporary file ended `put -` with `SIGXFSZ`. The files now stay within that limit.
