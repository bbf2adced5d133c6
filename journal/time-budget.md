# Where the main job's time goes at full size

## The question for many machines

One machine holds 160 peers and 3 fast readers at a fifth of the real rates, and gives about 5 first reads for each interface, so its
p99 is one read. The simulator has 4,000 peers, but no host cache, no TCP and no CPU. Neither shows what happens when 300 jobs on
75 hosts share popular files and holders while 1,720 real peers leave. Even at a twentieth of the real rates those hosts receive 4.7 GB/s,
from 2 TB of disks. The run should answer:

1. What is the p99, and which resource do the slowest reads wait for?
2. Do 9 index peers enroll and serve 3,991 storage peers?

## Method

`testbed/campus` with `campus.toml` on 255 VMs: 75 with 4 cores and one reader's host each, and 180 with 2 cores and 22 other hosts each. Every host has its own namespace,
link and limited disk. There are 9 index peers, all data is encrypted, and every setting is the default. All figures are measured, in one run for each commit.

A pilot with 67 hosts set the scale. At a tenth of the real rates a reader's VM used 2.6 of its 3 cores, and 22 holders 1.1 cores for 42 MB/s, because the VMs' traffic passes through
tunnels in user space. So the rates are **a twentieth**: 50 Mbit/s and 7.5 MiB/s for a peer, and 500 Mbit/s for a reader. The sizes, the counts and the 60 s of the shutdown are real.
A read thus lasts 20 times longer than on the campus, which makes a fixed delay such as a timeout 20 times cheaper, and the shutdown 20 times faster relative to repair.
The round trip is 2 ms. No uplink is limited, no host has 25 times, and S3 is not used. Processors differ by up to a factor of 2 between VMs.

**The limit** of a read is its size over an equal share of its host's link among the jobs that run at each moment: 164 s for the mean file of 2.6 GB beside three other jobs.
The holders allow that: the readers need 750 peer links, and 2,280 stay. With all 75 hosts receiving 20 plain TCP flows at once, the slowdown was 1.000, and 1.003 at p90 and 1.24 on the worst VM.

## The first run: 74c586b7

The 3,991 storage peers enrolled in 19 s, and `peers` then listed all 4,000 in 2.5 s. 32 writers stored 128 files (309 GiB) in 8 minutes, with a slowdown of 2.7 (1.3 to 9.1).
Jobs started reads for 200 s, and the shutdown ran from 60 to 120 s. **31 of the 454 reads failed.** The run was cut after 9 minutes, so the reads that still ran on 26 hosts
are missing, and so are those hosts' samples. The table is therefore too good.

| part of a read, over its limit | half had finished | 90% | 99% | the last |
|---|---|---|---|---|
| **The whole read** | 1.07 | 3.9 | failed | failed |
| First byte, in seconds | 0.66 | 1.4 | 3.8 | 14 |
| Bytes 0% to 10% | 1.52 | 4.8 | 17 | 45 |
| 10% to 50% | 1.08 | 3.1 | 6.1 | 13 |
| 50% to 90% | 1.03 | 2.4 | 4.9 | 9.5 |
| 90% to 100% | 0.56 | 1.7 | 6.2 | 11 |

The rows of the parts cover the reads that succeeded.

| mean use, and in brackets the host-seconds above 90% | before the shutdown | during | after |
|---|---|---|---|
| Readers receive | 97% (96%) | 95% (92%) | 88% (82%) |
| Readers send | 3% | 4% | 4% |
| Readers' VMs compute | 61% (1%) | 59% (0%) | 54% (0%) |
| Remaining holders send | 23% (4%) | 30% (6%) | 34% (7%) |
| Their disks read | 24% (6%) | 29% (6%) | 33% (7%) |
| Their VMs compute | 56% (0%) | 69% (6%) | 55% (1%) |

By the `read_profile` lines, a fetch spent 22% of its time receiving, 53% waiting for the link behind the host's other jobs (75% would be the two together at the limit, in a ratio of 1 to 3),
18% waiting for its sources' uplinks, 4% for a late block with its memory full, 2% for the consumer and 1% for disks.

**Why the last were last.** The machines were not busy, and three quarters of the holders' capacity was idle.

