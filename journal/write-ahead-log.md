# A write-ahead log for the index

## Problem

Every sync of a voter was a durable commit of redb, which copies the path to each changed leaf. A trace had shown 65 KiB in 14 scattered writes for
one `unlink`. In a volume of a million files, `measure_index_writes` found 80 KiB in 17 writes. The target was 8 KiB, checkpoints included.

## Options

| option | verdict |
|---|---|
| `raft-engine` 0.4.2 | Not built. It is made for many groups, but its source has 15,400 lines and 27 dependencies, lists its directory past its `FileSystem` trait, recovers on a thread pool and reads the clock. The simulator could not drive it. Idle groups need its own rewriting, and tying it to the state file would still be our code. |
| `okaywal` 0.3.1 | Not built or evaluated beyond its registry entry. It would replace only the page format, about 200 lines, and none of the scheduling. |
| Our own segments as the only copy of entries | Not built. An idle group pins a segment until its entries are rewritten, and the rollback to 0.2.0 needs the table of entries anyway. |
| Our own ring as a redo log of redb (chosen) | A checkpoint stores everything, so nothing pins the ring, and the formats below level 3 are the case "no log". Each entry is written twice, which costs about 0.2 KiB. |

Decisions within that:

- **Three kinds of change are logged:** entries, promises and applied positions. Any other write makes the next sync a checkpoint. That is the default, so a new kind of write is safe.
- **Applied positions are replayed.** Raft would apply the entries again by itself. But the rules for old disks read the root group's applied state when the database opens, and
  would have seen a state that is thousands of entries old.
- **A frame has whole pages.** Packing frames would let a torn write damage an acknowledged one, and the disk writes 4 KiB either way.
- **The ring is filled with zeros as it grows,** so the first 2,048 commits of a file cost up to twice. A restart keeps the file, and only changes the log's ID.
- **Checkpoints run beside frames.** All voters reach the limit at the same entry, and up to 24 MiB of scattered pages would have stalled them together.
- **A mismatch of the two files is corruption,** although the state file alone is a valid old disk. Three old disks can silently roll an index back; three empty ones stop the recovery.
- **A damaged last frame without a confirmation is a torn write.** Checksums for each sector could tell a flipped bit from a tear, but only if disks never garble a sector in a power cut. If they
  do, every voter would discard its index at once.
- **A disk that is short of space has no log.** Otherwise a voter could acknowledge writes for whose checkpoint, or replay, it has no space.

## Results

Measured with release builds, on tmpfs and 3 cores of a guest with a load average of 50 to 80. One run each, with 3 voters, a million files and 10,000 removals.

| a voter's cost of one `unlink` | before | the log | and ordered nonces |
|---|---|---|---|
| In the order of the listing | 80.2 KiB, 16.9 writes | 11.1 KiB, 1.36 writes | 7.2 KiB, 1.12 writes |
| At random | 104.7 KiB, 24.5 writes | 23.6 KiB, 4.32 writes | 17.9 KiB, 3.23 writes |
| fsyncs | 1.01 | 1.00 | 1.01 |

The outcome of each request is stored under its nonce, so a random nonce changed a page of its own in every checkpoint. A nonce now starts with the index's sequence number.

