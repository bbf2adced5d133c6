# The cache of a host

Nothing outlived a process's last 144 MiB. Three passes through a mount received 3.15 bytes for each unique byte, and 40 hosts of
one zone that read a file one after the other put it 42 times through their uplink.

Figures are measured unless marked, one run each, on a 32-core guest with a load average of 30 to 400 from other work. The new
binary was a debug build (`opt-level = 1`), the old one a release build. Byte ratios include 4.6% of packet headers.

## Where the blocks enter

| option | cost of a miss | verdict |
|---|---|---|
| The peer as one more TLS source | About 1.1 core-seconds per GB more (estimated from a holder's and a reader's cost) | Not built. |
| The client fetches, and hands the blocks to the peer | One more copy, and none on a busy disk | Not built. Concurrent misses need claims between processes that can be paused, each process keeps its own window and connections, and `cache warm` needs an exchange in the peer anyway. |
| The peer fetches, and passes file descriptors | A block must be in a file even if the disk is busy | Not built. A descriptor gives the whole chunk, but a capability can exclude blocks. |
| The peer fetches, and streams records over a Unix socket | Two copies and a second hash | Kept. A hit is one `sendfile` and one copy. |

The first three are therefore rejected by argument, not by measurement. The kept one costs CPU: `once` took 18.6 core-seconds per GB
against 14.2 with `cache-size = 0`, including the cache's writes to loop devices. Its p99 was 1.128 against 1.117, at 440 against 439 MB/s.

| `benchmark-cache`, 512 MiB at 400 Mbit/s | before | after | `rclone mount` |
|---|---|---|---|
| 3 passes through the mount, bytes per unique byte | 3.154 | 1.051 | 1.046 |
| Second and third pass, through a pipe (a local file: 0.36 s) | 11.3, 11.3 s | 1.03, 0.42 s | 2.9, 3.0 s |
| Shuffled 256 KiB reads after that (local: 0.11 to 0.30 s) | 10.7 s | 0.17 s | 2.3 s |
| Second mmap epoch (local: 0.26 to 0.76 s) | 11.6 s | 0.33 s | 2.5 s |
| 8 jobs 1 s apart, bytes per unique byte | 2.861 | 1.052 | 1.046 |

From the third pass on the mount is served by the kernel's page cache. Before it used that, the shuffled reads took 2.9 s.
`cat` of a cached file to `/dev/null` ran at 0.8 to 1.4 GB/s, with 0.8 core-seconds per GB in the client and 0.3 in the peer.
Hashing on several cores changed nothing measurable on a machine without idle cores.

## Files of blocks, not of chunks

A second chunk store would have needed no new format, but a shuffled first pass would then either fetch 16 times too much or
cache nothing. A record with its own proof costs 0.5% of space, and is also the socket's format.

`quick_cache` reports a replaced value as evicted, although its documentation says otherwise. The first version therefore deleted
each file at its second write. A chunk counts as reused only after as many blocks were read as it has, because the reads of one
pass overlap.

## A zone's uplink

| `benchmark-cache zone --file-mib 48` | bytes per unique byte |
|---|---|
| No cache | 42.3 |
| Hints at the holders, with the existing cost of another zone | 13.5 |
| And no request to another zone for a block that a nearby cache has or may be about to report | 1.11 |

The rule first applied to every sharing reader. In the scheduler's model (simulated) that saved little and cost much, because one
source with an equal link cannot quite fill the reader's:

| model | p50, p99 before | with the rule | blocks across zones |
|---|---|---|---|
| `staggered` | 1.011, 1.028 | 1.047, 1.121 | -11% |
| `sparse` | 1.018, 1.143 | 1.059, 1.256 | -6% |
| `dense` | 1.056, 1.227 | 1.108, 1.264 | -27% |

It now applies only to the caches of peers, which keep the whole file, so that only a zone's second reader has a single source.
That reader probably still pays these few percent.

## Relays, built and removed

Simulated: 300 readers of 64 MiB at 20 Mbit/s, with relays as sharing readers that fetch only a stripe.

| relays | each fetches | p50 | p99 |
|---|---|---|---|
| 0, readers exit | | 1.230 | 1.338 |
| 0, readers stay | | 1.219 | 1.330 |
| 100 | everything | 1.234 | 1.297 |
| 294 | everything | 1.241 | 1.362 |
| 100 | 1 chunk in 4 (kept) | 1.169 | 1.221 |
| 100 | 1 MiB in 4 | 1.155 | 1.231 |
| 294 | 1 MiB in 4 | 1.099 | 1.234 |
| 294 | 1 chunk in 16 | 1.136 | 1.275 |