1. **A fault: 6 files had chunks without a live copy.** The uploads had exchanged contended always-on holders for any spare. Only 203 of 1,302 segments had 6 holders, and some had 20.
   572 of 79,250 chunks had no always-on copy and 36% had under 4, minutes after their write. No earlier test had concurrent writers, tiers and a shutdown together.
2. **Waiting for others: no reader supplied another.** A cache announced its bound address instead of its advertised one, and these hosts are behind NAT. Files with over 8 readers had a p50 of 1.9.
3. **Unequal shares.** The readers' links were full, but a job with slow sources lost its share to the other three and never got it back. Files with one reader had a p90 of 1.85.

The pilot had also shown that a reread could stall for 10 s behind its own cache. One machine had shown none of the first three.

## The second run: 736a489d

It adds [the tiers of an upload](upload-placement.md) in their first version, the advertised address of a cache, and [equal shares and sharing among fast readers](popular-files.md). One run cannot separate their gains.
These VMs were slower: the hypervisor stole 16% of the readers' CPU time, against 5%. Plain TCP had 1.000, 1.045 at p90, and 1.20 on the worst VM.

**The ingest was half as fast,** with a slowdown of 5.3 (2.0 to 16), because a writer now waits for a contended always-on holder. To save time, 32 more writers joined after 7 minutes, and the dataset was cut to 96 files (230 GiB).
That makes the most popular file a little more popular. 3.7% of the chunks had under 4 always-on copies, and none had 0.

**No read failed.** The first load had 300 jobs. The hosts then returned, and a second load had one job on each of the 75 hosts, with another shutdown of the same hosts. Afterwards every chunk had at least 3 live copies.

| part of a read, over its limit | 300 jobs, 497 reads: half | 90% | 99% | the last | 75 lone jobs, 201 reads: half | 90% | 99% | the last |
|---|---|---|---|---|---|---|---|---|
| **The whole read** | 1.04 | 1.12 | **1.68** | 1.80 | 1.07 | 1.17 | **1.84** | 1.99 |
| Through `cat`, first reads | 1.04 | 1.10 | 1.69 | 1.80 | 1.06 | 1.11 | 1.30 | 1.99 |
| Through the mount, first reads | 1.05 | 1.25 | 1.56 | 1.68 | 1.11 | 1.23 | 1.90 | 1.90 |
| First byte, in seconds | 0.45 | 1.2 | 1.8 | 2.3 | 0.48 | 1.1 | 1.5 | 1.8 |
| Bytes 0% to 10% | 1.40 | 2.05 | 3.1 | 4.6 | 1.83 | 3.3 | 5.2 | 7.8 |
| 10% to 50% | 1.08 | 1.33 | 1.74 | 2.1 | 1.05 | 1.23 | 1.66 | 1.9 |
| 50% to 90% | 1.04 | 1.20 | 1.71 | 2.0 | 1.04 | 1.19 | 1.64 | 2.4 |
| 90% to 100% | 0.55 | 0.91 | 1.12 | 1.3 | 0.45 | 0.84 | 1.54 | 3.2 |

The first tenth also fills the read-ahead, and the last tenth drains it.

| mean use during the shutdown, and in brackets the host-seconds above 90% | 300 jobs | 75 jobs |
|---|---|---|
| Readers receive | 95% (88%) | 93% (87%) |
| Readers send | 57% (15%) | 32% (14%) |
| Their disks read | 34% (10%) | 35% (10%) |
| Their VMs compute; of that, stolen | 64% (1%); 16% | 56% (0%); 16% |
| Remaining holders send | 12% (0%) | 19% (2%) |
| Their disks read | 13% (1%) | 17% (2%) |
| Their VMs compute | 51% (2%) | 54% (2%) |

With 300 jobs, a fetch spent 27% of its time receiving and 66% behind its host's other jobs, so the link was in use for 93%. It waited 6.5% for its sources' uplinks, and under 0.5% for everything else.
Other readers supplied 52% of the bytes, and 0.1% arrived twice. The 54 reads of the most popular file had a p50 of 1.04.

**Why the last were last, with 300 jobs: mostly a slower machine.** Nine of the ten slowest reads ran on two VMs that lost over half of their CPU time. This is a correlation, and no experiment has confirmed it.

