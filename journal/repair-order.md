# Fewer nights with several unreadable files

All figures are simulated, with `heronfs-scale simulate`.

## Problem

One night in 50 had more than one unreadable file ([replica-policies.md](replica-policies.md#why-several-files-fail-together)).
I had concluded there that only an earlier pull or a seventh copy could help. That was wrong by a factor of about 4: I had
looked at whether the links were full, and not at what they carried or at which peers shared the segments.

A file is lost for the night if its segment's last three holders leave before a copy completes. The chance is proportional
to the time at two copies (T2), times the time at one (T1). Several files go together if they had the same last holders.

## A cheaper measure

A full night takes 4 CPU-minutes, and one stretch of the ring on a few nights carries most of the risk. The trials therefore
used 80 peers, a fifth leaving, and a patch to the scenario that makes 13 of 28 consecutive peers leave; 48 seeds take 5
CPU-minutes. Besides the report's two estimates, which vary by about 10% between equivalent builds, the patch summed two steadier
figures: the seconds that segments spent at two copies, and the same for those that shared both holders with an earlier one.

## What the traces showed

- **The first chunks of a last copy finished last.** Pulls that were running when the second holder failed kept the class of
  a repair, which gets 4% of a link while last copies use it. One segment was safe after 12.6 s, although every chunk that
  started later had arrived after 2.7 s. The chunk-hours that I had tuned by hide this, because it concerns 8 chunks of 64.
- **A receiver waited 2.5 s for the ring's verdict** on a source that had stopped in the middle of its transfer.
- **Two last copies at one source took turns**, so both were safe after 6 s instead of one after 3 s.
- **In the worst stretches the sources were the limit**, about a dozen for 400 segments. Earlier repairs had put their copies on
  the same dozen, because pulls preferred the middle of the swarm.
- **Adjacent peers share the most segments.** With a uniform choice among 20, two peers at distance d share a number proportional to
  20 − d. The arcsine density comes close to the least sum of squares of those numbers, and needs no more neighbors.

## Each change alone

| change | files in 1,000 nights | outages of two or more | segment-seconds at 2 copies | of those, on a shared pair |
|---|---|---|---|---|
| None | 34.6 | 6.07 | 10,693 | 4,164 |
| A running pull restarts when its class rises | 31.7 | 5.64 | 10,513 | 4,072 |
| A suspected holder makes a last copy | 31.8 | 5.48 | 10,602 | 4,114 |
| Receivers probe their sources every 250 ms | 33.8 | 5.99 | 10,686 | 4,136 |
| Last copies go one segment at a time | 31.3 | 5.82 | 10,609 | 4,109 |
| Those four together | 26.0 | 4.91 | 10,687 | 4,168 |
| Repairs use all 20 members | 26.7 | 5.55 | 9,687 | 3,437 |
| Uploads prefer the edges (weight 1 + 3x⁴, close to the arcsine) | 22.9 | 4.82 | 9,684 | 3,443 |
| Repair yields 1.0 times the foreground instead of 1.5, in both directions | 27.5 | 5.25 | 9,828 | 3,733 |
| Last copies get 85% to 95% of a link instead of 50% to 90% | 31.1 | 5.53 | 10,465 | 4,008 |
| **All, with the arcsine, and 1.0 only for sending** | **9.5** | **1.39** | 8,252 | 2,600 |

The probes do nothing alone: they only make the suspicion come after 0.6 s instead of 1.7 s. The receiving side keeps 1.5,
because a reader has other sources but only one link of its own.

**Stable peers.** With mostly the same machines leaving (505 peers, 24 seeds), 3, 4 and 5 copies on stable peers gave 0.82, 0.06
and 0.00 files in 1,000 nights, and 74, 29 and 6 GB of repair. I took 4, because each further copy concentrates reads where
few peers are stable.

## Tried and not kept

The first four rows ran on 60 peers with 34% leaving, the others in the scenario above.

| trial | result |
|---|---|
| Repairs, too, go one segment at a time, with 24 slots | 3% less time at two copies. A receiver on a slow link would wait until its claim expires. |
| A backlog of 100 to 128 chunks, and a rank delay of 0.1 to 0.3 s | 6% to 11% less time, and 3% once repairs used the edges. Peers reach a verdict up to 1 s apart, so the first would claim, whatever its rank. |
| 48 slots and a backlog of 512 | 14% more time. |
| The foreground estimate decays in 0.3 s | No change. |
| Repairs prefer the four outermost members | 7% fewer shared pairs than all 20, and the same number of files. |
| Weight 1 + 8x⁴ | More shared pairs than 1 + 3x⁴. |
| A swarm of 22 | A quarter fewer files and shared pairs. It needs 42 near neighbors, which leaves 6 long links for every lookup. |

Calculated in a fluid model and not built: serving first the segments that share a pair would cut the time with two such segments by a
third, and leave the number of unreadable files as it is. Only the source knows all of them, and the receiver decides the order.

## Costs

- **Moves in the morning rose from about 0.25 to 0.5 TB**, in the background class. A repaired copy at the edge becomes a guest as
  absent peers return, and moves if the count reaches 6 before the last holder is back. A flag for repaired copies would
  prevent that. It needs a seventh flag in every gossiped record and an exception for growth, so I left it.
- **A join moves about twice a peer's share of the data** (calculated), because the outermost member has that weight.
- Drops and moves ignore the weights, so the placement drifts back toward the middle, by about 0.3% of the copies a night (calculated).

An existing test found one flaw that the edges made frequent. A returning peer caused a surplus and made a guest at the same
moment. A member dropped its copy before the guest's flag arrived, and the guest then had to move. A holder outside the local
view of the swarm now ranks as a guest at once.

## At full size

The gain is about half of that in the forced stretch, because ordinary nights are bound by detection and by one link. On seeds 101 to 120,
the estimate fell from 115 to 57 files in 1,000 nights, and from 19 to 7 outages of two or more. Seed 109, which had 3 unreadable files,
has none. I had read its trace, so it is no longer an independent case; seeds 201 to 220 had never run. The cost to readers of last copies at
85% of a link is not simulated. The testbed's `night` and `dusk` did not change.
