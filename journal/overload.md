# Overload of the index

**Problem.** One second above capacity stopped a volume for as long as normal load continued. A late call was hedged to
all 9 voters, a refusal was retried at once, cancellation was local, and clients shared a thread and two queues with Raft.
A new client could not tell a busy peer from a dead one, so it answered a slow handshake with more handshakes.

All figures are measured with `heronfs-bench index` and a user's credential, on 32 cores that also ran builds (load
average 30 to 300). Most are single runs. The new binary was built without LTO, and the old one apparently with it.

## Queue at the client

| option | result |
|---|---|
| Refuse above a limit | Not built. By estimate a refusal costs a tenth of an answer, so 10 times the load takes half of the capacity, and each refusal comes back. |
| A window for each connection, and a voter that stops reading | Chosen. The backlog costs the voters nothing. |
| Arrival order in that window | Only for 3 s. By reasoning, a lasting overload would otherwise send each call just before its deadline. |

9 peers on one core, 300 clients, a file of 1,000 chunks; 1,000 opens a second, a closed loop, and one second at 120,000:

| | 8004884 | now |
|---|---|---|
| Completed, failed | 1,704, 138,684 | 191,479, 0 |
| Each second of the closed loop | 3 to 280 | 13,700 to 15,800 |
| The second of the burst; each second of the backlog | 0; 0 | 10,800; 13,400 to 18,000 |
| p99 before the burst; in the second after the backlog | none completed | 19 ms; 21 ms |
| Leader | lost | kept |

The cause of the lower second of the burst was not isolated. The generator starts 120,000 tasks in it, on shared cores.
The budgets, the windows and the client thread were built together, so their separate gains are not measured.

## Connections of a new job

3,000 processes read one byte from 30 peers on one core. A handshake costs a peer about 0.4 ms, more than the rest of the job.

| cumulative change | failed jobs | connections for each job, mean |
|---|---|---|
| Hedge budgets, and a seed relays the first queries | 605 | 20.8 |
| A slow handshake or answer means busy, a call to a busy peer does not time out, and a short read dials one holder | 0, 0 | 4.3, 6.2 |
| The listener says that a handshake is queued | 0, 0 | 3.8, 4.5 |

**Wrong guess.** Budgets alone were expected to suffice. Each process has its own, and two paths avoided them: a call that
timed out was replaced for free, and a slow holder caused a merged lookup, which dials at least 3 peers.

For 10,000 library clients that arrive within a second at 9 peers with two cores each, the queued notice alone took the
connections from 25,000 and 31,000 to 13,000, and the slowest open from 5.1 and 5.6 s to 1.3 s. No lease lapsed in any of
these runs, in which the leader was paused after 4.2 s.

A completed TCP handshake cannot replace the notice, because the kernel of a paused peer completes it too.

## Leader or follower

A follower needs one more round trip, which a mount pays for each `stat`. A client that calls frequently therefore sends
one read at a time to the leader, while that is faster. A smoothed latency failed as the criterion: the first sample
includes the handshake, and kept a mount on the follower for about 100 reads. The minimum of the last 3 samples does not.

1,000 clients over 10,000 files, on 9 peers with two cores each: medians of 30,000, 74,000 and 89,000 opens a second,
depending on the other load, against 15,000 for 8004884 next to the first. An open cost the peers 100 µs of CPU, of which
60 µs were on the client thread. Extrapolated, 9 such threads on idle cores answer 150,000 a second. The profile is flat,
with the signature at about 10%.

After a pause of the leader at 1,000 opens a second, the slowest open took 626 ms, and 698 ms in 8004884.

## Short reads did not get faster

A process now makes one control connection and one to a holder. On the loaded machine that gained nothing:

| p50 | 8004884 | now | MooseFS |
|---|---|---|---|
| `short_ranges`, multiple of the link time | 2.5 | 2.6 | |
| `small_files`, multiple of the link time | 23 | 28 | 19 |
| `cat` of 16 KiB on loopback; `--version` | 21 ms; 7 ms | 25 ms; 9 ms | |

