# The daemon's threads and memory

## Threads

4,000 peers on one machine have 8 thread IDs each, and a probe must never wait for bulk TLS or a disk.
One multi-threaded runtime would let 30 transfers of 4 ms each queue before a probe. So the core and
the control connections have the main thread, and bulk connections move to a second runtime with two
workers after their handshake. Disk threads exit after 1 s without work. Background work has its own
pool, because an unprivileged thread cannot raise its priority again. Its niceness is 10, not 19: a
witness must re-hash within 10 s on a busy host too.

## Memory

The goal was 20 MiB of RSS with 22,000 chunks. Measured on 12 peers with 64 KiB chunks:

| change | anonymous | RSS |
|---|---|---|
| After a large upload, no trimming (10 peers, 1 GB) | | 55 to 73 MiB |
| `malloc_trim` every 10 s, non-voter | 7 MiB | 22 MiB |
| The same, voter of the volume, with a 4 MiB index cache | 14 MiB | 29 MiB |

The other 15 MiB are clean pages of the binary and of libc, shared by every heronfs process on the host.
The binary has 15.7 MB of code, and the kernel maps 10.5 MB of it into an idle peer.

- Fat LTO with one codegen unit shrinks the loaded segments from 21.7 to 18.3 MB, and took 15 CPU-minutes
  to build. Not adopted.
- `madvise(MADV_DONTNEED)` on the code would lower the RSS figure, but the pages stay in the page cache,
  so it frees nothing. Not built.

### Below 20 MiB

24 peers with 3,000 chunks each, a binary that was just written (whose large folios the kernel maps whole, about 2 MiB more than
after a read from disk). Median and maximum RSS; the maximum is a voter. Each row adds to the row above it.

| change | RSS, MiB |
|---|---|
| None | 22.2, 25.1 |
| One malloc arena: `malloc_trim` does not shrink the others, and each kept up to the 2 MiB trim threshold. It [slowed small uploads](upload-chain.md#single-blocks), but the limit of 20 MiB needs it | 20.9, 22.3 |
| One codegen unit, and size optimization for start-up crates: 23.3 to 19.7 MB of code and constants | 19.1, 21.2 |
| The driver is no longer instantiated in the `heronfs` crate | 19.2, 21.2 |
| Size optimization for the `heronfs` crate: 17.6 MB, and about 1% more CPU time in `cat` (noisy) | 18.2, 20.2 |

With 22,000 chunks, and with the spare TLS buffers released every 10 s (they held up to 1.8 MiB), it was still 19.4 and 21.8.
A walk of the heap showed the store's inventory: 2.2 MiB of tree nodes, scattered among the freed upload buffers. With one bitmap
for each segment, private memory fell from 7.6 to 4.5 MiB, and RSS to 15.4 and 17.4 (on another machine, where the binary's pages
took 1 MiB less). Packed relocations would save 0.7 MiB more, but need glibc 2.36.

### With the host cache

A peer had 24.6 MiB 3 s after a preload, because the buffers of pulls, 13 MiB, stayed for up to 10 s. It now releases them 1 s after its last
transfer (83a86a8). The figures below are from 20 s after the last transfer, one run each, with a release build.

| cluster | RSS, median and maximum | private |
|---|---|---|
| 80 peers after `benchmark-cache zone` | 17.3, 19.6 | 2.2, 3.3 |
| 16 peers after `benchmark-cache jobs` | 18.1, 19.6 | 1.9, 3.6 |
| 24 peers with 22,000 chunks each, in 145 files | 18.2, **25.3** | 4.8, 11.0 |
| The same in 1,375 files | **20.4, 28.5** | 4.9, 12.6 |

In the last two rows exactly 9 peers, the number of voters, have the larger heap. The index cache grew from 1 to 32 MiB for
[slow disks](index-disks.md), and an idle voter keeps it. With two fifths of those chunks, the largest private memory was 7.8 MiB, and 6.1 with a
cache of 1 MiB. Releasing that cache when idle was not built: redb has no call for it, and the first opens after a quiet period would then wait for the
disk just as readers start to load it. The binary's code has also grown from 17.8 to 21.6 MB.

## Idle CPU time

A peer wakes about 13 times a second, and a wake-up costs about 100 microseconds in a virtual machine. The median is 0.13 to 0.17%
of a core. A probe's timer is replaced instead of reset when the reply arrives, because tokio still wakes at the earlier time;
its gain is within the noise.

Clusters of 100 and 300 peers once showed 4.4 to 9.0 KB/s. In a network namespace of their own, for 300 s, the same code sent 2.5 and 2.4 KB/s,
with medians of 0.18%. So the median was flat, and the earlier figure had either other traffic on loopback or the minute after the upload in it. The
maxima were real: 0.72% and 1.01%. Each had a cause that `schedstat`, `strace` and the count of sockets showed. All figures are from
a loaded machine, and each row adds to the row above it.

| busiest peer | cause | change | before | after |
|---|---|---|---|---|
| The index leader, 300 peers | Four blob checks a second, each with a handshake and a heartbeat round. | A follower answers unless a blob is dead. | 85 wake-ups a second, 0.90% | 32, 0.42% |
| The same | A follower pinged the leader after every read that it had answered alone. | Such a read needs no leader. | 0.42% | under 0.23% |
| Every peer, 300 peers | Each connection had its own 15 s timer, and tokio wakes more than once for each. | The timers share a phase. | 20 wake-ups a second | 11 |
| The seeds, 300 peers | Two searches a second, each with a handshake. | One every 2 s. | 0.27% | under 0.21% |
| The seeds, 4,000 peers | A long link was kept within a sixteenth of its distance, so a fixed share of the ring kept the seed that it met first (found by reading the code). | The search ends within 2 peers. | not measured alone | at most 81 links to one of 10,000 peers (simulated) |
| The seeds, 1,000 peers | After a mass start, the interval between searches took 15 minutes to reach its maximum. | It does so once the view is stable. | 190 sockets, 0.31% | 97, under 0.2% |
| The three peers nearest to a volume's key, 1,000 peers | The first blob check of every peer looked the voters up at them. | The peer relays that lookup. | 260 sockets, 0.52% | gone |
| All followers, 1,000 peers | A check over a new connection outlasts the 10 ms hedge delay, and then dials two more voters. | A hedge delay of 100 ms, and one check a second (made together). | 0.32% and 19.4 MiB | 0.25% and 18.8 MiB |

The last change delays the reclaim of space: a round takes 66 minutes on average among 4,000 peers instead of 17. Clusters of up to 60
peers are unaffected.

With these changes, 24 peers with 22,000 chunks each use at most 0.26% of a core. Their RSS is 17.4 MiB (median) and 21.8 (maximum), against
16.7 and 17.5 for a build from just before the change to four malloc arenas (one run each; other commits lie between the two).
Two arenas gave 18.1 and 20.4, and one gave 17.9 and 19.1, so the peer has one again.

**`timerfd`.** `strace` showed two wake-ups for each timer of over 64 ms, because tokio's wheel first moves it to a finer level. The control loop
and the host monitor now sleep on a `timerfd`. Four clusters of 100 peers ran at once on a saturated machine, two with each version: the medians
fell from 0.248 and 0.242% of a core to 0.215 and 0.213, and the maxima from 0.37 and 0.38 to 0.36 and 0.35. Those figures also show that
the cost of a wake-up nearly doubles when every core of the machine is busy.
