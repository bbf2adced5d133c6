# A reader and the peer on its host

Three tails had one thing in common: the reader, or the peer beside it, lacked a fact that the other had. A long read now
announces itself to that peer every 250 ms, and the reply has the link's capacity and the number of other readers.

"Testbed" figures are measured on an idle 32-core guest, one run each. "Model" figures are simulated.

## The survey

Workloads that nothing had been tuned to: 80 peers at 200 Mbit/s unless stated, with a fifth powered off within 12 s. No read failed.

| testbed | p99 | slowest | cause of the slowest |
|---|---|---|---|
| `gigabit` | 1.06 | 1.06 | |
| `rates`: 50 to 500 Mbit/s | 1.10 | 1.14 | A 500 Mbit/s reader with slower holders |
| A quarter off within 0.5 s | 1.14 | 1.16 | Three holders left |
| `skew` | 1.15 | 1.18 | The readers ahead exit |
| Three writers during the shutdown | 1.14 | 1.37 | An upload stayed on the reader's host |
| Files of 8 to 16 MiB | 1.27 | 1.99 | One holder left for two readers; the median of 1.08 is the start |
| `full` | 1.27 | 1.65 | The reader never saw its link's rate, so it kept a window of 20 |
| Two readers on each host, against half the link | 1.55 | 1.75 | Unequal shares |

Run only on an intermediate version: 3 ms queues 1.05, zone uplinks of 1.5 Gbit/s 1.06, paused peers 1.05, 30 Mbit/s links 1.11.

## Uploads on a reader's host

The writers' logs of `writers.toml` showed 7 or 8 replacements in most puts, against a bound of 4 for each kind. A spare is chosen
blindly, and where a third of the hosts read, it is often on a reader's host again. Each try cost that reader 0.3 to 0.5 s at a shared
link, and after the fourth the upload stayed. The changes were measured together only:

- A holder keeps sampling while no upload arrives, and knows of announced reads, so it reports at the first block.
- The writer sends the bypass at once, not at its next 100 ms check.
- Downloads may cause 32 replacements, and reuse earlier holders.

The p99 of `writers` was then 1.06 and 1.06, and the puts took 1.75 and 1.67 times their link time. Writers during the shutdown had 1.11
(slowest 1.14), with puts at 1.95 against 1.81. Dropping the holder without a spare was not built, because it costs a copy.

| `writers`, seeds 1 to 3, alternately | p99 | slowest |
|---|---|---|
| Before | 1.18, 1.20, 1.40 | 1.32, 1.25, 1.53 |
| After | 1.12, 1.06, 1.06 | 1.12, 1.09, 1.06 |

## A 100 ms queue at 1 Gbit/s

The model's 5 to 6 had three causes.

1. **The scheduler.** The count of requests in transit follows the rate, and the rate follows the window, so the window grew by about a
   fifth in each round trip. The reader spent 4 s near 120 blocks a second, of 1,820.
2. **The scenario.** Its downlinks hold 5 ms, a twentieth of the data in flight, and its TCP gains one segment in each round trip after
   a loss. A network with a 100 ms uplink queue would probably have deep downlink queues too.
3. **The round trip.** Lookup, handshake and slow start take about 1.1 s of a 4.5 s read. The 64 MiB of read-ahead last 0.56 s, which
   hides neither a stalled block nor the start of the next segment.

| model, mean of the slowest tenth | 100 ms | 100 ms, with 150 ms downlink queues | 20 ms |
|---|---|---|---|
| Before | 5.3 | 2.9 | 1.23 |
| The capacity as the floor's target | 4.3 | 2.5 | 1.19 |
| And a window for the capacity times the average transit time | 3.3 | 1.7 | 1.14 |
| That, and paced requests (not kept) | 2.2 | 1.8 | 1.14 |
| Paced requests without the larger window | 3.4 | 2.4 | 1.21 |
| **The capacity times the lowest transit time (built)** | **3.2** | **1.8** | **1.14** |

Runs of one variant differ by up to 0.5 in the first column. The average transit time includes the queues of congested sources, and
took the model's `campus` from 1.03 to 1.07. Pacing needs a 2 ms timer and gains only in the first column, which the testbed cannot
reproduce, because its kernel has no `netem`. Without a local peer, the figure stays at 5.0. At 200 Mbit/s, the 100 ms case went from
1.15 to 1.12 on short queues and from 1.13 to 1.08 on deep ones.

## The capacity as a target

On the testbed the peer's capacity is 1.00 to 1.10 times the goodput once the link has been full, so the floor aims at 87% of it. A target of 105% of
the goodput took the model's `sparse` from 1.06 to 1.28.

**A bug.** The capacity first replaced the reader's own peak. A low capacity then made the first real peak look like growth, and sent the
floor to 96 blocks. A run that was meant to switch the capacity off, by scaling it to almost zero, exposed that: `skew` had 1.39 and 1.49.

| testbed p99 | without the capacity | with it |
|---|---|---|
| `pairs` (both count the other reader; the slowest had 1.47 and 1.17) | 1.38 | 1.17 |
| `skew`, seeds 1 and 2 | 1.18, 1.12 | 1.13, 1.30 |
| `full`, seed 2 | 1.12 | 1.16 |

Only `pairs` shows a gain. In the other two the placement, which differs between runs, outweighs any effect: their slowest reads have three or
four holders left, whose uplinks are full. The model agrees: `full` has 1.25 with and without. In its `dusk`, the capacity costs 0.01 to 0.02.

The peer does not count a reader that was last heard before the caller's first announcement, or a job would count its own previous read.

## Left

- The two rate estimates stay separate. The window's counts blocks from the local peer and follows within 100 ms; the floor's must ignore those
  blocks and averages over 128 or more. No merged version was measured.
- `put-concurrent` had a slowest writer of 1.48 to 1.51 in 3 of 6 runs before these changes, and about 1.05 in the others. It is not traced.