The links of these workloads have no bulk traffic, so round trips are cheap and the time is process start and waiting for a
core. Without worker threads `cat` uses 20% less CPU and takes as long.

## A Unix socket to the host's peer

fac27e9 calls the peer of the host without TLS, starts worker threads only for a long read, and dials less under overload. Its parts were not
measured alone. From here on, figures are from release builds of 333d054, in alternating runs with a high CPU weight at a load average of 10 to 350.

Testbed runs of 5 s with seeds 1 to 3, counting only reads whose bytes all crossed the link:

| | 8004884 | now | MooseFS |
|---|---|---|---|
| `short_ranges`, p50 in ms | 27.2, 29.5, 28.8 | 25.6, 29.6, 27.6 | |
| Its first byte | 12.4, 14.6, 14.3 | 9.8, 13.4, 11.4 | |
| Its p99 | 41, 44, 43 | 62, 62, 56 | |
| `small_files`, p50 in ms | 18.1, 17.9, 16.7 | 17.9, 14.9, 14.4 | 19.4, 16.3, 16.3 |

- 256 KiB take 14.0 ms at 150 Mbit/s, so the p50 is 1.83, 2.12 and 1.97 times that, against a goal of 2. An unaligned range needs 5 whole
  blocks for their hashes, and receives 1.28 times its bytes.
- **The p99 was worse than in 8004884,** because two readers can choose the same single holder and share its uplink. A range of 3 or more blocks
  now dials two holders and uses the first to answer (0bcf309). In alternating runs of 6 s, the p99 slowdown was 4.27 and 4.03 before, 2.86 and
  3.15 after, and 2.86 and 2.97 in 8004884. The second handshake costs 8 to 15% more CPU time.
- A small file takes 0.9 of MooseFS's time, against a goal of 0.5. A MooseFS read is `dd` on a running mount. A file on the reader's own host took as long
  as a remote one in both systems (17.5 against 17.8 ms, and 23.7 against 23.8, in an earlier run), so the link is not the limit.
- A `cat` of a range on loopback uses 7 ms of CPU time, `--version` 3.5 and `dd` 1.7. The kernel has twice as many samples as heronfs's own code, and
  page faults have 21%. Relocations have 9%; a binary at a fixed address would save most of that, but lose ASLR, and was not built.

## All goals again

8004884 ran with `heronfs-bench index` ported to it, so with its own client.

| | 8004884 | now |
|---|---|---|
| Opens a second, median | 19,000, 22,000, 17,000 | 131,000, 124,000, and 94,000 at a load average of 320 |
| Failures of 10,000 clients that lose the leader | 3,948, 4,913, 840 | 0, 0, 0 |
| Failures after a burst of 210,000 opens in 1 s | 223,992, 223,891 | 0, 0, 0 |
| Slowest open after the loss of the leader, ms | 672, 728, 660 | 611, 608, 615 |
| Failed jobs of 3,000 | 2,283, 1,314, 2,501 | 0, 0, 0 |
| Connections of a job | mean 34 to 44 | mean 3.5 to 3.8; at most 6, 4, 6 |
| 100 volumes readable after a kill, with slow fsyncs | none in 90 s, three times | 4.7, 4.8, 4.4 s |
| Slowest status reply with 500,000 files, ms | not run | 34, 31, 35 |

**Up to 3% of the jobs exceed 5 connections,** in 3 of 8 runs. In the one such run with full logs, each had dialed 3 seeds and 3 holders. The third holder follows
after `BUSY_HOLDER_DELAY`, 2 s, when the handshakes on one core take longer than that. A longer delay would meet the goal, and would equally
lengthen a short read whose first two holders are paused. It was not tried.

**The rate during a backlog is not always within 90% of the best second.** With the generator kept off the peers' core, the full seconds of the
backlog averaged 90, 87 and 84% of the best one, and the worst had 82, 75 and 73%. The worst is the second of the burst itself, or level with it, and all
exceed the closed loop before it. Other programs shared the machine, so this needs a run on an idle one.