| stolen from the reader's VM | `cat`: reads | p50 | slowest | mount: reads | p50 | slowest |
|---|---|---|---|---|---|---|
| Under 10% | 130 | 1.03 | 1.10 | 56 | 1.04 | 1.10 |
| 10% to 20% | 120 | 1.04 | 1.11 | 70 | 1.05 | 1.53 |
| 20% to 40% | 61 | 1.07 | 1.19 | 31 | 1.10 | 1.35 |
| Over 40% | 19 | 1.14 | 1.80 | 10 | 1.28 | 1.68 |

**With lone jobs it is not the machine.** The three slowest reads had under 10% stolen, and received at only 39% to 58% of their link. Two of them ran while their host's disk was 74% and 80% busy, and its uplink
saturated for a third to a half of the time, both for other readers. The third had neither; its file had no other reader.

### What stood in the way

1. **A reader's CPU time.** The peer takes two thirds of one of these cores for 60 MB/s received and 35 MB/s sent, with the kernel's share of the emulated link. That is why a slow VM falls behind, and [why one stream stays under 2 GB/s](cpu-roofline.md).
2. **Readers serve each other while the holders are over 80% idle.** That costs their uplinks, disks and CPU time, and probably the lone jobs' tail. Taking from another reader only what the holders cannot supply [gained nothing](popular-files.md#holders-before-readers-built-twice-not-kept), and [evicted pages](fast-read-paths.md#evicted-pages) are a likelier cause of the tail.
3. **Concurrent ingest.** A file's slowest chain sets its pace, and always-on holders are no longer exchanged freely.
4. **Real rates.** Nothing here shows a read of 2 s, in which one timeout costs half of the time.

## The third run: fdcc75c4

**The questions.** Do the changes to sharing, to the reader's CPU time and to the choice of a chain's holders remove the tails of the second run? One machine cannot show them: they came from 75 readers that serve each other.
Do writers and the return of the 1,720 hosts disturb the reads?

The set-up is that of the second run, without link-time optimization. 4 more fast hosts replace, delete and read files of 16 to 64 MiB, and each host returns 110 s after its departure. The readers' caches were cleared between the
two loads. In the second run they were not, so some of its lone "first" reads were rereads. The hypervisor stole 7% of the readers' CPU time instead of 16%, so **part of each gain below is the machines'.**
Plain TCP had 1.000, 1.010 at p90, and 1.23 on the worst VM.

32 writers stored the 96 files in 8.5 minutes, with a slowdown of 3.7 (6.4 at p90, 8.0 at worst). That is between the first run's 2.7 and the second's 5.3, which had up to 64 writers; the model had predicted 2.5.
No chunk had over 6 copies afterwards, and 29 of 58,932 had under 4 always-on copies, against 3.7% before.

**No read failed,** and the 60 writes of the changing files violated no promise.

| part of a read, over its limit | 300 jobs, 521 reads: half | 90% | 99% | the last | 75 lone jobs, 372 reads: half | 90% | 99% | the last |
|---|---|---|---|---|---|---|---|---|
| **The whole read** | 1.04 | 1.09 | **1.29** | 1.47 | 1.06 | 1.12 | **1.39** | 1.45 |
| Those that overlap the shutdown | 1.04 | 1.09 | 1.34 | 1.47 | 1.06 | 1.11 | 1.31 | 1.39 |
| Through `cat`, first reads | 1.04 | 1.09 | 1.25 | 1.47 | 1.05 | 1.11 | 1.40 | 1.45 |
| Through the mount, first reads | 1.04 | 1.10 | 1.38 | 1.39 | 1.07 | 1.13 | 1.17 | 1.17 |
| Rereads through either | | | | 1.05 | | | | 1.10 |
| First byte, in seconds | 0.42 | 1.1 | 1.6 | 1.9 | 0.61 | 1.2 | 2.2 | 2.5 |
| Bytes 0% to 10% | 1.30 | 1.89 | 2.7 | 2.9 | 1.74 | 3.3 | 5.6 | 6.2 |
| 10% to 50% | 1.06 | 1.32 | 1.56 | 1.7 | 1.04 | 1.20 | 1.37 | 1.5 |
| 50% to 90% | 1.03 | 1.16 | 1.40 | 1.8 | 1.04 | 1.15 | 1.32 | 1.7 |
| 90% to 100% | 0.59 | 0.99 | 1.17 | 1.3 | 0.44 | 0.80 | 1.05 | 1.2 |

