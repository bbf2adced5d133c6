# 4,000 peer processes on one machine

**Problem.** The upload of 68 KiB files took 34 s among 1,000 real peers and 464 s among 4,000, for four times as many files. Two
later attempts did not finish. An earlier entry blamed gossip and handshakes without a trace, and changed nothing.

All figures are measured on 32 cores that other work shared, in one run each, unless they are marked simulated.

## The trace

A profile of 2,000 peers was flat: no symbol had over 4% of the samples. Socket lookups (`__inet_lookup_established`) had 1%,
and neither the port search nor a handshake function was among the first 60. So the guesses of kernel tables and of TLS were wrong.
A message costs 200 to 400 µs here, ten times its cost in a small cluster, probably because every process wakes with cold caches. What
matters is the number of messages. The one hint was `View::list_nearest`, which only lookups call.

A temporary counter in the control pool then gave the messages of all 2,000 peers by kind, for an upload of 5,000 files. Each row adds
to the row above it.

| change | upload | relayed lookups for each file | gossip updates for each file |
|---|---|---|---|
| None | stopped after 100 s, at about 2,900 files | **1,700** | 590 |
| Only one path of a relay branches, and a writer starts its lookups at connected holders | 47 s | 2.5 | 525 |
| A short upload is published once, and distant connections close early | 24 s | 2.8 | 410 |

Other work took about a third of the machine during the second run, so the last two times are not comparable.

## Relayed lookups branched at every hop

A relay asked 2 neighbors, and 2 more every 10 ms, up to 8. Each of them did the same. Equal requests share a relay, but only while it
runs. Once a hop takes 10 ms every hedge is due, the calls grow eightfold with each hop, and their load keeps the hops slow. Among 1,000
peers a lookup has one hop less, which is why the collapse began above that size. A campus with 10 ms of queueing would have had it too.

Simulated on the ring model of the routing tests, with 4,000 peers:

| relay | calls at 1 ms a hop | at 20 ms | a fifth silent and undetected: p50, p99, maximum |
|---|---|---|---|
| Every path branches | 47 | 12,270 | 4, 7, 14 ms |
| Only the path through the nearest neighbor branches, with one hedge | | | 4, 107, 144 ms |
| **The same, with hedges to all 8 neighbors** | 12 | 53 | 4, 26, 36 ms |

With one hedge, the paths converge on the same silent peers, and the client waits for the relay's timeout of 100 ms. The chosen
design costs 19 ms at the p99 of that model. A real night has far fewer undetected failures: a long link is probed every 19 s, so under 1%
are silent at any time (calculated).

Not built: one neighbor at each hop, which meets a silent peer in over half of the model's lookups; and a token bucket for hedges, which
bounds a peer's rate but leaves the cost of a lookup exponential.

A writer sent every lookup to the same two seeds, because only replies to lookups marked a contact as connected. The holders that
confirm its copies now count too, so its 256 cached contacts cover the ring, and most lookups need no relay.

## Gossip of short uploads

Each holder published its claim, each chunk and the end of filling, to about 24 subscribers. The states during an upload now wait 500 ms,
as those of a pull do, so an upload that ends sooner is published once. The last state is not delayed, because a read may follow at once.
The floor is 290 updates for each file. Sending the end of filling with the digest would halve that floor. It was not built, because the
end of filling also gates the next move of a segment.

## Connections of a join

A joining peer dials 115 others, and keeps about 48. The rest stayed open for 60 to 75 s, each with a keepalive every 10 s: 1.1 million
sockets after the start of 4,000 peers. A seed had one from every peer. Its heap grew to 50 MB, and afterwards 2 MB of live allocations
kept 7.5 MB resident.

The dialer now closes a connection to a peer that is not its neighbor after 4 s without use. The task of a connection also stored its
future three times, and shrank from about 9 to 3 KB. After the start of 2,000 peers:

| | sockets | keepalives during the upload | a seed's heap: size, resident | a voter's private memory |
|---|---|---|---|---|
| Before | 454,000 | 1,700,000 in 47 s | not recorded, 5.9 MB | 5.3 to 5.8 MiB |
| After | 235,000 | 129,000 in 24 s | 10 MB, 5.4 MB | 3.8 to 4.3 MiB |

A seed still sees each joining peer for about 10 s, so its heap stays fragmented in proportion to the rate of joins.

## What else RSS depends on

About 12 of a peer's 15 MiB are clean pages of the binary and of libc, and a voter maps 2 more. The kernel maps whole folios, so a
binary that `cp` has written costs about 1.4 MiB more than the one that the linker wrote. Ordering the functions for the linker would save
about 2 MiB of start-up code (estimated from the page map). It was not built, because it needs a linker script for each linker.

## Moves overloaded the voters

The first complete night passed its shutdown, but 4 of 43,549 reads failed in the morning, with an index that was unavailable for 30 s. An
earlier, shorter night had one read of 24 s; I blamed other load for it, and a morning of 1,500 peers did not reproduce it.

The counter did, among 4,000 peers on about 9 cores, with 5,000 files written while 800 were paused. Those files move when the 800 return,
and each receiver first asked the index whether the blob was dead: over a new connection, with hedges to every voter. The calls rose from 1 a
second to between 120 and 470, the periods of that rate were those of the failures, and 16 reads failed. A voter's handshakes share a
thread with its Raft messages. On a host of its own it would have been faster, but the burst still grows with the cluster.

Only a repair now asks. A move or a fill may copy a blob that is dead and not yet swept. A loss that puts thousands of segments
below 3 copies at once still causes such a burst; that was not run on real peers.

With that change, and with more cores free, the same morning had no failure in 9,388 reads, and the longest took 4.6 s.

## Open: growth on few cores

`growth` to 300 peers passed on 32 loaded cores before the last changes. On 8 cores it then failed twice. Beside the index measurement, the
index was unavailable while the peers joined, and 4 reads failed. Alone, no read failed, but 18 of 2,500 segments had 5 copies after 380 s, and the
first 9 peers had not changed for 90 s. The cause was not traced. A guess: a witness of a move ends its filling after 1 s at a count of 6,
so a dropper whose gossip is later than that leaves the segment at 5 until the absence timeout.

## Growth on too few cores

`growth` passed twice with 32 loaded cores, and failed twice before that with 8, which 300 peers, their readers and other work shared. In
one of those runs, 18 of 2,500 segments stayed at 5 copies. That is inside the promised range, but such a segment's guests stop moving until
the absence timeout. It is not traced. The guess is that a member ends the filling after 1 s, while the dropper's lower count has not yet
reached it. Waiting for a guest's lease instead would add 10 s to each of a segment's six moves.
