# Where the main job's time goes at the real rates

**Problem.** The figures for fast readers had a fifth to a twentieth of the campus's rates, where the median was about 1.05. At the real rates a read lasts 1 to 3 s, so CPU time and every fixed delay count.

## Method

[`real_rates`](../testbed/README.md#real-rates) on an idle 32-vCPU AMD EPYC guest, with default settings and 9 index peers. Two hosts with 10 Gbit/s read files of 1 to 3.5 GiB from 160 peers with 1 Gbit/s and cold disks,
and 43% of the peers power off from 20 to 80 s. All figures are measured, and the tables come from `testbed/time-table`.

**The limit** is one plain TCP flow for each reader, from a server's memory into the same consumer, with the same power-offs around it (`--system tcp`). The consumer is one thread that reads a pipe and computes a CRC.

## Before

One run of each row with seed 1, without link-time optimization. The hypervisor stole at most 0.1 cores, and no read failed. de51fec1 is release 0.3.0 with the bug fixes of 0.4.0.

| slowdown | reads | p50 | p90 | slowest | p50 before the shutdown | first byte, ms: p50; slowest | busy cores |
|---|---|---|---|---|---|---|---|
| Plain TCP | 113 | 1.02 | 1.18 | 1.27 | 1.01 | 6; 11 | 4 |
| 0.3.0, `cat` | 93 | 1.35 | 1.54 | 2.05 | 1.31 | 46; 157 | 19 |
| de51fec1, `cat` | 89 | 1.41 | 1.62 | 1.87 | 1.30 | 43; 104 | 20 |
| de51fec1, first reads through the mount | 12 | 1.36 | 1.61 | 1.62 | | | 7 |
| de51fec1, S3 with curl | 76 | 1.66 | 1.91 | 2.09 | 1.58 | 54; 195 | 19 |

| share of the fetches' time | link | shared | start | consumer | late block | disk | uplink |
|---|---|---|---|---|---|---|---|
| 0.3.0, `cat` | 55% | 2% | 1% | **31%** | 0% | 5% | 7% |
| de51fec1, `cat` | 57% | 2% | 1% | **32%** | 0% | 3% | 5% |
| The mount | 70% | 0% | 0% | **24%** | 1% | 1% | 4% |
| S3 | 45% | 1% | 1% | **44%** | 0% | 3% | 7% |

The link waits mostly for the path from the host's peer to the job. The mount's rereads come from the page cache and still take 0.70, so `dd`, the pipe and the consumer allow only 1.7 GB/s.
A job that is this close to its link cannot catch up on bytes that arrive late.
