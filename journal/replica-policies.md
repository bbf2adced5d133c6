# Replica control at 4,000 peers: policies, and what the scale runs changed

Unless marked as measured, every figure is simulated with `heronfs-scale simulate`: the product's `PeerCore` on 4,000
peers, 24,000 files (60 TB), 300 readers, and 800 silent departures within 600 s. "Time to 3" runs from the last
departure until every chunk with a live copy has 3; the run stops counting at 300 s.

The first sections used two earlier link models. [The third link model](#the-third-link-model) and what follows it have the
current figures, which are not comparable with the earlier ones unless a table has both products on one model.

## A wrong link model, and what it affects

The simulator needs a transfer's duration when it starts. The first model used the rate limit of that instant. A read that
occupied a source for 2 s therefore gave the 35 transfers queued meanwhile the 4% floor, and blocked the source for 30 s. The
second model (commit 81073cf) queues at the idle rate and charges the time that readers actually take. It is optimistic when
a link becomes busy, because the lost time delays only later transfers, never those already queued. I first put that at one window
of 8 chunks at most, which a review showed to be wrong. At a share s of the idle rate, the error is about 8(1-s)/s chunks: about
110 at the 4% floor, where s is 4/60 (calculated, not measured). The second model's times are therefore too short on busy links.

Most seeds ran before I found this, so **the first model's times are too long, and it has too many unreadable files**. Traffic
and settling barely depend on the model. The rerun also includes the backlog limit and the last two fixes below.

| 40 buildings | Seeds | Repair | Time to 3 | Nights with an unreadable file |
|---|---|---|---|---|
| First model, commit f1243fd | 20 | 0.88-1.41 TB | 104 s to over 300 s (2 seeds) | 6: five with 1 file, one with 5 |
| Second model, commit 81073cf; all but seeds 14, 15, 17 and 18, which had no unreadable file before | 16 | 0.88-1.27 TB | 57-186 s | 2: one with 1 file, one with 5 |

Seed 16 has 5 unreadable files in both models, so the target of at most 1 is missed on one night of those run. It is
traced below. No chunk was lost in any run with witnesses.

## Policies

Flat network, equal disks, first link model.

| Policy | Seeds | Repair a night | Time to 3 | Unreadable files | Lost chunks |
|---|---|---|---|---|---|
| **6 copies, pull below 3** | 4 | 0.86-1.24 TB | 94-160 s | 0 | 0 |
| 5 copies, pull below 3 | 8 | 3.6-4.2 TB | 200 s to over 300 s | 0-4, on 4 nights | 0 |
| 6 copies, pull below 4 (random sources) | 2 | 7.0-7.1 TB | over 300 s | 0 | 0 |
| Naive, cancelling a pull when the count reaches 3 (random sources) | 1 | 2.6 TB started | over 300 s | 132 | 24 |

Pulling below 4 moves six times as much, and that traffic fills the same links as the urgent repairs. Five copies save a sixth
of the disks for 3.6 times the traffic and more outages. The defaults stay.

The naive rule in the table was half coordinated, because members cancelled their pulls. It still lost chunks: when 7 or more
finished together, all deleted. `Policy::Naive` now finishes the pulls that it starts. With the second link model and seed 1:

| Policy | Night | Morning | Pulls for each missing copy | Files unreadable at some time | Chunks lost for good |
|---|---|---|---|---|---|
| Default | 1.11 TB | 0.22 TB | 1.00 | 0 | 0 |
| Naive | 2.19 TB | 1.37 TB | 2.04 | 679 | 57 |

## What each change gained

| Change | Problem | Effect alone |
|---|---|---|
| Stable means 55% of nights, not 90% | With random departures a fifth of the peers have a perfect week by luck. "3 copies on stable peers" put a whole neighborhood's segments on the same three. | 400 peers, one seed: 11,278 chunks below 3 after 5 minutes before. Afterwards the first backlog drained in about 130 s (that run was stopped early). |
| Subscribe after the joining view is quiet | With a partial view a peer subscribed to most of the ring at distant peers. | Start of 4,000 peers: 5.4 GB and growing before, 3.5 GB after. |
| Send each pull to the source with the fewest outstanding | A random source made the fullest holder serve half of each of its segments. | Time to 3, seeds 1-4: over 300, 187, 217, 173 s before; 160, 119, 130, 94 s after. |
| Limit a peer's repair backlog | A guess: slow receivers hold claims. | Mixed. The two worst seeds: over 300 and 275 s before, 259 and 176 s after. Three others: 160, 119, 201 s before; 195, 122, 202 s after. Kept for the tail. |
| Wait 100 ms after a claim | Two peers with different views both finished a small chunk. | Measured: 46 pulls for 42 missing copies on 100 processes before; 1,471 for 1,464 on 4,000 after. The runs differ, so this is only an indication. |
| Release background claims at 85%, not 90% | Each of many claims saw room, and together they took the receiver above the offer limit. | Disks 4:2:1, seed 11: 1,004 pulls and drops in the 30 quiet minutes before; none in 5 quiet minutes after (with the second link model). |
| Pull the chunks of leaving holders first | They shared a queue with chunks that have one staying holder. | 60 peers, half of them leaving at once: 2 unreadable files before, 0 after. |

## Other scenarios

| Scenario | Seeds | Result |
|---|---|---|
| Morning, 40 buildings | 20 | In range 1-8 s after the last return, last change after 38-93 s, then nothing for 30 minutes, including a 20 s restart. Moving guests costs 0.15-0.31 TB. |
| Disks 4:2:1, half full (first model) | 14 | In range within 7 s; 13 seeds then quiet, and seed 11 as above. Time to 3 is over 300 s on most seeds, with up to 10 unreadable files: the large disks are the sources of most segments. Second model, seeds 1 and 11: 204 and 77 s, none unreadable, but 1.03 and 1.09 pulls for each missing copy. That ratio counts moves off disks that start above 90%. |
| Shutdown notice (first model) | 20 | No unreadable file. Time to 3 is over 300 s on 2 seeds. |
| Mostly the same machines (first model) | 20 | No unreadable file, 0.55-0.79 TB. Time to 3 is over 300 s on 2 seeds. |
| One of 40 buildings at once | 20 | No unreadable file, and no repair. |
| 15% laptops, 1,000 peers, 3 hours | 1 | 156, 29 and 15 GB an hour. None of 106,292 reads failed and none of 21,349 writes was refused. |
| 10,000 peers, 150 TB (first model, random sources) | 1 | 2.6 TB, no unreadable file, 284 chunks below 3 after 5 minutes. One write took 5.7 s. |

## The third link model

A transfer no longer has a duration at its start. Every 100 ms the running transfers get the bytes that the product's
`StormControl` allows at both ends, by class and then by age, and a source that grants nothing for 500 ms throttles the pull,
which moves on as in the daemon. To check it, I gave it the scenario of `testbed/transfers repair-idle` and `repair-busy`
(200 Mbit/s, one segment, four holders lose power, the 60% ceiling of that measurement):

| third copy after | measured | simulated, 4 seeds |
|---|---|---|
| Idle links | 21 s | 20-21 s |
| Every link busy | 146-152 s | 143-144 s |

A unit test then found one more error: the modelled counters of an idle host never changed, so storm control skipped samples and
noticed a reader up to 3 s late. Gossip is now added to them. The trials in the next two sections ran before that correction.

Two definitions changed with the model. `repair_tb` counts the bytes that moved, also those of cancelled pulls. It counted each
started transfer in full, which would now count a chunk again at every throttled attempt that moves nothing. And the times of
departures come from the scenario's generator. They came from the simulator's, so any change to the product drew another night.

## Seed 16: five files in 6 seconds

Commit 81073cf reproduces the 5 unreadable files, and so does the third model with that night's departure times. The segments
that the trace printed, three of the five, had the same last three holders, which lost power at 544.8, 547.0 and 551.0 s. The
first was detected after the second had gone, so one link had about 3.4 s for segments that need 2.3 s each, among others. With
all the changes below, the same night leaves 4 files unreadable. No rule that waits for a count below 3 can save them: with instant
detection and full links, the two holders could have sent 3.6 segments. Pulling below 4 would act earlier, for 7 TB a night.

What can be lowered is the chance of such a night. It is proportional to the time that chunks spend at two copies and at one,
which the report now has and which varies much less than the number of unreadable files. 1,000 peers, 10 buildings, seeds 1 to 3,
as minimum, median and maximum; each row adds to the row above it:

| change | chunk-hours at 2 copies | at 1 copy | time to 3, s |
|---|---|---|---|
| None, except the tiers of rank described below | 319, 477, 777 | 1.2, 1.3, 31 | 47, 56, 61 |
| 4 more pull slots for last copies | 309, 487, 765 | 1.1, 1.6, 32 | 41, 45, 46 |
| Ceilings of 85% and 90% instead of 60% and 80% | 207, 352, 552 | 0.7, 1.1, 19 | 11, 17, 21 |
| Weight with the third power of the free share | 228, 337, 540 | 0.5, 0.8, 17 | 11, 22, 22 |
| Backlog limit of 128 chunks instead of 512 | 188, 295, 505 | 0.6, 0.6, 20 | 12, 13, 49 |
| Busy peers wait 6 s for each rank (and the sixth power) | about the same | not comparable | 11, 14, 18 |

The slots gain nothing measurable; they stay because 8 repairs at the 4% floor would otherwise delay a last copy for seconds. The
lower backlog limit handed segments to busy peers, which need 54 s for one, hence the last row. A limit of 64 was no better. At
full size, seed 16 went from 1,748 to 1,127 chunk-hours at two copies. At 200 Mbit/s the unit model reaches only 70% with two
classes active, because one block is 6.5% of a sample and the foreground estimate crosses the idle threshold; at 1 Gbit/s it
reaches 85%.

## Uneven disks

Commit 21054b1 had replaced `counts_settle_after_a_night_in_buildings_with_uneven_disks` with a weaker test. Restored, it failed
with 2.56 pulls for each missing copy. Repair itself made 1.00. The rest were moves: placement had filled small disks to 95%
while large ones had 12%, because it ignored the size of the segment, did not tell 86% from 95%, and weighted by free bytes, which
favors an emptier disk too little. Now a peer that the segment would take above 90% comes last, and the weight is the capacity
times a power of the free share. The unchanged test passes with 1.001.

| power, with the new tier; 4,000 peers | equal disks: fullest (mean 25%) | 4:2:1, seed 1: fullest | 4:2:1, seed 11: fullest |
|---|---|---|---|
| 1 | 48% | 91% | 99% |
| 3 | 45% | 90% | 96% |
| 5 | 42% | 87% | 94% |
| **8** | 40% | 85% | 92% |

Seed 11 has a stretch of the ring with more data than room, so some moves remain: 1.093 pulls for each missing copy before, 1.032
now. A busy link now outranks a zone's first copy, because a move to a reader's host runs at 1% of the link.

## The cost of a run

The profile is flat: cache misses over 4,000 peers, at 3 to 8 microseconds an event. I expected to gain a factor of 3 or more and
got about 1.5: a night took 5.8 CPU-minutes without link-time optimization and takes 3 to 4 with it, on a loaded machine. Huge
pages (mimalloc, in both figures), a hash table instead of a BLAKE3 hash and a tree search for each gossiped record, and a start from stored
neighbors in ring order were not timed separately; the start went from about 88 to 48 s. Fewer background probes would save
about 15% of the events (calculated), but would lengthen the life of a wrong view. Not built.

## Results

Commit f8f067a, one binary, 40 buildings; docs/performance.md has the table. None of the 20 nights had an unreadable file.

- **Disks 4:2:1.** One of 4 seeds had 5 unreadable files, with 65 chunk-hours at one copy against at most 7 with equal disks.
  [Traced below](#why-several-files-fail-together).
- **Writes above 2 s.** Six runs had one: 2.3 to 2.5 s, and 8.1 s at 10,000 peers. I traced the one of seed 12. It is the first
  write of a new client, 16 s after all peers started and before any departure. [The cause](#writes-above-2-s) was found later.
- **One building, seeds 13 and 16,** exceed the limit on pulls with 2 pulls and no missing copy of the dataset. They are the fill
  of a file that was written during the outage, which the census does not count. The ratio now leaves such pulls out.
- **Real processes.** The night of 4,000 processes was not repeated: on a saturated machine the upload alone took over 14 minutes.
  A first `growth` run on that machine ended with a connection timeout of the harness's status call; the second, with less load, passed.

## Why several files fail together

**Calculated.** Of 236,000 segments, about 15 have all six holders among the 800 that leave, and about 4,400 fall to two copies. A
running peer leaves at a rate of λ = 0.00038 a second. A segment that stays at two copies for T2 and at one for T1 is lost with a
probability of 2λT2 · λT1. With 10 s and 8 s that is 0.1 files a night. If the losses were independent, one night in 200 would have two.

They are not, for two reasons that both come from choosing 6 holders among 16 neighbors:

- Three given neighbors hold about 17 segments together, and three large disks about five times as many. In a stretch of the ring
  where 10 of 16 peers have left, an eighth of those segments have no other holder. One outage there has about two more files.
- Such a stretch occurs on about one night in three, and T2 is ten times longer in it, because its few survivors must send everything.

**Traced.** `schedules/seed-16.csv` has the departure times of commit 81073cf, and reproduced its 5 files: one departure at 551.0 s
took them all. Seed 1 with uneven disks lost 6 files at three departures in one stretch. Four departures there each put 118 to 166
segments at two copies, and in such batches a segment waited 48 s for its first byte, against 3 s in small ones.

A trace of a similar stretch on 1,000 peers showed that the links were not even full. Three sources had most of the last copies.
Pulls that waited for them took every slot of every receiver, so five sources with work sent little for 40 s. Those last copies
arrived at 8% of each receiver's link, which still held all other repair at its floor. And both claimants of a last copy pulled it
at the highest class.

**A measure.** An outage is too rare to tune by, so a night now reports the time for which each peer was the sole holder of one
file, or of several, times λ. The next table has these rates for 1,000 nights. It is for 1,000 peers with 23% leaving, so that bad
stretches are frequent, as the mean of seeds 1 to 8. One stretch dominates each mean, so differences under 20% mean little.

| change | unreadable files | outages of two or more | chunk-hours at 2 copies |
|---|---|---|---|
| None | 317 | 51 | 465 |
| Uploads choose among 18 peers | 217 | 37 | 392 |
| **Uploads choose among 20** | 130 | 28 | 355 |
| **At most 4 pulls for each source**, with 20 slots, on 16 peers | 281 | 40 | 388 |
| That, and **a class yields only to the rate of higher ones**, and **one claimant pulls as last copy** | 252 | 35 | 382 |
| That, and a backlog of 512 chunks | 215 | 36 | 396 |
| All, with 20 peers and **a backlog of 256** | 126 | 24 | 301 |
| All, with **12 slots** and 3 pulls for each source | 117 | 20 | 312 |
| All, with a rank delay of 0.5 s | 118 | 22 | 294 |
| All, with the third power of the free share | 104 | 21 | 298 |
| Disks 4:2:1, no change | 305 | 51 | 589 |
| Disks 4:2:1, all | 113 | 22 | 385 |
| The same with a weight that ignores the capacity, third and second power | 130, 130 | 22, 20 | 351, 345 |

The changes in bold were kept. The wider choice has a price: an upload now uses the edge of the swarm, so every later join makes
guests, and about a fifth of the copies that are written during a night move in the morning (calculated). Pulls still prefer the nearest 8.

Not built: counting a suspected holder as gone would gain about 1 s of both times, a fifth of the risk (calculated), but a loaded
host is often suspected wrongly. A fourth copy for segments in a bad stretch would be needed only once in four times, and break
the limit of 1.05 pulls. **No rule that waits for two copies makes the rate zero.** In the uneven night, one segment's last three holders
lose power within 3.8 s.

**At full size the gain is smaller** than in that stressed table. Seeds 101 to 120 were not used for tuning; the old code ran the same
departures up to the last one.

| 4,000 peers, 20 nights | expected files in 1,000 nights | expected outages of two or more | nights with more than one file | files |
|---|---|---|---|---|
| Before | 171 | 33 | 3 | 10 |
| After | 115 | 19 | 1 | 3 |

So about one night in 50 still exceeds the limit, against one in 30. In seed 109, two departures in a bad stretch left 22 segments with
one copy, and the holder of three of them lost power 4.8 s later. The old seed 16 now has 1 file instead of 5, and the uneven seed 1 has 2
instead of 6. Placement changed, so in both nights these are other segments on the same peers. What remains is bound by the 2.5 s of
detection and by the survivors' links. Only an earlier pull or a seventh copy would remove it. (That was too
pessimistic: see [repair-order.md](repair-order.md).)

## Writes above 2 s

Every peer made its first blob check 15 s after its start, whatever the size of the cluster. After a mass start all of them asked
each volume's leader within 3 s, and the first write of the run queued behind them: 8.9 s among 10,000 peers when I repeated it, and
1.2 to 2.5 s among 4,000. A campus would see the same after a power cut. With the first check at a random time within the interval,
the longest write of the same 15 s among 10,000 peers took 0.03 s.

## 4,000 real processes

The upload of 33,334 files of 68 KiB took 464 s, on a machine that others used too. It is bound by the CPU time of all peers
together. At about 70 files a second, each file caused about 1,000 gossip messages (6 holders, about 25 subscribers, and updates for
the claim, each chunk, the end of filling and the digest) and 12 handshakes, because no two hosts of so large a cluster reuse a
transfer connection within its 5 s. That is 0.1 core-seconds for each file among 1,000 peers and about 0.35 among 4,000, where slower
uploads batch less and false suspicions add sweeps. The cost is for each segment, and on a campus it is spread over 25 machines, so I
changed nothing. Holding back the claim of a short upload would save at most a third.

That night had 1.27 pulls for each missing copy. The harness counted every drop since the start as a pull of the night, those of the
overloaded upload included, and now subtracts them. A later run of 1,000 peers had 12 such drops and a ratio of 1.007, so they would
have added 0.04. How much of the 1.27 they explain, and how much came from false verdicts at a load average of 2,000, is not known.
