# Popular files: the foremost readers

On 1,000 hosts the tail consisted of files with more than 30 concurrent readers ([many-hosts.md](many-hosts.md)). The
suspect was the size of the request window in a flash crowd. That was a third of the answer.

"Hosts" rows are measured, one run each, on 56 single-core VMs with 200 Mbit/s links: 50 readers in 7 zones read 512 MiB
(21.5 s). "Testbed" rows are measured on an idle 32-core guest. "Model" rows are simulated with `scheduler/tests/model/`.

## Finding the real case

| testbed, fixed minimum window | `dusk` p50, p99 | `flash` p50, p99 |
|---|---|---|
| 20 ms, as built | 1.025, 1.058 | 1.028, 1.034 |
| 60 ms | 1.026, 1.121 | 1.029, 1.040 |
| 120 ms | 1.036, 1.176 | 1.034, 1.038 |

A wide fixed window therefore costs short reads their tail.

| hosts, 6 holders | p50 | worst |
|---|---|---|
| All start at once | 1.099 | 1.169 |
| At once, window of 48 blocks | 1.071 | 1.096 |
| **Starts spread over 20 s** | **1.243** | **1.628** |
| Spread over 20 s, window of 48 blocks | 1.094 | 1.418 |

The flash crowd, on which every earlier step had been tuned, is the easy case. With spread starts the slowdown fell with
the order of arrival, from 1.6 for the first reader to 1.02 for the last. The foremost readers can use only the holders and
each other, and the readers behind them use those uplinks too. They saw delay at every source, shrank their windows to 8
blocks, and ran at half the link rate beside idle holders in other zones. No testbed workload had this shape. The new
`stagger.toml` gave 1.308, so it was never a matter of deep queues alone.

## The model

It gained token buckets, drop-tail queues, a congestion window with retransmission, zone uplinks, segments, hosts that power
off and processes that stall. It then gave 1.41 for the staggered crowd on short queues and 1.43 on deep ones.

| model, p99, each row alone unless it says "and" | staggered, short queues | staggered, deep queues | dusk |
|---|---|---|---|
| Before | 1.41 | 1.43 | 1.11 |
| Window of 48 blocks | 1.18 | 1.32 | 1.30 |
| No zone penalty | 1.35 | 1.24 | (noise: 1.17) |
| Delay taken at the header, not the last byte | 1.44 | 1.49 | 1.12 |
| No limit on slots; 14 referrals | 1.52; 1.53 | 1.46; 1.48 | 1.15; 1.13 |
| (A) Header delay, and an additive zone cost | 1.32 | 1.30 | 1.13 |
| A, and the window shrinks 5 times more slowly | 1.31 | 1.42 | 1.14 |
| (B) A, and delay counts toward a source's price | 1.25 | 1.23 | 1.16 |
| B, and the true downlink queue (an oracle), cap 400 ms | 1.05 | 1.11 | 1.12 |
| That, and equal steps up and down | 1.01 | 1.07 | 1.04 |
| B, and the rate floor | 1.09 | 1.08 | 1.08 |
| **B, the rate floor, and equal steps** | **1.02** | **1.04** | **1.06** |

The oracle showed that no fixed size is right. Sources serve in proportion to pending requests, so a window is a bid: a reader
whose link is full must bid little, and one that falls short must bid more. No filter over the delays gives that signal,
because every sample is the sum of an uplink queue and the downlink queue. The reader's own peak rate does. The floor
integrates the shortfall, so it needs no noisy comparison of two rates.

Considered and not built: probes to an idle peer (a wake-up for every seven blocks, and a peer to choose), and a lower
bound of the link rate from request times, as in BBR (it never exceeds what a reader in a crowd has already had).

Testbed, before and after: `stagger` p99 1.308 and 1.040; `flash` 1.035 and 1.035; `dusk` 1.062 and 1.081 (one run each).

## When the uplinks do not suffice

With 3 holders on the hosts, the first readers still had 1.35. An uplink carries about 0.93 of what a reader needs, the last
arrivals have nobody to serve, and the readers behind took the difference from the front.

