# Availability when peers power off together

The design assumes that a random fifth of the peers leaves over ten minutes. Power policies switch the same machines off in the same
minute, and more of them on weekends. A Monte Carlo model predicted hundreds of unavailable files, so the simulator got the same
scenarios with the product's code. [simulator.md](../docs/architecture/simulator.md#outages-of-a-campus-with-habits) defines them and their figures.
[availability-tiers.md](availability-tiers.md) has the remedy and its results.

**The classes of peers are assumptions.** They were chosen to give 20% of the peers off on a weeknight, 43% on a weekend and 60% on a
holiday. No campus was measured.

## Targets

For 4,000 peers, 24,000 files and 200 volumes. A smaller run is checked against proportionally smaller limits.

| scenario | unavailable files | further limits |
|---|---|---|
| `weeknight` | 0.01 expected | |
| `weekend` | 1 | No volume; 0.2 TB of repair; the return settles in 15 minutes |
| `holiday` | 20 | Settles in 15 minutes |
| `weeknight-and-buildings` | 1 expected | |
| `power-cut`, after 4 hours | 5 | 5 volumes |
| `random-night` | 0.2 expected | No move |

## Release 0.2.0 (simulated)

The product's code is that of 0.2.0 with the fix of false clone reports. Each command is a release build of
`heronfs-sim campus SIZE outage ARGUMENTS`, with seed 1 unless stated. The time is CPU time on one core of a shared Xeon. One seed is
a small sample: three seeds of one weekend gave 15 to 39 files. No run lost a chunk or pulled one before its outage.

The model's columns are for data that was written with a history, and on day one, each followed by 12 weeks of nightly repairs and voter
replacements. The simulator omits those weeks. Without them the model has 11 files instead of 4.3 on a weeknight of day one.

### Full size

| arguments | files: counted, expected | model | volumes | repair | settles | time |
|---|---|---|---|---|---|---|
| `weeknight` | 2, 0.31 | 0.6 | 0 | 0.16 TB | 87 s | 1:52 |
| `weeknight --day-one` | 14, 9.9 | 4.3 | 2 | 0.87 TB | 99 s | 2:32 |
| `weekend --max-settle-seconds 1` | 254, 338 | 320, with 11 TB | 0 | 10.7 TB (see below) | not run | 5:13 |
| `weeknight-and-buildings` | 5, 10.1 | 14 | 0 | 1.4 TB | 121 s | 2:41 |
| `weeknight-and-buildings --day-one` | 44, 68 | 37 | 11 | 2.7 TB | 190 s | 5:31 |
| `random-night` | 0, 0.039 | 0.13 | 0 | 1.0 TB | 26 s | 4:11 |

I stopped a whole `weekend --with-return` after 11 minutes, about 55 virtual seconds after its last departure. It had pulled 2.8 TB, and the copies still
missing made another 8.0 TB. Its repair would have taken about 30 minutes more. A profile showed the product's evaluation and
ranking of segments at the top, and not the harness.

### A tenth of the size

`SIZE` is `--peers 400 --files 2400 --readers 30`. Files and bytes times 10 extrapolate to the full size. The uplinks of the 40 buildings
are then no bottleneck, and a small ring lacks the worst neighborhoods of a large one, so these settling times are lower bounds.

| arguments | files: counted, expected | model / 10 | volumes | repair | settles | time |
|---|---|---|---|---|---|---|
| `weekend --volumes 20 --with-return`, seeds 1 to 3 | 19, 21; 39, 32; 15, 37 | 32 | 0 | 1.0, 1.4, 1.0 TB | 181, 481, 287 s | 7:11 in all |
| `weekend --volumes 20 --day-one` | 67, 70 | 62 | 0 | 1.5 TB | 325 s | 1:21 |
| `holiday --volumes 20` | 88, 99 | 160, in 23 minutes | 0 | 4.7 TB | 619 s | 6:46 |
| `holiday --volumes 20 --day-one` | 191, 205 | 190 | 0 | 5.3 TB | 714 s | 7:25 |
| `power-cut --volumes 100 --window-seconds 1200 --max-settle-seconds 120` | 8, 16 at the end | 16 | 55 of 100 at the end | 1.8 TB | 9 s | 3:52 |
| The same with `--day-one` | 15, 21 at the end | 18 | 67 of 100 at the end | 1.9 TB | 9 s | 3:58 |

The power cut's 8 hours are compressed to 20 minutes. That leaves its files as they are, because a chunk whose holders are all off cannot be repaired, but
it understates the repair. The model has 113 of 200 new volumes, which this confirms, and 39 after 12 weeks of voter replacements.

### The Monday return misses its target

| seed of the weekend above | last pull or drop | pulled | dropped | `repeated_pulls` | `later_pulls_and_drops` |
|---|---|---|---|---|---|
| 1 | 159 s | 0.32 TB | 1.3 TB | 5,462 | 0 |
| 2 | **over 1,800 s** | 0.54 TB | 1.9 TB | 42,274 | 67 |
| 3 | 300 s | 0.35 TB | 1.3 TB | 8,094 | 0 |