**Random removals miss the target.** A file has a record by its name and one by its version. Among a million files, a checkpoint rarely has two removals in one leaf, so two pages and the frame
give [at least 11.4 KiB](#why-a-random-removal-cannot-reach-8-kib-in-a-b-tree). The rest is probably branch pages. Less would need a log-structured state, or checkpoints that are about a hundred times as far apart.

| median warm write, 9 voters, three alternating runs | ms |
|---|---|
| 0.2.0 | 2.44, 2.61, 2.40 |
| Before | 3.74, 3.27, 2.90 |
| With the log | 2.23, 2.43, 1.83 |

The median `stat` of those runs was 0.95, 0.77 and 0.86 ms in 0.2.0; 1.16, 0.82 and 0.86 before; and 1.08, 1.33 and 1.01 with the log. Its path did not change, and the difference was not investigated.

While a Raft snapshot is open, redb reuses no page that a checkpoint has stored. It does reuse the others, but only once the snapshot's own state is in a checkpoint. Over 1,000 commits a source
grew by 11.7 MB with the log alone, and by 0.8 MB with a checkpoint after the opening (simulated). The growth still follows the amount of changed data.

`measure_voter_replacement` with 200,000 files, one run beside other tests: a follower with cold reads was replaced in 5.4 s without an election, and a former voter needed 14 MB of log after 100,000 changes.
Behind 30 Mbit/s and beside 5,300 writes/s, one Raft snapshot sufficed, in 152 s. Most voters' files then had 371 to 375 MB, and the two largest 402 and 521 MB. That run has no counterpart without the log.

With 2,000 groups on a peer, one commit in each took 2 fsyncs, the log stayed at 8 MiB, and opening the database with its replay took 0.2 s (simulated disk, debug build).

## What failed

- The confirmation first had an fsync, which broke the rule that an idle group makes none. It is now an unsynced page that the next frame overwrites.
- A confirmation first was an ordinary empty frame. A copy of a running peer's log could then have it in place of the frame that overwrote it, and the replay skipped that frame.
- The file first grew in steps of 256 KiB, and a disk that was short of space kept it. Two tests of freed space noticed.
- redb truncates its file after its last fsync, so a compaction's result stayed in the queue once no second sync followed.
- A replay fills redb's cache. The tests of cold reads now restart a peer twice.

## Checks

The simulated disk now fails in the middle of a job, and stores any subset of the unsynced pages and sectors. It also garbles sectors of the log.

Each of these changes fails a test: no fsync of a frame, no logged promise, no logged applied position, no checkpoint for other writes, a ring that overruns a stalled checkpoint, a checkpoint that names
a log before its first page is durable, no checkpoint at a close, and none after the opening of a Raft snapshot.

Of the simulator's seeds 10000 to 10999, one left a small index unavailable before the change, and one after it. None failed a safety check. Those two, and two seeds of an earlier commit, are known limits:

| seed, at commit | cause |
|---|---|
| 10262, e9c0c11a | Retirements shrank the group to 4 voters, of which two were then restored to images without its log. |
| 10414, e9c0c11a | Retirements shrank it to 5 or fewer. One voter was restored without the log, and its disk stayed read-only. |
| 10688, 2b47c17b | Two of 3 voters had disks that stayed read-only. |
| 10858, with the log | Retirements shrank it to 4, and one voter was restored without the log. |

A group of that size needs every voter for a recovery, and in a large cluster a peer without the log does not count, because a healthy peer lacks it too.

## An independent review

The review checked that no acknowledged entry or promise is lost, that a crash never leaves files that count as corrupt, that 0.2.0 opens the database before `upgrade finalize`, and that a
lost log is detected. It found no loss without damage to the files, and three defects with it:

| defect | fix |
|---|---|
| A close skipped its checkpoint while a write job waited for its thread. A busy voter whose log was deleted then discarded its index. | The close runs that job's writes. |
| If all voters lost the log after a crash, their intact state files could never be opened again. | `heronfs salvage`. |
| A second discard, of a database without any index, overwrote the files of the first. | Such a database is deleted instead. |

For the second, opening the state file automatically was rejected for the reason above: three such voters could roll an index back silently. A checkpoint after a minute without writes would
bound what a salvage lacks, which is now everything since the last checkpoint, however old. It was not built, because it breaks the rule that an idle group makes no fsync.

Real peers ran beside four writers of `mkdir`, with 5 to 7,000 commits between faults. In each run, every acknowledged name was listed at the end, and no voter discarded its index:

| fault | voters | rounds | acknowledged writes |
|---|---|---|---|
| `kill -9` of all voters or of one | 3, and 9 | 32, 16 | 52,192, 27,747 |
| SIGTERM to all, and then their logs are deleted | 3 | 30 | 56,606 |
| The logs are deleted under all running voters | 3 | 10 | 25,727 |
| Another program keeps an 80 MiB tmpfs full, then `kill -9` of all. Reads worked after each restart on the full disks. | 3 | 9 | 20,154 |
| Alternation between 0.2.0 and this release, then `kill -9` of all within 10 ms of the first `index.wal` | 3 | 9, twice | 12,324, 18,565 |

`database/crash_tests.rs` drives the database without Raft, with entries of up to 10 MiB, stalled jobs, full disks, failed fsyncs, compactions and torn writes. 2,700 seeds of its first version and 600
of the present one passed. Of six deliberate bugs it detects five; a ring that overruns a stalled checkpoint fails only `full_log_waits_for_a_stalled_checkpoint`.

Two mechanisms had no test that failed without them: a close after an error must store nothing, and a checkpoint must complete the sync of a frame that found no space.
`voter_replays_its_log_after_a_failed_job` passes without the first, probably because redb itself refuses to commit after a failed read. Both have a test now.

Ordered nonces were checked only by reading: a call forms its request ID once, its abort uses the same one, and 96 bits stay random.

## `heronfs salvage` by experiment

All 3 or 9 voters were killed after 15 writes, and discarded their index for a missing log. Logs were then absent, whole on one voter, swapped between peers or damaged in one bit.
Each run continued from a prefix of the writes, and every listed file and 20 later ones had the right bytes. Two things were wrong:

- A log that was put back as `index.wal` was ignored, and the next start overwrote it. It is used now.
- The manual said that one whole log restores every write. Among 9 voters that lost 3 of 18 writes when that voter had lagged, and all 15 when it started 12 s after the others. It now names the majority and the order.

## Why a random removal cannot reach 8 KiB in a B-tree

The physical bound is 4 KiB: an acknowledged commit needs one durable page. The rest is a bound of this design, and of any state that is updated in place.

If `k` removals between two checkpoints fall uniformly on `L` leaves, they change `L * (1 - (1 - 1/L)^k)` of them on average, which is at least `k * (1 - k / 2L)`. Here `k` is at most 1,536.
A leaf has at most 40 records by name or 160 by version, so a million files have at least 25,000 and 6,250 such leaves. A removal then changes at least 0.97 and 0.87 of a page, which with its
frame is **11.4 KiB**, and tends to 12 in a larger volume. The record by name alone gives 7.9 KiB, before any branch page or retained version.

| part of the measured 17.9 KiB | KiB | what would reduce it |
|---|---|---|
| The frame | 4.0 | Nothing. A shorter write still changes a whole page of the kernel's cache and of the disk. Concurrent removals share it. |
| What a removal in order writes too: the entry, the outcome, the retained version and their queues | 3.2 (measured) | Smaller records. |
| The two leaves | 7.4 or more (calculated) | Only the options below. |
| The remainder: branch pages, and the scattered insertion of the retained version by number and by path | 3.3 or less | A ring of twice the size would save up to half, for twice the replay and 8 MiB more on every voter. |

A later run gave 6.9 KiB in order and 18.8 at random. The remainder grows with the volume. Among 50 million files with many retained versions, those two insertions and the lowest branch pages are rarely shared either, which gives about 30 to 40 KiB (calculated).

These options are calculated for a million files, with about 35,000 leaves of names and versions:

| option | KiB | cost |
|---|---|---|
| Removing the record by version only when the retention ends | about 12 | It moves the write to the expiry. |
| A table of tombstones, merged in key order once it has 38,000 | about 13 | A second lookup in every read. It grows with the square root of the volume. |
| Checkpoints after 35,000 removals instead of 1,536 | about 8 | 140 MB of changed pages in memory, and a replay of 45 s. At 50 million files, 50 times that. |
| A log-structured state with several levels | about 5 | Another storage engine, with its own checksums, Raft snapshots, scrub and simulation. |

None was built. `rm -r` and the mount remove in the order of a listing, which meets the target.
