# Readers behind a full uplink

On 120 hosts the p99 in the shutdown was 1.42, and the first diagnosis was CPU: 12 of the 14 slowest reads ran on a core that was
at least 85% busy ([many-hosts.md](many-hosts.md)). That was a correlation. Serving at the full rate caused both.

"Hosts" rows are measured, one run each, on single-core VMs with 200 Mbit/s links: 24 readers of one 512 MiB file (21.5 s) among 40
hosts, starts spread over 22 s. "Model" rows are simulated, and give the mean of the slowest tenth.

## It was not the CPU

| hosts | p50 | worst |
|---|---|---|
| Closed loop, 72 reads | 1.041 | 1.077 |
| A real-time process takes 55% of the core of every fourth reader (those hosts were 93 to 97% busy) | 1.049 | 1.118 |
| **Every fourth reader's host also uploads with CUBIC** (those hosts were 38 to 48% busy) | 1.049 | **1.220** |

A starved reader answers late, so the others already ask it less. The planned change, to serve less while the rate floor is high,
was not built.

The old records, printed as a time series for each slow read, showed two things. The host's uplink was full in nearly all of them.
And its download rose slowly: 62, 106, 149, 169, 170 and 179 Mbit/s in successive 10 s. A request waits in the queue of the reader's
own uplink, 60 ms or more here, which is three times the minimum window. The window's cap used the *smallest* round trip, so only
the rate floor could compensate. The floor aims at the peak rate, and a reader that starts this way has never seen a higher one. It
crept up on the noise of its own average.

## The changes

A source now reports when it read each request. Added to the smallest one-way delay of its blocks, that gives the transit time
without synchronized clocks. By Little's law, the transit time that accrues in each second is the number of requests in transit.
They occupy no queue of blocks, so the window gains that many.

| hosts, worst read | uploading hosts | no upload | all at once |
|---|---|---|---|
| Without the transit count | 1.214 | 1.061 | 1.105 |
| With it, and runs of blocks | 1.139 | 1.037 | 1.060 |
| And the floor aims above a rising peak (gain 0.7) | 1.102 | | 1.060 |
| And a longer average at a high floor (gain 1) | 1.118 | | 1.059 |

| model, each alone | staggered, deep | flash 40, deep | dusk, short | 100 ms uplink queue | 120 on 3 holders |
|---|---|---|---|---|---|
| Transit count (with runs) | 1.058 | 1.048 | 1.044 | 1.134 | |
| Only 80% of it | 1.052 | 1.061 | 1.034 | 1.209 | |
| Aim above a rising peak, gain 1 | 1.065 | 1.049 | 1.048 | 1.085 | |
| Gain 2; gain 5 (on an earlier window) | 1.065; 1.122 | 1.044; 1.223 | 1.103; 1.153 | | |
| Gain 0.7, with deep queues of 80 ms instead of 150 | 1.045 | 1.046 | 1.039 | 1.110 | 1.269 |
| That, and 5 more samples for each block of the floor | 1.045 | 1.051 | 1.034 | 1.110 | 1.241 |

The longer average answers a trace from the hosts: after a loss, TCP delivers a burst, the peak was overestimated by 10%, and the
floor went to 90 blocks for nothing.

With the transit count, the floor of 16 blocks after a holder's refusal did harm. A flash crowd of 40 in 4 zones sent 15.7 copies
between zones with it and 6.1 without, and on narrow zone uplinks it had 1.105 against 1.029. It was removed, which costs 300
readers at 20 Mbit/s 0.04 in the model.

## Fewer packets

Plain TCP at 200 Mbit/s each way took 30% of a VM's core, for 3.3 packets a block. A sharing reader took 55%, of which heronfs and
the verifier were 14, for 8 packets. The tunnel's cost follows packets.

| hosts, 14 readers at once, before the transit count | packets a block | CPU, % | p50 |
|---|---|---|---|
| One block for each request | 8.0 | 53 | 1.041 |
| Runs of a quarter of the window, at most 8 ms | 6.0 | 45 | 1.068 |
| And fewer bitmaps that travel alone | 5.6 | 43 | 1.060 |
| And runs of 4 in a window of 16 | 4.8 | 44 | 1.064 |

A run is a burst, and the model predicted the loss (1.06 to 1.11). Runs of an eighth of the window keep single blocks where the
window is small, and had 5 to 6 packets a block with the transit count. On short queues they also helped `dusk` (model: 1.047 to 1.037).

## What it costs on short queues

Testbed, p99, one run each on one idle guest. "Off" has no transit count, no runs and no aim above a rising peak.

| | `dusk` | `stagger` |
|---|---|---|
| Off | 1.050 | 1.053 |
| As built | 1.069 | 1.070 |
| As built, without the aim above a rising peak | 1.096 | 1.098 |

The medians are equal. Earlier runs without the changes had 1.06 to 1.08 and 1.04 to 1.09, so the cost is at most about 0.03 for reads of
2 to 10 s. Ignoring the first 10 or 20 ms of each transit time was tried against it. Those runs shared a guest in pairs and were too
noisy to show a gain (1.08 to 1.25, with 1.21 for "off"), and the model lost 0.03 to 0.08 behind a full uplink, so it was not kept.

At 1 Gbit/s with a 100 ms queue on the uplink, the model has 6.1 (4.9 before). [local-peer.md](local-peer.md) has the trace.

## Left: the end of a popular file

With half of the holders stopped within 16 s, the p50 was 1.047 and the worst read 1.285. Its trace shows the readers ahead finishing
and exiting with their caches, which left it two holders that were also repairing. Only more uplinks help there, such as idle peers
that relay a stripe of a popular segment. A relay of the whole segment would not: it consumes as much as it adds.