The model did not predict either finding. In every seed, peers pull chunks again that they had dropped. In seed 2 the surplus
is gone after about 8 minutes, but the last 500 chunks rise from 5 copies to 6 at under one a second, which ends 34 minutes after the last return.
[The next section](#why-the-return-was-slow-simulated) has the causes.

## Why the return was slow (simulated)

A temporary trace printed each change of a peer's advertised state, with its census at each claim and mark. The runs are dev builds of
`outage weekend --with-return`, at the size above or with `--peers 130 --files 780 --readers 10` and `--volumes 4`. The code was that of 0.3.0 in
development, on which seed 2 has 46,088 repeated pulls instead of 42,274. `crates/heronfs-replica/tests/replica/returns.rs` has a scenario for each cause.

**The repeated pulls are no loop.** In that seed, 44 of about 46,000 pairs of peer and chunk repeated more than once. Nearly all are one sequence: a member
drops a surplus copy, a guest then moves its own, and the rank gives the refill to that member.

1. **The surplus timeout fired on guests that were only slow.** Repairs put copies on peers that are guests after the return, so a few guests have most of
   the drops. Many of their attempts are confirmed in part or not at all, and back off. After 180 s the next holder presumed a cut link and dropped too. That
   left the guest with a move instead of a drop, and loaded the same witnesses. In 90% of seed 2's repeated pulls, the member had
   marked its copy while it saw a guest's. The timeout is now 480 s while a guest has a copy.
2. **A holder becomes a guest after the surplus is gone.** A repaired copy at the edge of the swarm can outrank an original one, and a later return pushes it
   out. This is most of the repeated pulls in runs without a backlog of drops, and it remains.
3. **The slow refill ran on the links of readers.** A partial confirmation splits a move into batches and leaves partial holders. The rank preferred a partial
   holder to any idle link, and a background pull gets 1% of a busy one: 0.3 chunks a second. Of seed 2's 183 claims for a fill on a busy downlink, 179 were by partial holders, and
   171 on three peers. A claim that makes progress is never taken over, and the guest's next batch waits for it. For a fill, a partial holder with a busy downlink now
   ranks like a peer without a copy.

| 400 peers, seed 2 | last pull or drop | last count out of range | pulled | `repeated_pulls` |
|---|---|---|---|---|
| Before | over 1,800 s | 627 s | 0.55 TB | 46,088 |
| The rank of cause 3 alone | 752 s | 612 s | 0.53 TB | 40,149 |
| **That and the timeout of cause 1** | 306 s | 304 s | 0.35 TB | 4,509 |

The timeout did not run alone. With both changes, and the table of 0.2.0 above as the earlier figures for 400 peers:

| peers, seed | last pull or drop | pulled | `repeated_pulls` |
|---|---|---|---|
| 400, 1 | 159 → 136 s | 0.32 → 0.31 TB | 5,462 → 2,972 |
| 400, 3 | 300 → 162 s | 0.35 → 0.33 TB | 8,094 → 3,862 |
| 130, 1 | 44 → 49 s | 0.036 → 0.037 TB | 565 → 392 |
| 130, 2 | 107 → 87 s | 0.104 → 0.102 TB | 873 → 937 |
| 130, 3 | 262 → 176 s | 0.160 → 0.138 TB | 6,769 → 1,407 |

The costs: a surplus whose guest reaches no 6 witnesses stays for 8 minutes instead of 3, and a fill can add a partial holder. **No return has run at 4,000 peers,**
whose worst neighborhood may need more than 480 s for its drops. Cause 1 would then recur there.

### Tried for cause 2, and not kept

Each ran alone, on 130 peers with seeds 1 to 3.

| change | `repeated_pulls` | pulled, TB | last count out of range, s |
|---|---|---|---|
| None | 565, 873, 6,769 | 0.036, 0.104, 0.160 | 15, 106, 187 |
| A holder beyond the nearest 8 on its side drops first | 64, 164, 3,273 | 0.032, 0.102, 0.147 | 13, 105, 183 |
| A member drops only after 30 s without a join nearby | 128, 637, 2,790 | 0.031, 0.101, 0.141 | 43, 81, 141 |

Both save only 2% to 14% of the bytes, because most moves have no earlier drop. The first also removes the copies that uploads put at the edges on purpose
([repair-order.md](repair-order.md)), and the second delays every surplus after a restart.

### Proposed

- **Flag repaired copies,** as [repair-order.md](repair-order.md#costs) considered. They would drop first, which removes cause 2 without moving the placement. A guest with such a copy
  would also wait for the absent holders instead of moving at 6 copies, up to the absence timeout. That addresses the remaining 0.3 TB.
- **Restart the surplus timeout while the worse holder completes drops** of any segment, which its gossip shows. That tells a backlog from a cut link without a constant.
- **Find why so many attempts fail.** I suspect the witnesses' limit of 256 chunks to re-hash, but did not trace it.

## Release 0.2.0 (measured)

`testbed/mass-failure --seed 1`, on 3 shared cores, in 3:13: 64 of 150 peers lose power at once. **26 of 100 new volumes** could be neither read nor
written, and 80 of 300 files were unreadable, 78 of them in those volumes. The target is none. Everything was correct again once the peers had returned.

The testbed's `weekend` has run only in a reduced form, with 24 peers, to check the harness.

## Conclusions

- The model's files and repair bytes are confirmed within a factor of about 2, and 3 for the random night. Only the random night meets its target.
- A shutdown of 60 s or more cost no volume in any run, because a leader replaces voters in seconds. Simultaneous failures and power cuts do.
- An uptime history at the time of the write gains 30x on a weeknight, and about 2x on a weekend or a holiday.
