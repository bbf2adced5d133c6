# Numbers after a restore

**Problem.** The 9 voters of a volume were restored from disk images while 31 other peers kept running. The index allocated the blob IDs
of the lost writes again. Old chunks counted as copies of the new files, and the right ones were dropped as surplus: of 60 files that
were acknowledged after the restore, 40 to 48 had under 3 right copies and 4 to 13 had none, while `fsck` reported 6. Version numbers, which
are also node IDs, ETags and cache keys, were issued again as well.

A restored voter cannot know that it was restored. What a restore always causes is a new generation, because each process start is a new
incarnation. So every generation must act as if it followed a restore.

| option | result |
|---|---|
| Start a random epoch in each generation, with the command of a forced recovery. It needs no new format. | Not built. Each power cut would end all locks, make every pending request's outcome unknown and suspend reclaim. A proposer that dies with that entry would return with a conflicting epoch, and stop the index. |
| A second kind of epoch in the blob ID, with a count for each | Not built. The suspension and the superseding of a forced recovery would need a map from these epochs to forced ones, which a state lacks for those of a lost log. |
| A random 64-bit start of the sequence | Not built. It is unique, but nothing orders the ranges, so `--confirm` could not tell the lost blobs from future ones. |
| A random skip of 2^36 to 2^44, as in a forced recovery | Only the fallback. The restored numbers are below the lost ones in half of the cases, and 1,000 restarts pass the 53 bits of JSON. |
| Numbers that are at least the Unix time | Not built. Every version would have 16 digits. After one forced recovery the counter is ahead of the clock, and each later generation needs the random skip. |
| **A skip in proportion to the age of the previous generation** | Chosen. The sum over any chain of lost generations is less than the one skip of the restored state, so its numbers are larger than all lost ones. They reach 2^53 after 285 years. |

The first design had a command of its own, which a new leader had to propose before any request. A field in each command, with the proposer's
generation, needs no state in the leader. A `Maintain` has it only once the voters' clocks have confirmed the time: a new leader starts from the time in
the log, and the skip would be a few milliseconds long.

A new volume skips no version numbers, so that they start at 2. Its leader logs one command at once, or an image of an empty volume would look new.

**Blobs that the restored index has never heard of** are unknown, not dead. A voter with the lost log may still hold the only index of those files.
`volume recover --confirm` deletes the record of the skipped ranges, which makes them dead.

**Two late voters.** With 7 voters restored and 2 started later, the lost log could have the greater generation, because the step was random.
The restored leader then yielded, and its acknowledged writes vanished. A generation is now at least the Unix time in units of 40 ms. That is a quarter
of a forced generation, so a forced recovery still exceeds every ordinary one. After a forced recovery the minimum has no effect.

## What each change gains

Real peers, one run each of the trigger above, with 60 files:

| cluster | files by their right copies, 20 s after the writes |
|---|---|
| Level 3 | None has under 3. |
| Level 2, every peer upgraded: only the comparison of content | All have 6. |
| Level 2, every third peer on 0.2.0 | 2 have 2, and 58 have 3 to 6. The old peers' chunks still count. |

`heronfs-sim --lost-log`, simulated:

| code | seeds that fail |
|---|---|
| Complete | 0 of 500, half of them restores |
| Without the skip | 28 of 60, by a blob ID that is allocated twice in a restore |
| Without the minimum generation | 6 of 60, by writes of the restored index that lose their copies |

**Limits.** Version numbers repeat if the image is of a volume that had no command under 0.2.0, or if the voters resume from a snapshot of their memory.
If the clocks return to the time of the image, and the lost log had a generation of its own, the two skips differ only by the timing of the starts: about one
chance in 10^4 for the version numbers of 1,000 writes, and in 10^7 for their blobs (estimated). The comparison of content ([reclaim.md](reclaim.md)) covers the blobs.

## An independent check

From reading, nothing needs small or dense numbers. Inode numbers hash the version, the markers of locks use bits 62 and 63, and the labels of deadlocks and the records of expired
locks take the node ID modulo 2^33 and 2^16. The JSON output stays below 2^53 for at least 512 random skips. Two narrow cases were not reproduced, and remain:

- An image from before `upgrade finalize` has no recorded generation. If the restored leader logs a command without a proposer first, the skip covers only the time since that command.
- If a generation is older than the random gap of a forced recovery, at most 204 days, both sides of a partition skip by their clocks. Their version numbers are then a million apart for each second between their recoveries.
