# The slowest reads at the real rates

**Problem.** In `real_rates` a read of 1 GiB lasts 0.9 s, and the slowest had slowdowns of 2.1 to 3.2. The target of 1.15 leaves 130 ms. The guess was a fixed timeout after a power-off.
**That guess was wrong.** No traced outlier waited for a dead holder. They waited for the scheduler's own order, for the host's cache files, or for CPU time.

"Simulated" is `report_read_tail`: one read of 1 GiB at 10 Gbit/s (899 ms) from 4 segments of 6 holders among 50, with cold disks, 12 seeds, and a consumer of 1.25 times the link's rate unless stated.
"Measured" is 64 peers at the real rates with 2 files of 1,000 MiB, on 13 cores of a loaded guest, one run each. A temporary log line at each tick gave the state of the stream's first missing block.

## The fixed waits of a read

| wait | length | does a read meet it? |
|---|---|---|
| A silent holder with requests | Twice the latency and 10 ms until they leave the window, and three times that until their repeat; 5 s until the disconnection | Yes, and the repeat also needed a free slot: 155 ms in one trace. Changed. |
| A connect, a handshake or a lost SYN | 1 to 20 s | No. All holders are dialed at once, and only connected ones get loads. |
| A stall of one connection, as for TCP's retransmission timer | 200 ms | Silences of 85 to 160 ms occur on live holders. They count as a silent holder. |
| A lookup through dead peers | Hedged after 10 and 20 ms; it ends at the first answer | Measured with 36 power-offs in 15 s: 969 new processes read 1 MiB in 25 ms at the median, and 61 at most. |
| A dead voter or seed | The same | With 10 power-offs of the 9 index peers in 25 s: 26 ms, and 67 at the p99 of 1,418. **The slowest took 630 ms,** probably for an election. |
| The awaited block has no request | 1 s, checked every 200 ms | Yes: it was the only bound on the first cause below. |
| Another reader's claim | The holder's time for its reserved blocks, at most 1 s | Simulated: about 80 ms, for the foremost of 4 readers. |
| A holder's refusal | 200 ms, or 15 to 45 queue targets | Only with 256 MiB of buffers, or over 12 readers of a blob. |
| The host's own disk | 20 ms for a probe, 100 ms for a late run, 750 ms for a stall | None of those was seen. System calls that blocked the stream's thread were. |

## Causes

1. **A random order, whenever another cache was linked.** To let a crowd fetch different blocks, a holder got a random one of its next 25. Later blocks keep filling those 25, so the last block of a chunk waited
   for a geometrically distributed time: 700 ms in one trace, without any fault, while 630 MiB arrived behind it. Holders refer every host that has read the file, so this hit all rereads and no run with `cache-size = 0`.
2. **A dead reader's bitmap** kept holders from sending its blocks first.
3. **A follower behind one slow connection.** A chunk that another reader has got a load only at an idle holder. The leader reserves over a chunk at each of its holders although it uses half of their time, so none was idle,
   and the follower's link ran at half of its rate.
4. **The repeat of a late request needed a free slot** at the other source at the moment of a tick. A full link refills each slot at once. The request is now withdrawn, and the ordinary assignment takes its block next.
5. **The last `close` of an evicted cache file.** It deletes the file, and waits for its writeback. Kernel stacks showed the stream's thread there during 2 of the 3 longest gaps in 78 rereads (163 and 112 ms). A blocking thread now closes it.
6. **Evicted pages of a prepared run** blocked that thread for 190 ms, and **a holder of two segments** sent the later one for up to 150 ms. Those were fixed with the hand-over and with the deadlines.

## Results

| simulated: mean and slowest, in ms | before | with 1 to 4 | with the new deadlines too |
|---|---|---|---|
| Undisturbed | | 941, 958 | 935, 946 |
| Another host has read the file | 1,020, 1,148 | 942, 950 | 936, 945 |
| A holder loses power 1 s before the read | | 940, 949 | 935, 941 |
| At 400 ms | 946, 975 | 945, 974 | 936, 948 |
| At 820 ms, the worst time | | 963, 985 | 957, 975 |
| A holder's uplink falls to 5% at 750 ms | 1,005, 1,038 | 990, 1,027 | 990, 1,041 |
| A reader that is 100 ms ahead loses power at 400 ms | 1,135, 1,224 | 961, 1,014 | 918, 924 |
| That reader sends at a third of its rate | 1,213, 1,343, without change 3 only | 934, 944 | 981, 1,000 |
| A second reader starts at the same time | | 981, 1,027 | 957, 973 |
| Three more start 50 ms apart | | 1,065, 1,154 | 1,029, 1,075 |

