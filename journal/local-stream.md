# One stream from the peer to its client

**Problem.** On an idle machine every read through the peer stayed below 2 GB/s, hit or miss, and 25 Gbit/s need 3.1 ([cpu-roofline.md](cpu-roofline.md)).

Figures are measured with the cases of `testbed/benchmark-cpu --file-mib 1024`, as medians of 3 to 5 alternating runs without LTO. **The client and all 8 holders shared 5 cores** of a Zen 5 guest at a load of 140 to 370.
At the normal priority each wake-up waited for other programs, and no change was visible: a hit ran at 1.8 to 1.9 GB/s before and after. So the benchmark ran under `chrt -r 1`.
The old code then reached 3.5 GB/s for a hit, so the idle machine's 1.94 was not reproduced. Its CPU time for each byte was 1.5 times that of this one. CPU time is in core-seconds per GB.

## The serial stages

One task or thread that takes more than 0.32 cannot reach 3.1 GB/s.

| stage | before | now |
|---|---|---|
| The peer's task of a stream, for hits | 0.30 to 0.41: `sendfile` and `mincore` | 0.10 to 0.15. Workers copy. |
| The same for fetched blocks | The copy of 0.12, the scheduler and the admission's queue | Workers copy. |
| The client's task of a stream | 0.17 to receive a hit. It yielded after each batch, so the hash of 0.17 ran on the same worker before the next batch. | Only frames. Workers copy, hash and decrypt. |
| The consumer | 0.12 to 0.21 to decrypt, beside its own writes | Only its writes |
| The mount's page allocation | 0.65 in the reader and 1 loader, or 2 from 8 cores on | 2 loaders from 4 cores on, and 4 from 8 |

## Each change

| hit through `cat` | GB/s | CPU |
|---|---|---|
| Before | 3.5 | 1.13 |
| `preadv` into the shared memory; no yield; decryption in place after the hash | 3.4 | 0.86 |
| **And the copies on workers** | **5.2**, with all 5 cores busy | 0.82 |

The guess was that `preadv` costs 0.12, as a copy from memory does. It costs 0.36 to 0.44, because it looks up and copies each page alone, so the second row only moved the limit.
Decryption in place costs 0.07 to 0.09 instead of 0.12 to 0.14. A batch goes to a worker only if it follows another within 1 ms, so a slower stream has no further wake-up.

| hit through the mount | GB/s | CPU |
|---|---|---|
| Before | 2.5 | 1.47 |
| With the changes above | 2.3 to 2.5 | 1.39 to 1.50 |
| **And 2 loaders** | **2.8** | 1.26 |
| 4 loaders, still on 5 cores | 2.9 | 1.18 |

| other cases | before | now |
|---|---|---|
| Hit through S3 | 2.14 (1.62) | 2.29 (1.51) |
| Hit through `get`, to tmpfs | 2.80 (1.68) | 2.70 (1.71) |
| Cold `cat`, in two clusters | 2.14 (1.33); 1.85 (1.61) | 2.04 (1.37); 1.73 (1.73) |
| Cold mount, in two clusters | 1.49 (1.86); 1.47 (2.09) | 1.37 (2.24); 1.41 (2.54) |

**Where the cores are the limit, a cold read is 4% to 8% slower.** Those rows and `get` keep all 5 cores busy, and the holders take 0.9. The hand-overs cost about 0.1. The peer also admitted more of the file,
550 to 950 MiB instead of 360 to 750, which costs 0.3 for each GB and up to 1.1 in pages that the guest's host must fault in. What a cold read gains on idle cores was not measured.

`get` is at the roofline of tmpfs: a C program that only writes reached 2.6 to 2.7 GB/s on 4 cores ([fast-read-paths.md](fast-read-paths.md#get-and-pipes)). Allocating the file's pages takes 1.05 of its 1.7.

## Who verifies

Nothing changed: the client copies a block out of the shared memory, verifies that copy against the index's hashes, and only then decrypts it. The plaintext stays in the client's private memory.
Blocks that enter the client's own cache, from which other readers get them, are not decrypted there.

| not built | saves | why not |
|---|---|---|
| The client trusts the peer's hash | 0.17 | A storage peer is trusted only with chunks, and a cache file can be corrupt. |
| The peer does not hash | 0.17 | It must know a bad source to choose another, and it passes the blocks on. |
| The peer receives into the shared memory | 0.12 | Blocks arrive out of order and serve several users, so each client could read or change those of the others. |
| The client verifies in the shared memory | 0.08 | The peer could change a block between its hash and its decryption. |
| The client reads a hit from the cache's file | 0.2 | A capability can exclude blocks of a chunk, and a descriptor outlasts a revocation. |

## What stands in the way

The goal of 1.65 for a cold mount is below the sum of the steps that remain: 0.62 for the peer's fetch, 0.12 into the shared memory, 0.29 for the client's copy, hash and cipher,
0.2 for the replies, and 0.55 for the page cache and the `read`. That is 1.8 without admission.

On this guest, which returns free huge pages to its host, the new huge page of `cat` into a pipe sometimes costs 1.1 instead of 0.1, in one thread. In 6 runs of a C program that method had 1.1, 3.9, 3.9, 4.7, 5.2 and 10.9 GB/s,
a second pipe 2.5 to 3.7, and `write` 1.4 to 1.9. It was kept.