| mean use during the shutdown, and in brackets the host-seconds above 90% | 300 jobs | 75 jobs |
|---|---|---|
| Readers receive | 97% (96%) | 95% (89%) |
| Readers send | 61% (14%) | 36% (18%) |
| Their disks read | 18% (3%) | 21% (5%) |
| Their peers use one core | 72% (7%) | 56% (2%) |
| Their VMs compute; of that, stolen | 64% (0%); 6% | 54% (0%); 7% |
| Remaining holders send | 11% (0%) | 18% (2%) |
| Their disks read | 11% (1%) | 16% (1%) |

With 300 jobs, a fetch spent 27.5% of its time receiving and 67% behind its host's other jobs, 5% waiting for its sources' uplinks, and 0.2% for everything else. A lone fetch spent 93% receiving and 5% waiting for uplinks.
Other readers supplied 55% and 35% of the bytes. From 120 to 200 s, which includes the first half of the return, the readers' links were as full as before. The peer's CPU time did not visibly fall.

| stolen from the reader's VM during the read | 300 jobs: reads | p50 | p99 | slowest | lone jobs: reads | p50 | p99 | slowest |
|---|---|---|---|---|---|---|---|---|
| Under 10% | 427 | 1.04 | 1.16 | 1.30 | 302 | 1.05 | 1.17 | 1.21 |
| 10% to 20% | 61 | 1.05 | 1.39 | 1.39 | 45 | 1.06 | 1.14 | 1.14 |
| Over 20% | 33 | 1.12 | 1.47 | 1.47 | 25 | 1.14 | 1.45 | 1.45 |

**Why the last were last.**

1. **A slower machine.** The 8 slowest lone reads, and 6 of the 12 slowest with 300 jobs, ran on VMs that lost 32% to 62% of their CPU time. Their links were not full. This is again a correlation.
2. **Unequal shares.** The other 6 ran on three mounts whose links were full. On each, two jobs read the most popular file at once and had 0.45 to 0.65, so the other two got under a fifth of the link each.
   [popular-files.md](popular-files.md) has the follow-up, which has not run at this size.
3. **The start of a short file.** On the other VMs, the slowest lone reads (1.18 to 1.21) were of 1.1 GB, whose first tenth took 10 s instead of 1.8.

The lone jobs' tail of the second run is gone from the undisturbed VMs, although readers serve each other as much as before. So my guess that sharing caused it was wrong. The [faults of evicted pages](fast-read-paths.md#evicted-pages) fit, and so do the caches that were not cleared.

**`fsck` missed the returned hosts.** 70 s after the last return it counted 4 to 6 copies of each chunk, in the proportions of a campus whose 1,720 hosts are still off. They served reads. Their cold disks of 8 IOPS probably could not read
the trailers within the 3 s that it allowed.

## What stands in the way

1. **A reader's CPU time.** Its peer takes 0.7 of one of these cores for 60 MB/s received and 38 MB/s sent, with the kernel's share of the emulated link, so a VM that loses half of its time falls behind. [The profile is flat](slow-sources-cpu.md).
   Plain TCP itself misses 1.15 on the worst of these VMs.
