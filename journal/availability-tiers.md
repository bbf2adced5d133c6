# Availability tiers

[availability.md](availability.md) showed that a weekend makes hundreds of files unavailable in 0.2.0. [The architecture page](../docs/architecture/availability.md)
has the design. **The classes of peers are assumptions;** no campus was measured.

## Results

Simulated with `heronfs-sim campus outage KIND`: 4,000 peers, 24,000 files, 200 volumes, and the setting on the 35% that are always on. Each value is one seed.

| scenario | 0.2.0 | with tiers | target |
|---|---|---|---|
| Weeknight, expected files | 0.31 | 0.00017, 0.00016, 0.00012 | 0.01 |
| Weekend: files, volumes, repair | 254, 0, 10.7 TB | 0 (0.007 expected if instant), 0, 0.067 TB | 1, 0, 0.2 TB |
| Its return settles | not run | 89 s, with no later pull or drop | 900 s |
| Holiday: expected files; settles | 1,600; 23 minutes (modelled) | 2.6, 3.1; 658 s, 871 s | 20; 900 s |
| Weeknight and 4 buildings, expected files | 10.1 | 0.03, 0.67, 0.13 | 1 |
| Random night, expected files; moves | 0.039 | 0.035, 0.076, 0.022; none | 0.2; none |
| Power cut, **1,000 peers** and 6,000 files: files; volumes | | 1, 0, 0; **11, 3, 12** | 1.25; 5 |

The power cut's 8 hours are compressed to 20 minutes, and its full-size run was not finished. Three further runs with 20 files had 0, 2 and 9 unavailable volumes,
exactly those with under 7 running voters, and expected 2.8, 4.0 and 4.5. The counts vary that much because neighboring groups share voters.
The rows ran on successive commits: the weeknight, the weekend and the first holiday before the last three changes of the rank below, and none after the last.

Measured: `testbed/mass-failure` lost no volume and no file in seeds 1 to 5, against 26 of 100 volumes in 0.2.0. In a cluster of 24 processes that 0.2.0 had written, nothing
moved while 4 peers had that release. After their upgrade, 2,611 chunks moved in 180 s, and then none. Counts stayed at 5 or 6, and `fsck --only-always-on`
went from 24 unreadable files and 2 indexes to none. With `--timeout 10m`, `cat`, `put`, and a mount's read, write and listing waited 150 s for all peers to return, and were correct.

## Twelve weeks, and the costs

Modelled with `heronfs-sim campus weeks`, before the last three changes of the rank. Ranges are over 3 seeds, and 8 in the first row. Files are expected values if the outage
were instant, which bounds a real one.

| campus | first pass, TB | moves in the worst week, TB | weekend files | holiday files |
|---|---|---|---|---|
| With the setting | 0 | 1.0-1.7 | 0.02-1.3 | 19-143 |
| Upgraded: written without tiers | 106-108 | 1.1-1.9 | 0.03-0.18 | 28-271 |
| The same without any setting | 50-56 | 2.6-**3.7** | 0.13-0.62 | 304-779 |
| Written on day one, with the setting also on 10% of the other peers | 28-30 | 1.5-2.6 | 0.04-0.19 | 39-223 |
| 15% always on | 0 | 1.5-1.7 | 6.5-12 | 3,000-3,400 |
| Disks of 200 GB instead of 360 | 0 | 0.6-1.1 | 3-114 | 450-1,860 |
| No habits | 0 | 0 | 15, as on any night | 15 |

After these weeks, the power cut has 2 to 10 files, so it misses its target in some rings. The peer with the largest first pass gives up 127 GB, which takes 17 hours.

**Fast readers.** A file has 58 distinct holders among 4,000 peers with and without tiers, and 42 instead of 49 among 160. The always-on peers have about twice their
share of the copies (calculated), and of the reads.

## What each part gains

| without | effect (modelled) |
|---|---|
| Moves, after an upgrade | 468-694 weekend files instead of 0.03-0.18, and 14-15 TB of repair a week instead of 0.1-0.3 |
| Moves, with the setting from the start | 0.11-1.4 weekend files instead of 0.02-0.12 |
| The guard, on a campus without habits | 13 TB of moves a week, and disks at 85% instead of 38% (one seed) |
| The space limits, with 200 GB | 71-280 weekend files instead of 3-114. With 360 GB they change little. |

## Decisions