Stripes of 4 or 8 blocks gave the scheduler so many extents that the runs did not finish. Readers recruit, and not holders: a reader
has the chunk hashes and knows its position, and 6 holders know only a few dozen neighbors.

| testbed | without relays: p50, p99 | with relays |
|---|---|---|
| 120 readers among 240 peers, 48 MiB at 15 Mbit/s | 1.105, 1.177 | 1.081, 1.116 |
| `crowd_idle`, short of CPU and so inconclusive | 1.333, 1.544 | 1.285, 1.658 |

That gain did not survive [a wider request window](crowds.md#300-readers-through-their-peers). With it, 150 readers among 300 peers had a
p99 of 1.138 with relays and 1.122 without. Relays also cost a fifth more CPU time and took the holders' slots from readers, so b12247e
removed them.

## What the first version did not reach

`reuse` ran at 639 and 718 MB/s against a goal of 800, and the first reads of `skew` had a p99 of 1.45 (1.53 without the cache).
In both the harness, which checksums every read, got about one core: a hit of 40 MiB took 1 to 4 s. The slowest zone of `reuse` has 6
readers. Its uplink was the limit for about 50 s, where 12 files need 42 s, and then the link of the host that had fallen behind.

## Blocks that were fetched and then lost

`heronfs-sim` runs only sans-IO code and has no access control. `heronfs-cache/tests/simulation` therefore runs the real cache, its client
and the block server in virtual time (0c42418). It reproduces three losses that no end-to-end figure had isolated (simulated):

| case | cause | before | after |
|---|---|---|---|
| The next block is 15 s late, and later ones arrive | The peer released its memory 6 s after the last block *in order*. | It shared 10 of its 40 earliest blocks. | 39 or 40 |
| The consumer pauses for 7 s | Only blocks that were about to be sent were admitted. | Holders sent 199 blocks for 176. | None after the first fetch |
| The peer pauses for 2 s during `cache warm` | The client fell back to a direct read, which stores nothing. | The file was not cached. | It is. |

The first was expected to help crowds, but 150 readers on the testbed had a p99 of 1.123 before and 1.132 after (one run each).

A seed does not fix the product's own random choices, and three of these tests were flaky for that reason:

| failures | cause | correction |
|---|---|---|
| 6 of 36 | A consumer slept 8 s after each batch. With batches of one block, that alone exceeded the limit of 600 s. | The limit excludes the consumer's time. |
| 3 of 24 | Holders sent 17 to 29 of 128 blocks during a reader's start, against a limit of 25. Without the rule under test they sent 21 to 29. | A read-ahead of 8 blocks: 3 or 4 against a limit of 8, and 18 or 19 without the rule. |
| 1 of 24 | A total of sent blocks included hedges. | The count starts after the first fetch, and must be 0. |

## A scan after random reads

Random reads leave scattered blocks in the cache, and each missing run of a later scan is a disk read at a holder. Measured with a file of
128 MiB at 200 Mbit/s and disks of 30 IOPS and 30 MiB/s, on a loaded machine. Cells are the slowdown and the holders' disk requests, of one or two runs.

| blocks cached | cache's disk | exact runs | one run for a chunk with over 3 holes | **a run that the disk is too slow for takes the rest of its chunk** |
|---|---|---|---|---|
| None | | 1.01; 145 | 1.03; 139 | 1.01, 1.02; 136, 158 |
| 30% | cold | 1.08, 1.08; 355, 338 | 1.00; 133 | 0.99, 0.99; 223, 245 |
| 60% | cold | 1.21, 1.16; 1,005, 982 | 1.02; 203 | 1.01, 0.98; 183, 209 |
| 90% | cold | 0.96, 1.02; 504, 516 | 1.00; 247 | 0.99, 0.98; 144, 147 |
| 60% | in the page cache | 0.68; 658 | 0.99; 134 | The rule does not apply. |
| 90% | in the page cache | 0.50; 278 | 0.73; 137 | The same. |

The last column was kept, because it fetches no byte again that is in memory. Holders then still do up to 5 times the requests for such a file.
One load that spans the holes of a chunk would avoid both costs, and was not built: the scheduler assigns each run as soon as it is planned.
