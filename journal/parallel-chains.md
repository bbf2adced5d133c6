# Parallel upload chains

**Problem.** Every holder of a chain receives the whole segment, so a chain runs at one holder's link. With *n* chains the slowdown of a writer with
10 times that link is at least 10/*n*: 2.5 for 1 GiB, and 1 from 2.5 GiB. [Striping](striping.md) gives each chunk in turn to another chain, so a pipe needs no
more memory than a file. Below feature level 3, a regular file is read in the same order and stored unpermuted. That costs its disk a seek for each chunk.

All figures are measured with `testbed/transfers`, one run each. Unless noted, they are from 4 cores of a machine with a load average of 40 to 400.

## What each change gains

`put` of 1 GiB at 10 times, 100 peers with 200 Mbit/s and disks of 30 IOPS and 30 MiB/s:

| version | slowdown | from a pipe |
|---|---|---|
| 0.2.0 | 11.8 | 11.7 |
| Stripes, windows that follow the link, and chains that avoid each other | 3.36, 3.56, 4.99 | 3.65 |
| A head changes only if it is slower than the other heads | 3.27 | 3.76 |
| The commit does not read 64 trailers from each disk | 2.83 | 2.93 |

**Windows.** Both grow by what the link sent in the last 0.5 s, and by at most 16 MiB for each further chain. While the link has room a chunk takes less than that, so they grow in
a few chunk times. Two rules were rejected by reasoning. Twice the product of the rate and the shortest chunk time collapses once one head has a fast link. The bytes
of the last second grow without bound on a slow link, where all chunks complete together. The client had 137 to 159 MB resident.

**Heads.** A change of the head waits until the chain has drained, which cost up to 1 s on a full link. It exists to find a slow head, and parallel chains can compare theirs instead.

**The commit.** It compares the hash of every chunk at its holders. The page cache had lost the trailers, and 64 reads at 30 IOPS took 2.1 s, which is also the lifetime
of a confirmation. My first fix skipped the chunks that a holder had verified in the same upload. It was wrong: seed 141 of `heronfs-sim --stripes` replaced such a chunk
and got a commit with 2 right copies, and packs failed outright. A holder now remembers the hashes of its last 1,024 to 2,048 chunks, with each file's inode and `ctime`.
The row above is of the first fix.

## Chains that share a holder

Sixteen chains have 96 holders, so even among 4,000 peers two of them share one more often than not, and run at half their rate. A new chain therefore takes idle spares, within
the rules for zones, hosts and tiers. Replica control keeps any holder in the swarm, so this causes no move.

In a small cluster the 20 candidates of several segments overlap, and some holders must carry two chains. Then the bound for 16 segments is 1.25, not 1. The monitor took such
a holder for slow, and each replacement loaded another shared link. It now divides a chain's rate by its largest load, and moves it only to a spare that is less loaded.

| 16 segments of 1 MiB chunks, 50 Mbit/s | slowdown | surplus copies |
|---|---|---|
| 120 peers, before | 1.95 | 8 |
| 120 peers | 1.45 | 0 |
| 200 peers | 1.36 | 0 |
| 120 peers, through the mount | 1.62 | 0 |
| 120 peers, from a pipe | 1.73 | 3 |

Leaving out a shared holder would remove that bound, but acknowledge a whole segment with 5 copies. It was not built.

A power-off during a 1 GiB write gave 4.52. The dead holder had not relayed the reports of three disks, which were then taken for slow, and one spare belonged to another chain. No disk
is now judged just after a bypass, and idle spares come first, which gave 2.88.

## Results

| | 0.2.0 | now |
|---|---|---|
| Equal links, 512 MiB: file, pipe | 1.013, 1.017 | 1.011, 1.014 |
| The same with a power-off, with a holder at 5% | 1.06, 1.10 | 1.02, 1.06 |
| 10 times, 4 segments of 1 MiB chunks: mount, S3 | | 2.91, 2.70 |
| The same with `put`, beside 8 readers on holders; the slowest read | 9.40; 1.05 | 3.28; 1.07 |
| 10 times, 200 peers, 32 cores: 1 GiB, 4 GiB | | 2.63, 1.15 |
| The same with 4 GiB from a pipe, through the mount | | 1.47, 1.82 |

Content of unknown length cannot open its last segment before the producer has reached it, and that segment then needs 0.63 of the link time of 4 GiB.
So 1.25 needs a producer 1.5 times as fast as the link, and room for the backlog.

## Processor time

`testbed/benchmark-cpu`, 1 GiB, 8 peers on an idle machine with 32 cores, in GB/s and the client's core-s/GB:

| | 0.2.0 | now |
|---|---|---|
| `put` | 0.51 (2.5) | 0.87 (3.1) |
| `put -` | 0.59 (3.3) | 0.62 (5.1) |
| Mount | 0.49 (3.1) | **0.39** (3.5) |

The six holders take 11 to 16 core-s/GB, against a roofline of 7.3, so 4 cores give 0.3 GB/s with either release. In their profile the copy into tmpfs, its page allocation and its
locks lead; BLAKE3 and AES are a sixth. Nothing was changed there: `O_DIRECT` would avoid the page cache of a real disk, but [takes more requests](upload-chain.md#rate-limited-disks).
The client pays for the second hash, and a pipe for its temporary files. The cause of the mount's loss was not traced.

## Partial holders

A holder that stalls is replaced for the rest of its segment. With 30 peers on 4 shared cores, 2 of 30 segments had 7 holders, and each chunk had 6 copies. That had not changed after 50 s:
replica control counts chunks, so it has no reason to merge two partial holders. A move of the smaller part would do it, and was not built.

## Backlogs in a window that shrinks

A backlog in memory left 32 MiB of the upload window free, but of its size at that time. The window falls from up to 320 MiB to 64 when chains end or a small file lowers the link's rate.
Three paused writers with 6 chunks each, or one with chunks of 16 MiB, could then hold all of it. This is from reading, and was not reproduced in a cluster. All backlogs of a client now share 32 MiB.