- **The guard is a ratio of variances.** A fixed standard deviation of 5 nights would take the noise of a one-week history, scaled to 28 nights, for habits (calculated: 5.8).
- **A move reuses the guest flag.** That covers partial drops, lost messages and a target of 3 copies without a new message.
- **Luck moved too much.** The first rule moved 3.9 TB a week without settings, and 7 TB in the worst week: a peer that is usually on has a perfect month 4 times in 10, attracts
  copies, and is demoted. A segment that lacks only one copy, and has it one tier lower, now stays: 1.9-2.3 TB a week, and with settings 0.8-1.2 instead of 2.5. Other rules are
  [compared below](#power-cuts-at-full-size-and-the-moves-without-settings).
- **Four buildings missed the target on average,** with 0.7-1.4 files over all choices of buildings. Ranking by tier where the best copies share a zone gained a tenth, less than I expected.
  The larger cause was that the emptiest disks are those that are mostly off, so they often got both other copies. Allowing them one gave 0.4-1.0 in 6 seeds.
- **Uploads with slow targets scatter a segment.** Spare targets were then of any tier, a surplus dropped partial copies first, and moves counted a partial holder as whole.
  All three now go by the tier for each chunk. Only unit tests cover that.
- **A mass absence counts long absences,** so its threshold can be a fifth. A third alone would miss a ninth of the neighborhoods on a weekend of 43% (calculated).
  Peers that are reinstalled with new IDs look absent too, so a fifth of the campus at once delays the refill to 18 days.

## Power cuts at full size, and the moves without settings

**The power cut.** One run of 4,000 peers (seed 1, 21 minutes of CPU time) had 7 unavailable files and 2 volumes, with 5.2 and 4.4 expected. With 4 copies on peers that really are always on, 0.3 files would be expected.
The model's breakdown after 12 weeks has two causes:

| segments | expected files: ring 1, 2, 3 |
|---|---|
| In swarms with at most 2 always-on peers | 6.7, 0.8, 0.4 |
| With 4 copies on peers that have the setting, of which some have changed their habits | 1.0, 1.1, 0.9 |
| With fewer for a lack of space or zones | 2.5, 1.0, 0.9 |

| change (modelled, 3 rings) | effect | kept |
|---|---|---|
| 5 nights off override the setting, not 10 | The second row halves. Files: 10.2, 2.9, 2.1 become 9.2, 2.3, 1.6. The weekly repair falls by 25% to 40%. | Yes |
| Voters rank by the setting before the ends of the list, and by nights off | Expected volumes (simulated): 4.3, 6.1, 3.5 become 3.9, 4.7, 2.8 | Yes |
| Space limits of 80, 74 and 65% | 3% to 18% fewer files, but 2 to 3 times the weekend's files with disks of 200 GB | No |
| Space limits of 72, 58 and 45% | 17% to 47% more files | No |

With both changes, five simulated rings expect 2.3 to 4.9 files (mean 3.1) and 2.7 to 4.5 volumes (mean 3.4). So the target holds on average, and a single power cut exceeds either count about one time in ten to eight (calculated, if independent).

Three full runs with both changes (e0809f96, 8 hours compressed to 20 minutes) had **20**, 0 and 0 unavailable files, with 4.9, 2.7 and 2.3 expected, and 2, 3 and 2 volumes. So the files are not independent, probably because one swarm's
segments share their holders, and the mean of 6.7 misses the target. A run without the compression was stopped after 66 minutes of CPU time.

Nothing but the setting predicts an automatic start, so the first row needs more always-on peers in each swarm. A second ring position for each would make a swarm with at most one 200 times rarer (calculated). It was not built:
it doubles their neighbors, moves data at each change of a tier, and the default token allows one position.

**Weekend repair.** 24 draws of 1,000 peers had a mean of 0.018 TB, which is 0.07 TB at full size. Two exceeded a quarter of the target, with 0.065 and 0.089 TB, and the slowest settled in 211 s. Each of 18 returns settled within 246 s, with no later pull or drop.
The time follows the readers, because a chunk with 2 copies is repaired behind them. With 300 jobs on 1,000 peers, four times the campus's density, the same draws took 2.5 to 3 times as long. That probably explains an earlier run of 1,160 s, which was not reproduced.

**Moves without settings** were largest in the weeks after the first pass, as one lucky peer after another was promoted and attracted copies. Ranges are over 2 or 3 rings.

| promotion | a segment stays with this many best copies | worst week, TB | weekend files | holiday files |
|---|---|---|---|---|
| 1 night off in 28 (before) | 3 | 2.6-3.6 | 0.13-0.61 | 300-770 |
| And 2 in 56 | 3 | 3.6-5.2 | 0.03-0.45 | 90-430 |
| 1 in 28 | 2 | 2.1-2.3 | 0.41-0.99 | 650-1,210 |
| And 2 in 56 | 2 | 2.4-3.0 | 0.15-0.63 | 240-650 |
| **And 3 in 56** | **2** | **2.2-2.7** | 0.22-0.72 | 340-820 |
| And 2 in 56 | 1 | 2.1-2.3 | 0.44-0.91 | 520-1,020 |

I expected a stricter promotion to move less. It moves more, because fewer segments count as covered.

**An upgrade,** measured again with these rules: 24 processes of 0.2.0, of which 8 then got the setting. Counts stayed at 5 or 6, each of 240 chunks had 4 always-on copies 119 s after `upgrade finalize`, and nothing changed in the next 120 s.

**Scattered segments** now merge. Merging before the moves to better tiers moved chunks twice. With one move for each peer, 14 of 400 random segments stayed scattered, because a mover had got a part back; with 4, none did.
A partial holder also lost the refill to a new peer in swarms that have under 4 peers of the best tier.

## What a second test found

**A mover could drop and pull the same chunks every 2.5 s, for an hour.** It lost its guest flag with its last chunk, and so competed for the refill. It won if the receivers' downlinks had become busy,
or in a scattered segment. Its offer was still open, so it dropped again. That failed 3 of 300 seeds of `heronfs-sim --packs`, and 2 of 200 random scenarios in virtual time:
8 to 36 peers, targets of 3, 4 and 6, scattered packs with deletions, tiers that change every 20 s, disks of up to 92% and large peers. A mover now keeps the flag, and a pull ends its offer. All 500 further scenarios then settled.

A further weekend of 4,000 peers (seed 7, before that change) had no unavailable file or volume and 0.046 TB of repair, settled in 70 s, and took 3 minutes of CPU time. So it had no repair storm.

A move's pace counts every chunk as whole, so a pack of 64 tiny files takes the 128 s of a full segment (calculated). That was left.
