# A peer's CPU time with many slow sources

**Problem.** At full size a reader's peer took two thirds of a core for 60 MB/s received and 35 MB/s sent, and readers on VMs with stolen CPU time were the whole tail ([time-budget.md](time-budget.md)).

That is reproduced by 4 jobs at 500 Mbit/s from 32 to 64 holders at 50 Mbit/s: 7 to 10 core-seconds per GB, against 1.0 on unshaped links. All figures are measured on 5 cores of a machine
at a load of 140 to 380, where two equal runs differ by up to 30%. Counts and shares of one profile are therefore more reliable than totals.

## Where it goes

With 64 holders and a second host that reads the same ranges 1 s later:

| part of the peer's time | share |
|---|---|
| The kernel's network: the emulated link, acknowledgements, `recv` and `send` | 23% |
| The scheduler, without its allocations | 20% |
| Page faults of new block buffers, once for each buffer | 15% |
| Wake-ups: tokio, `futex` and `epoll_wait` | 12% |
| Admission to a cache on tmpfs | 6% |
| BLAKE3, AES and copies | 6% |
| `malloc`, framing and the rest | 18% |

So the bytes hardly matter. A block costs 2.3 returns from `epoll_wait`, one for its header and one for its payload, and 0.9 requests. Each finds the processor's caches cold.
`SO_RCVLOWAT` was already set for the payload.

## Options

| option | result |
|---|---|
| **The thread that produces a request writes it** | Chosen. Waking the connection's task also woke a second worker. For 6,144 blocks, the fetch workers' `futex` calls fell from 12,700 to 6,800, and their context switches from 54,000 to 45,000 for each GB. |
| **Loads are assigned at an interval while a fast link's window is full** | The scheduler's time fell by a third, relative to that of BLAKE3 in the same profile. Each tick, bitmap and buffer message had rated the holders of every chunk without a load. That was with an interval of 4 blocks; it now has one for each other stream ([popular-files.md](popular-files.md)). |
| The same interval for the ticks | No further gain was measurable. Not kept. |
| One worker, instead of the first row | 31,000 context switches, and 10% to 25% less time. Not kept: a fast link needs several, and one thread on a VM that loses half of its time is near its limit. |
| That worker sleeps for 1 or 2 ms before it parks | 8,000 to 16,000 context switches, but only about 8% less time again, which is within the noise. It adds to the delay that controls the window. |
| `SO_RCVLOWAT` for the header too (not built) | It would halve the wake-ups. But a short message can come instead of a block, and the window needs the header's time. |
| Requests for 2 or more blocks (not built) | Fewer wake-ups at both ends, but each of 10 holders has only 3 to 9 requests. |

With the first three rows, `benchmark-cpu cold_jobs --server-count 48 --link-mbit 50 --file-mib 1024` went from 8.4 (8.3 to 8.7) to 7.2 (6.5 to 8.4) core-seconds per GB, with the jobs and their consumers.

## What stands in the way

The profile is flat: no function outside the kernel has more than 3%. A quarter is the kernel's work for 16 KiB packets, and most of the rest is paid for each block or each wake-up. A large gain needs longer requests, or fewer
sources at a time, which changes the scheduler's behavior when a source stalls.
