# What the fixes cost trees of small files

**Problem.** Since [`check` counts copies](bugs/check-ignores-lost-chunks.md), a development build took 4 s instead of 0.4 s for 10,000 files. A repeated `put -r` seemed twice as slow.

Measured in seconds, as medians of 3 alternating runs: 6,000 files of up to 100 bytes, 10 peers on tmpfs, 13 cores of a busy Zen 5 guest. Each binary had its own cluster.
**Both releases need the same build.** Beside the packaged 0.3.0, a build without LTO looked 20% to 40% slower in every command.

| | 0.3.0 | before | with batches | and 8 times as many files in progress |
|---|---|---|---|---|
| `check` | 0.33 to 0.36 | **1.30** | 0.77 | **0.36 to 0.39** |
| `put -r` again | 1.02 to 1.17 | 1.32 | **0.44** | 0.44 to 0.48 |

`get -r`, a repeated one, `sync` with nothing to do, single small files, and 60 files of 0.5 to 3 MiB had not changed.

## Batches

Each file cost a query, a lookup and a call to each holder, although 64 files share a segment. Concurrent files of one chunk now share one round.
A batch only confirms. A file that it does not confirm takes the whole search alone, so a lost or different chunk does not change the result of its neighbors.

The first version had 4 batches at a time, of any size. `test_repeated_put_stores_nothing_again_on_slow_disks` failed: a holder reads the chunks of one call in turn, so 16 reads of 2.5 s
exceeded the call's timeout, and the holders counted as silent. A batch now starts with one file and grows while batches end within 0.5 s. A full one starts at once, so slow disks get the same concurrent calls as before.

## A first `put -r`

The open of each file had moved to the blocking pool, because it may write the file back. Each hop to that pool costs two wake-ups. The second hash of a file of one block no longer takes one.

| 8,000 files, 5 runs | 0.3.0 | before | now |
|---|---|---|---|
| Seconds | 1.98 | 2.34 | 2.15 |
| The client's core-seconds | 2.55 | 3.65 | 2.79 |
| The peers' core-seconds | 11.2 | 13.7 | 13.0 |

The last column includes other changes to the write path. The peers' extra 16% were not profiled.

## Independent test

A model that had not written the change removed or truncated every copy of 26 among 1,500 small files, in 4 rounds, of which 2 also deleted 200 other files meanwhile.
`check` named exactly those 26 in both of its rounds, and `put -r` restored them in all 4.
A copy with one flipped bit in its content counts as live until a read or the scrub finds it, as before the batches: the holders compare stored hashes.
