# One checker and one copy counter

The Rust harnesses had three history checkers with three formats: a register for each path in the simulator, a directory in
the fault runs, and generations on unsynchronized clocks in the benchmarks. They also counted copies in five places.

| option for the benchmarks' records | result |
|---|---|
| Search for a linearization, with each read extended by 10 s and the clock skew | Not built. The search is exponential in the number of concurrent reads, which is in the hundreds, and it names only one violation. |
| Keep their checker apart | Two formats and two statements of the freshness rule. |
| A rule without a search, on the common format | Chosen. It runs on every history without renames. The search is added where all times are from one clock. |

The old and the new check of those records were compared on 202,367 random records with 91,197 violations. The first
version missed a read of a path whose only write was refused. After the fix, the counts agree on every record.
Hosts still write their own JSON lines, which also hold timings and samples; `heronfs-workload` converts them.

`heronfs-check` is a crate of its own because `heronfs demo` uses it, and the simulator must not depend on real processes.

# Checks of the mount

Both were written from the model, without reading the mount's code. All figures are measured on a loaded machine.

| check | 8004884 |
|---|---|
| `differential`, 200 sequences of 60 operations | 128 fail, 78 of them at an acknowledgement. |
| `audit mounts`, 15 s with 6 faults | 599 of 1,461 acknowledged appends are missing from their log, and 503 lines are in a wrong one. |

The first generator spent many steps on `ENOENT` and `EBADF`, and 46 of 100 sequences of 50 operations failed on 8004884. It now drops most
operations that fail on the local directory. The first oracle was too strict in one case: it expected an `O_SYNC` write to save
dirty pages of a mapping elsewhere in the file, which Linux does not promise.

On the new mount, 10,000 sequences with 34,731 acknowledgements had one failure. Earlier partial runs had found three more.
All four are fixed; on 1f4154f the same 10,000 had no failure. Four histories with 54 faults had no violation.

| seed | defect |
|---|---|
| 432 | A close after an `ftruncate` to the unchanged length did not commit. |
| 1547 | A listing during the mount's own commit gave the file a new inode number. |
| 1913 | `copy_file_range` ignored `O_DSYNC`. |
| 7032 | For 1 s, another mount got `ENOENT` below a directory that was removed and created again. |

# The wait for 6 copies

A run of `weekend` did not end in 420 s. The fill was not stuck: with 19 files, 99.9% of the chunks had 6 copies within 10 s of the preload. But the uploads had scattered each segment over a median of 14 holders.
Tier moves and merges then drop a copy before they refill it, so 7% to 39% of the chunks had 5 copies in each of 12 samples. After 2 minutes the median was 11 holders, which extrapolates to over 5 minutes of moves.
The testbed waited for one sample with 6 copies of every chunk. It now waits until each chunk has had 6 in some sample, so the load starts while segments still move.

| measured once, saturated cores, seed 1, 9 index peers | preload | wait | reads, failed | slowest first read | p99 of rereads |
|---|---|---|---|---|---|
| 14 files, before uploads kept their tiers | 47 s | 7 s | 582, 0 | 1.46 | 0.96 |
| 24 files, at 63b54475 | 71 s | 28 s | 637, 0 | 1.18 | 0.99 |
