# Index failure detection and large volumes

## Fast elections in groups that are idle

A silent loss of the leader may stall a volume for 2 s, and an idle peer may use 0.3% of a core. Raft's usual timers
need about 10 heartbeats a second for the first, which is 160 messages a second at the leader of 9 voters (computed).

The `raft` crate is therefore never ticked. A follower measures silence only from the moment that it needs the leader,
and idle heartbeats are 3 s apart. The catch is pre-voting: the other followers have not heard from an idle leader
either, so they would grant any candidate its vote. They are told of the suspicion after 200 ms, ping the leader
themselves, and grant only after their own ping has gone unanswered.

| figure | result | kind |
|---|---|---|
| Stall of a write, leader and one voter lost, up to 2 ms one way, 40 seeds | median 0.61 s, maximum 0.66 s | simulated |
| The same with up to 40 ms one way | median 0.83 s, maximum 1.10 s | simulated |
| Elections in 300 writes with 20 to 40 ms one way, 1% loss and 300 ms pauses | 0 | simulated |
| Longest write and read after SIGSTOP of the leader, 3 runs | 0.65, 0.73, 0.65 s | measured |
| The same for the leader and 1 other voter; and 2 others | 0.68 s; 1.61 s | measured |
| Idle CPU of the index thread: follower; the busiest leader | at most 0.006%; 0.04% | measured |
| Idle CPU of a whole peer, 12 peers and 2 groups | 0.17 to 0.26% | measured |

ReadIndex is implemented outside the crate, as a round number in each heartbeat. Any later round confirms earlier reads,
so there is no per-read context to reuse or to retry. The same rounds tell the leader whether 3 peers are alive before
it proposes a write.

## A million files

Measured with 18 peers on tmpfs, on 20 cores with a load average of 70 to 110, so wall times are upper bounds. All files
were in one directory, with names in an order unrelated to their creation.

| figure | result |
|---|---|
| Median `stat` through the client library: 1,000 files; 1,000,000 | 2.77 ms; 2.78 ms |
| Median first page of 1,000 entries | 6.0 ms; 19.8 ms |
| Snapshot | 3,113 pages, about 400 MB |
| Replacement of 1 voter, 3 runs; of 2; of 3 | 48, 62, 37 s; 43 s; 62 s |
| Peak resident memory of the leader | 38 MB |
| First read after SIGKILL and restart of all peers | 4.6 s |

A night takes about 2 of 9 voters in 600 s, so replacement keeps up. These times predate the first change below.

| change | effect, alone |
|---|---|
| Import through redb's append cursor | CPU time of an import falls from 8.8-8.9 s to 4.4-5.0 s (3 alternating runs). Kept. |
| Read a page's entries in storage order | Best of 50: 7.3-8.1 ms before, 7.7-8.2 ms after. The branch pages were not the cost. Reverted. |
| Page cache of 1, 2, 4, 8, 16 MiB | Best of 50: 12.4, 8.1, 9.9, 5.8, 4.8 ms, against 2.6-3.7 ms for 1,000 files, in one noisy run. Above 4 MiB the repeated page itself is cached. |

**The first page missed its target of twice the time**, until the change in namespace.md. Each name refers to an entry that is stored by version number,
so 1,000 names in this order read 1,000 different pages. Names in the order of their creation would share pages; that
case was not measured. Storing the entry beside its name would fix it, and changes the disk format. The cache is 1 MiB,
because an idle voter used 7 MiB more than other peers with a 4 MiB cache and 2 MiB of log.

A removed voter's file did not shrink (9.2 MB stayed 9.4 MB in a test), so a peer that leads no group compacts it.