Change 4 alone took a power-off at 820 ms from 971 to 963 ms, and that of another reader at 780 ms from 977 to 950. Change 2 was not measured alone. With a consumer of 1.5 times, change 1 alone took the second row from 984 to 933.
But without change 3 it made a follower slower, from 924 to between 945 and 991.

In `report_fast_reads`, the p99 of `rereads` went from 1.22 to 1.15 and that of `lone-jobs` from 1.16 to 1.11, before the last form of change 1; `stalling` stayed at 1.33 to 1.34, and `crowd` went from 1.35 to 1.36.
At equal links (`report_slowdowns` with the same build, 9 scenarios with crowds, cold disks and their owners) the medians moved by at most 0.008 and the p99s by at most 0.03 either way. The disks read up to 0.03 bytes more for each byte.

| measured, one reader, 27 power-offs of holders in 20 s | median | slowest | longest wait for the first missing block: median, slowest |
|---|---|---|---|
| Before | 1,331 ms | 1,536 | 119, 308 |
| With all of these, the new hand-over and the new deadlines | 1,056 | 1,238 | 33, 70 |

After change 5, the longest gap at the consumer in 65 rereads was 96 ms, against 163 in 78.

## What failed

| option | result, simulated |
|---|---|
| No random choice beside a fast reader | A follower took 977 ms instead of 924, and the slowest read beside a dying reader 1,323 instead of 1,189. |
| A choice within one word on every fast link | 30 readers of one file had a median of 1.33 instead of 1.22. The span now follows the number of readers that have blocks. |
| Holders with up to 3 reserved chunks help a follower | No better than 2. |
| A late chunk ignores its claim | No gain, and up to 0.7% more duplicates. |
| Slack that counts the consumer's time for the later blocks | At most 10 ms of the mean. |

No timeout was shortened. The waits that a read meets already followed the measured latency, and the fixed ones only end connections or guard against faults of the other rules.

## What stands in the way

Full-size `real_rates` through `cat` on idle 32-vCPU AMD EPYC guests, measured, with the temporary log line. No read failed. The two builds ran on different machines, and the later one also has a faster hand-over.
Rereads take a tenth of their bytes from the host's cache, which lowers the medians.

| build | seed | reads | p50 | p90 | slowest | longest gap at the consumer | the vCPUs waited for their host |
|---|---|---|---|---|---|---|---|
| Without change 5 | 1 | 100 | 1.19 | 1.47 | 2.11 | 769 ms | 74 s |
| | 2 | 105 | 1.12 | 1.21 | 1.34 | 102 ms | 13 s |
| | 3 | 109 | 1.14 | 1.31 | 2.00 | 741 ms | 61 s |
| 69209cbc, with it | 1 | 116 | 1.04 | 1.15 | 1.88 | 90 ms | 3 s |
| | 3 | 122 | 1.02 | 1.13 | 1.33 | 115 ms | 4 s |

The later build has a p99 of 1.43, and 1.24 from the first fault on, where its slowest read has 1.33. **The target of 1.15 is missed.** The gaps of about 750 ms fit cause 5, but no stack of one was taken.

1. **The first seconds of a new machine.** With both builds, the 3 slowest reads of seed 1 began in the first 5 s of the machine's first run. With the later one their windows were full, and blocks arrived at half of the link's rate.
   First touches of the guest's memory are the guess. The next run had 1.27 at worst in that time.
2. **Waits of about 100 ms.** The 1.33 had two, in which its first missing block was loaded at a holder and had no request. The cause was not traced. The target leaves room for one such wait only if nothing else is lost.
3. **The machine.** 22 of its 32 cores are busy, and plain TCP had 1.27 at worst on such a guest.
4. **An index election** delays a read that starts during it, because only 64 MiB are fetched before the lease. The index peers of this workload stay on.
