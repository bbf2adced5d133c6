# One streaming engine for trees, and `sync`

## Problem

`put -r` and `get -r` had separate walks and reread every file in each run. `get -r` kept every directory in memory, and `undelete -r` and `restore -r` kept the whole tree: 371 and 468 MiB
for 300,000 files. A `put -r` loop beside an instrument stored truncated movies, and the completion marker before them.

## Decisions

| subject | chosen | rejected, and why |
|---|---|---|
| The walk | A merge of two listings in the index's key order. `check` and `checksum` use it too. | A lookup for each file: one round trip each, and it cannot find extra entries. |
| Long lists | One `SpillMap`, a sorted map that moves to redb at 2 MiB. The selection of `undelete -r` kept its algorithm and its tests. | Compact records in memory: about 50 bytes for each file (estimated), so still linear. An external sort: the selection needs random lookups. |
| Errors of its file | They end the process, like a failed allocation. Every command resumes. | A `Result` in each closure of the selection. |
| Finding changes | Repeated walks. | inotify sees no writer on SMB or NFS, and nothing in a volume. |
| A complete file | Unchanged by this process's own clock, not open for writing, and unchanged when the upload opens it. | The modification time alone: a copy can keep an old one, and a server's clock can be late. |
| Markers and removals | They need two passes. A walk can list `a/`, miss a file that is then written or moved there, and still find the marker in `z/`, or miss the moved file's old path. | A comparison of the marker's time with the start of the pass, which involves two clocks. |
| A marker's scope | Its directory tree, and every file that changed before it. | The whole tree: the next run would withhold it for ever. Its directory alone: a marker in `logs/` would precede `data/`. |
| An unmounted source | Refuse a source without files, and remember mount points in a local record. | Emptiness alone misses a nested mount and a stray file. Never emptying a directory refuses ordinary removals. A record in the directory's metadata would make it an S3 marker. |

## Measurements

`tests/benchmark_trees.py`, release build, tmpfs. The 3 peers and the command shared 2 cores of a host with a load average above 100 on 32. 98% of the files are empty.

| 300,000 files, one run each | before | after |
|---|---|---|
| `put -r` | 31.9 s, 23.6 s of CPU, 56 MiB | 43.3 s (beside a compiler), 25.5 s of CPU, 41 MiB |
| `get -r` | 18.0 s, 26.0 s of CPU, 30 MiB | 18.8 s, 26.2 s of CPU, 43 MiB |
| `undelete -r` | 122 s, 32 s of CPU, 371 MiB | |
| `restore -r` | 119 s, 29 s of CPU, 468 MiB | |

[docs/performance.md](../docs/performance.md#large-trees) has a million files. `get -r` gained no memory in this tree of few directories; its queue of jobs costs 13 MiB.
`undelete -r` took 557 s and 173 s of CPU there, while other tests used the same cores. That is 173 µs for each file against 107 before: the price of the temporary files.
`restore -r` was stopped after 74 s, when its plan was complete and its writes had begun, because the cluster reached the space that the run was allowed.
A dry run on one directory of a million names of 72 bytes took 11.8 s and 39 MiB.

The instrument test ran for 600 s: 774 files in 4 runs, 72 faults of 2 or of all 7 peers, and one SIGKILL of `sync`. Each marker was the last commit of its run, no file that was
open had a partial version, and `check` passed. The other 161 of the 935 versions are of files that were closed during a pause longer than `--min-age 1s`, such as the log.

One build with ten guards removed failed 14 of the tests in `tests/test_sync.py`, and the instrument test. b3sum 1.2.0 and 1.8.9 accept the manifest.

## What went wrong

- The first download hung: `select` keeps a finished stream, which held the sender of the other one.
- A large `undelete -r` failed if `cache-dir` did not exist. No test had a tree large enough to need a temporary file.
- `--watch --checksum` compared only in its first pass. If that comparison failed, the next pass skipped the file and wrote the marker. The comparison now repeats until a pass has no failure.
- A downloaded marker was named before the directories of its data were fsynced.

## What stands in the way

- A `sync` with nothing to do uses 6 s of CPU in 13 s. It fetches one page at a time, and the leader shares its two cores here. Parallel ranges of keys were not tried.
- `undelete -r` and `restore -r` send a `stat` and a `Copy` for each file, about 2,500 a second, against 9,400 for `put -r`, which batches its commits. A batch needs a fallback for a file without copies.
- With `--at`, all renames of the volume since that time are in memory.
