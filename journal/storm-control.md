# Storm control

## Problem

Repair must not slow a reader that shares its link, and the reader is usually another process. It must
also finish within minutes when every link is busy. Link capacity is not configured.

## Options

- **TCP priority (a scavenger congestion control).** Linux has no LEDBAT, and `tcp_lp` is rarely loaded.
  It gives no floor, and the receiver cannot protect its own downlink. Not built.
- **The block server's own send rate.** It misses a reader on the pulling host. Not built.
- **Interface counters, minus the peer's own pulls.** Chosen: one source covers both directions and all
  processes. `/proc/net/dev` follows the network namespace; sysfs does not, and its `speed` is 10 Gbit/s
  for any virtual interface.

## Details that mattered

- **A ceiling below the capacity hides the capacity.** If both ends pace smoothly at 60% of an
  underestimate, the estimate never grows. On an idle link the budget is granted in lumps every 200 ms,
  so each burst runs at link rate. In the unit model the estimate goes from 20 to 200 Mbit/s within 2 s.
- **The receiver requests each block.** Pacing reads from a socket does nothing until the receive buffer,
  several MiB, is full.
- **The oldest pull goes first.** Eight pulls that share a 4% floor would each show no progress for 30 s.
- **The error of the foreground estimate cost a tenth of the idle rate** (54% of the link for a ceiling
  of 60%, in the unit model). Foreground below 10% now counts as none.
- **One bad sample would inflate the capacity for a day**, and with it the floor and the ceiling. A sample
  is discarded if the thread was preempted around it, and unchanged counters do not end a period.
- **The floor.** A quarter of a link repairs in time but slows a reader by 1.33; 4% is invisible but takes
  5 minutes for one segment at 200 Mbit/s. So it starts at 4% and rises after 60 s of backlog. Rank sends
  pulls to idle hosts first, so the rise is needed only when a whole swarm is busy.

## Measured

`testbed/transfers repair-idle` and `repair-busy`: 16 peers at 200 Mbit/s, 4 holders of a 256 MiB segment
lose power. In the busy case one TCP flow fills each direction of every link. Times include detection.

| configuration | idle links: third copy after | busy links: third copy after | worst flow in any 3 s, first minute | the same, whole repair |
|---|---|---|---|---|
| No limits (the interface is ignored) | 15 s | 19 s | 5.3 | 5.3 |
| Storm control | 21 s (4 runs) | 146 to 152 s (5 runs) | 1.04, 1.05, 1.05, 1.19, 1.25 | 1.27 to 1.39 |

The machine had a load average of 50 to 140 from other work. The two runs at 1.19 and 1.25 took as long
as the others, so repair was not faster in them; one of them showed 1.09 before the fault. I attribute
them to starved measurement threads, and did not confirm it. A sixth run, whose write had left chunks on
different holders, took 98 s at 1.15.

## Capacity beside steady traffic

Bursts were sent only while foreground traffic was under 10% of the estimate, which starts at 20 Mbit/s. Beside a stream of
5 Mbit/s, repair on 1 Gbit/s therefore stayed below 20 Mbit/s.

- **Persisting the estimate** does not help a peer that has never measured it. Not built.
- **Bursts at all times** would delay the requests of every reader. Not built.
- **One burst of 50 ms every 15 s, repeated at once while the estimate grows.** Chosen. It costs a full link 0.3%. The credit
  does not expire, because the two ends of a pull probe at different times. In the unit model of both ends, repair has at least 45%
  of the link after 30 s beside a stream of 200 Mbit/s, and 74% beside 5 Mbit/s.

Each direction has its own estimate. `link_busy` still compares with the higher one: with its own, a direction that no repair had
probed was busy beside a stream of 50 Mbit/s.