| hosts, 3 holders, spread over 20 s | p50 | worst |
|---|---|---|
| The rate floor | 1.079 | 1.352 |
| Prefer the source that is least far ahead (model: 1.27 to 1.19; not kept) | 1.078 | 1.342 |
| No limit on concurrent sends (so the limit was removed) | 1.071 | 1.336 |
| Highest floor of 40 blocks, not 96 | 1.074 | 1.354 |
| Aim at 93% of the peak, not 98% | 1.133 | 1.254 |
| **Aim lower by up to 10% as the floor rises** | **1.107** | **1.199** |
| By up to 25% | 1.136 | 1.253 |
| By up to 10%, from 100% | 1.069 | 1.264 |

The product starts from 99%. Without the concession, an overestimated peak is a cliff: at 100%, or with an average over 64
blocks instead of 128, every reader went to the highest floor and the model gave 1.14 to 1.16.

A reader that starts in a flash crowd never sees its link's rate. A floor of 16 blocks ([since removed](request-transit.md)) took the hosts from 1.122 (worst
1.175) to 1.081 (1.118), but in the model a floor of 10 for everyone cost `dusk` 0.02. Only a holder's refusal raises it.

The remaining shortage is real: 120 staggered readers on 3 holders have 1.2 in the model. Idle peers could relay a popular
segment, which would add uplinks. That was [built and removed](host-cache.md#relays-built-and-removed).

## Slow links

At 20 Mbit/s, 300 readers had 1.85 in the model. A slot at a holder expired after 100 ms, less than one request takes there,
so the holders queued 5 s of blocks, and the hedges of the last block cancelled each other for 10 s. A holder cannot see
when its blocks have left the network, so the reader now says so with `Release`: 1.36, and no change at 200 Mbit/s.

The reader first guessed from its number of links whether it had a slot, so a member of a crowd with few links kept one for up to 2 s.
The holder now says so with `SlotGranted`, in the same write as the block. That removes the guess; its gain alone was not measured.

## Zones

| model, cost of another zone in target delays | 10 | 20 | 30 |
|---|---|---|---|
| Copies that cross between 4 zones in a flash crowd of 40 (random sources: 30) | 15.0 | 9.6 | 5.5 |
| Staggered p99, short and deep queues | 1.02, 1.04 | 1.03, 1.04 | 1.03, 1.06 |

The product has 20. The factor of 8 before it let about 3 copies cross. Where a zone's uplink is the bottleneck, its delay
raises the price by itself: with uplinks of one link's rate, the p99 is 1.03.

## Not kept

Bitmaps every 8 ms instead of 64 save 0.1 s of a 300-reader flash crowd in the model, whatever the size of the file.

## 300 readers on slow links

The first real runs of `crowd.toml` (20 Mbit/s) had a p50 of 1.29, as modelled, but a p99 of 1.69 (idle) to 2.43 (loaded). The slow
reads had their first byte after 25 to 39 s and then ran at the link rate. The guesses were a livelock of hedges, a connection
limit and a collapse of the index under handshakes. All were wrong: the creation times of their log files showed that the
processes had not started. The testbed held one lock around `Popen`, which waits for the child's `exec`, so on a busy machine each
reader waited for all earlier ones, on its own clock. The testbed now starts them concurrently. With that and the changes of
[request-transit.md](request-transit.md), the p50 is 1.20 and the p99 1.28.

Where the model loses time with 300 readers of 1,024 blocks, in block times:

| links | until each has 96 blocks | the next 912 | the last 16 |
|---|---|---|---|
| 200 Mbit/s, short queues | 87 | 35 | 24 |
| 200 Mbit/s, deep queues | 162 | 130 | 46 |
| 20 Mbit/s | 81 | 187 | 25 |

At the start only 6 uplinks have anything to send, and no later time makes that up: 300 readers need 98% of all uplinks, where 40
need 87%. At 20 Mbit/s a queue holds about one block, so uplinks also idle between requests or lose packets. None of these
helped on every kind of link: 4, 6 or 12 referrals instead of 8, 12 or 48 links instead of 18, 6 slots, a spread of 128 or 1,024
blocks, a first request limit of 1, a minimum window of 5. Referrals matter most (4 gave 1.73 and 12 gave 1.25, against 1.17).

## 300 readers through their peers

With the host cache, `crowd_idle` had a p99 of 1.59, and relays did not lower it. The cause was the client: a crowd's blocks arrive out of
order, and after 10 s without the next one it abandoned its peer and fetched the whole read-ahead again. In one run 298 of 300 did.

| change | reason |
|---|---|
| The heartbeat says whether any block has arrived (b74b1b0) | The above. |
| The scheduler's timer follows the latency, from 10 to 50 ms (b74b1b0) | A link of 36 blocks a second had 100 wake-ups. |
| A bitmap without a block waits for 32 new blocks, a quarter more, or a pause (ddd20fd) | A reader sent five bitmaps for each block. |
| After a refusal, a link below 200 Mbit/s gets up to 7 more requests (ab3ffa2) | Its queue target is less than a block, so the window stayed at 8 and the uplinks idled for a tenth of the time. |
| The floor's concession counts against 96 blocks (ab3ffa2) | It counted against a slow link's maximum of 18, and held back the slowest readers. |

After the first, the others together took the p99 of 150 readers among 300 peers from 1.18 to 1.13, on a loaded machine. No figure for each
alone was kept. 300 readers were bound by that machine's CPU.

### More links

Most readers dial a crowd's first arrivals, which filled their 18 links with each other. The first row is measured on a loaded machine, one
run each. The others are simulated, with 2 seeds (10 for the staggered crowd).

| p99 | 18 links | 36 | 48 | 36, and 12 referrals |
|---|---|---|---|---|
| Testbed, 150 readers among 170 peers at 20 Mbit/s | 1.132 | 1.115 | | |
| 300 readers at 20 Mbit/s | 1.274 | 1.224 | 1.228 | 1.245 |
| 300 at 200 Mbit/s, short queues | 1.138 | 1.138 | 1.136 | 1.135 |
| The same, deep queues | 1.364 | 1.347 | 1.328 | 1.302 |
| 40 staggered readers of 96 MiB, short queues | 1.048 | 1.062 | 1.046 | 1.064 |
| 4 zones with uplinks of one link, 20 Mbit/s | 1.282 | 1.862 | 1.418 | 1.508 |
| The same at 200 Mbit/s, deep queues | 1.711 | 1.714 | 1.681 | 1.304 |

Because of the zone rows, only readers of the same zone get the links beyond 18. Those rows then have 1.771 and 1.481, so they mostly show
the variation between runs. In the model the median of 300 readers at 20 Mbit/s stays at 1.19, above the goal of 1.15 for the p99.

### One backlog for each peer

A peer's chunks and its cache share an uplink, but each server reported only its own queue. They now report the sum. On a loaded machine the
gain is within the noise, and the change was kept because the sum is the quantity that readers price.

| alternating runs | separate | shared |
|---|---|---|
| `skew`, p99 of first reads, seeds 1 and 2 | 1.134, 1.154 | 1.274, 1.104 |
| The slowest of 40 readers of one 96 MiB file, 5 seeds | 1.178, 1.076, 1.050, 1.128, 1.281 | 1.153, 1.056, 1.099, 1.115, 1.129 |

The slowest reads of `skew` were nearly all among the first seven of their file. These runs precede d8254a5, which lets such readers use the holders.

### The tail was a paused consumer

`crowd_idle` still had a p90 of 1.23 and a p99 of 1.40 to 1.47. The scheduler's trace showed that the slowest dozen readers had no request
pending for up to 10 s. The first guess, late lease renewals behind full uplinks, was wrong: none of 2,083 took over 0.5 s. These clients were
blocked outside the library, presumably in their write to the testbed's pipe: the machine was saturated, and a crowd's blocks become deliverable
at the same moment. After 4 s without a change, a client closed its stream at the peer, which ended the read-ahead. At 20 Mbit/s the
read-ahead needs 27 s.

The client no longer has that timer. The peer ends a stream after 5 s in which it neither sends nor receives a block (38fa26c).

| `crowd_idle`, beside builds; not alternating | p50 | p99 |
|---|---|---|
| Before | 1.22, 1.26, 1.26, 1.23 | 1.40, 1.42, 1.47, 1.40 |
| After | 1.20 | 1.22 |

A reopened stream was slow for a second reason, which remains. Its cached blocks are scattered, and the peer plans at most 24 stored runs
ahead, each of which holds a descriptor. Of the machine's CPU time, 45% was the softirqs of the emulated links.