2. **Concurrent ingest.** A file ends with [the worst of its swarms](concurrent-ingest.md#the-bound).
3. **Real rates.** Nothing here shows a read of 2 s, in which one timeout costs half of the time.

## The fourth run

**The questions.** One machine cannot hold 32 writers among 4,000 peers, or 75 readers that serve each other.

1. What is the median slowdown of 32 concurrent writers now? The third run had 3.7, where the model predicted 2.5.
2. Does the fix of unequal shares on a mount hold with 300 jobs?
3. Do the scheduler's changes for the [real rates](real-rates.md) and the bug fixes of 0.4.0 keep the p99 at full size, without a failed read?

The set-up is that of the third run's first load, at d17682a1 without link-time optimization. The lone jobs were not repeated. The hypervisor stole 6% of the readers' CPU time, as then. Plain TCP had 1.000, 1.003 at p90, and 1.22 on the worst VM.

### Ingest

32 writers stored the 96 files in 7.5 minutes, with **a median slowdown of 3.2** (5.6 at p90, 9.0 at worst), against 3.7 (6.4; 8.0). The target is 2.2, and the [model](chain-plans.md) predicted that.

| files | count | median slowdown | median seconds |
|---|---|---|---|
| 1 to 1.5 GiB | 24 | 5.1 | 117 |
| To 2.5 GiB | 28 | 3.7 | 128 |
| To 3.3 GiB | 24 | 2.6 | 131 |
| To 4 GiB | 20 | 2.3 | 141 |
| The first 32, which start in the same second | 32 | 4.3 | 153 |
| Those that start after 20 to 200 s | 29 | 2.5 | 125 |
| The later ones | 35 | 3.0 | 122 |

A file's time hardly depends on its size. One segment takes a holder's link 43 s, so the typical file lasts 3 of those, where the model and 500 real peers had 2.2. The simultaneous starts are the worst.
Either some holder of most files still has three chains, or two chains share a link unevenly. The chains were not traced, so this run cannot tell.

### Reads

**None of the 529 reads failed,** and the 30 writes of the changing files violated no promise.

| part of a read, over its limit | half had finished | 90% | 99% | the last |
|---|---|---|---|---|
| **The whole read** | 1.02 | 1.05 | **1.43** | 1.75 |
| The 388 that overlap the shutdown | 1.03 | 1.06 | 1.61 | 1.75 |
| Through `cat`, 317 first reads | 1.02 | 1.06 | 1.18 | 1.29 |
| Through the mount, 166 first reads | 1.03 | 1.06 | 1.69 | 1.75 |
| Rereads through either | | | | 1.07 |
| First byte, in seconds | 0.32 | 0.93 | 1.6 | 2.4 |
| Bytes 0% to 10% | 1.09 | 1.60 | 2.9 | 3.6 |
| 10% to 50% | 1.05 | 1.29 | 1.58 | 2.0 |
| 50% to 90% | 1.02 | 1.12 | 1.53 | 2.0 |
| 90% to 100% | 0.82 | 1.05 | 1.27 | 1.9 |

| mean use, and in brackets the host-seconds above 90% | before the shutdown | during | after |
|---|---|---|---|
| Readers receive | 98% (96%) | 98% (96%) | 98% (97%) |
| Readers send | 64% (17%) | 60% (13%) | 51% (6%) |
| Their disks read | 6% (1%) | 12% (2%) | 20% (4%) |
| Their peers use one core | 75% (12%) | 74% (7%) | 74% (5%) |
| Their VMs compute | 64% (0%) | 63% (1%) | 62% (1%) |
| Remaining holders send | 8% (0%) | 12% (0%) | 16% (0%) |
| Their disks read | 8% (0%) | 12% (1%) | 15% (1%) |

A fetch spent 28% of its time receiving, 68% behind its host's other jobs, 4% waiting for its sources' uplinks, and under 0.1% for everything else. Other readers supplied 54% of the bytes, and 0.02% arrived twice.
The largest daemon of a reader's host, with four jobs, had a peak of 1.9 GiB resident, shared memory included. The earlier runs did not record that.

| stolen from the reader's VM during the read | reads | p50 | p99 | slowest | the third run's p99 |
|---|---|---|---|---|---|
| Under 10% | 472 | 1.02 | **1.08** | 1.11 | 1.16 |
| 10% to 20% | 25 | 1.05 | 1.11 | 1.11 | 1.39 |
| Over 20% | 32 | 1.09 | 1.75 | 1.75 | 1.47 |

**Why the last were last: a slower machine.** The 6 slowest reads ran on one mount whose VM lost 51% to 60% of its CPU time, and the next 4 on a VM that lost 42% to 51%. Their links were not full.
So the p99 of all reads is worse than the third run's 1.29, and that of the undisturbed VMs is within the target. This is again a correlation, and one run cannot exclude that the mount now suffers more on a starved host.
The unequal shares are gone: no read on a VM that kept 80% of its time exceeded 1.11.

**`fsck` of the 96 files had not ended after 40 s,** two minutes after the last return, and was stopped. So the copy counts after this run are unknown.

### What stands in the way now

1. **A reader's CPU time.** Its peer still takes 0.74 of a core for 61 MB/s received and 37 MB/s sent. The new hand-over removed a serial stage of fast streams, which these slow ones never met.
2. **Concurrent ingest,** at three segment times for a file.
