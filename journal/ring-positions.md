# Ring positions of large peers, and several disks

A peer with one position is in the swarms of 20/N of the keys, whatever its capacity. With 10 of 200 peers 50 times larger, the first write was refused at
28% of the capacity, with the servers at 5 to 8%. The target was 75%, while any two peers can still fail.

## One ID or one for each position

| option | verdict |
|---|---|
| One identity for each position, all with one host ID: several peers in one process | No protocol changes. But every place that counts peers would have to count owners instead: acknowledgements, witnesses, evictions, `fsck`, voters, quorums and seals. Clients of 0.2.0 count peer IDs, so they would acknowledge three copies on one server. Each identity also needs its own certificate, connections and store. Not built. |
| One ID, and one `Ring` for each position | Counts once, but probes and connections would be duplicated for each pair of windows, and replica control would need a merged view anyway. Not built. |
| Extra positions that displace no peer, so that routing stays on IDs | A swarm would grow with the servers, to about 60 members if 5% of the peers are 50 times larger (computed). |
| A quota of extra positions in each swarm | Two members can then have any number of skipped servers between them, so they are no longer neighbors. Found on paper. |
| One ID and one `Ring`; positions are derived from the ID and an index | Chosen. `View` and `Swarm` yield peers, so no code that counts was changed. A message states one byte, and a peer cannot choose its positions. |

The swarm is the 10 nearest peers clockwise and then the 10 nearest others counterclockwise. The first sketch alternated between the sides and skipped repeats. Its
ends can move backwards as the key advances, so the keys of one position were no interval, which the gossip subscription needs. Without repeats both equal the old swarm.

A large peer subscribes to all of its ranges at every neighbor. Subscribing only to the window that they share would miss a neighbor that is a guest at another position,
because a neighbor does not register as a guest. The ranges cost 16 bytes each.

Three things that were global became per position, because they otherwise grow with the square of the positions or starve: the exchange of neighbor lists, the sweep after a
failure, and the delay of moves after a join. The threshold of a mass loss grows with the positions, or an ordinary night would keep a server's view unstable.

## How many positions

Against the median capacity, a server of 50 would take 50 positions, and a ring whose peers are mostly tiny would give every other peer the maximum. Against the mean, the
extra positions of the ring number at most twice its peers. A view favors large peers, so each position in it is weighted by the inverse of its owner's positions. The first 40
neighbors may include no server at all, so one step multiplies the positions by at most 4.

A model without messages calls the product's choice, swarms and rank, and stores full segments on workstations of 64 GiB until one is refused
(`cargo test -p heronfs-replica --test replica -- --ignored --nocapture used_capacity`). The table has the used capacity: the median, and the worst seed.

| peers; servers × factor | seeds | one position | 1 × capacity/mean | **2 ×, chosen** | 1 ×, and the weight divided by the positions |
|---|---|---|---|---|---|
| 200; none | 10 | 81%, 70% | the same | the same | the same |
| 200; 10 × 20 | 10 | 47%, 42% | 89%, 89% | 89%, 89% | 89%, 87% |
| 200; 10 × 50 | 20 | 26%, 21% | 90%, 82% | **90%, 89%** of 200 seeds | 90%, 75% |
| 200; 10 × 100 | 10 | 15%, 14% | 90%, 88% | 90%, 90% | 89%, 88% |
| 200; 40 × 10 | 10 | 54%, 37% | 89%, 80% | 90%, 80% | 89%, 81% |
| 200; 2 × 50 | 10 | 56%, 50% | 80%, 68% | 79%, 68% | 75%, 64% |
| 40; 4 × 50 | 10 | 21%, 19% | 90%, 87% | 90%, 87% | 90%, 87% |
| 1,000; 50 × 50 | 3 | 22%, 21% | 89%, 89% | 89%, 89% | 89%, 84% |
| 4,000; none | 1 | 68% | the same | the same | the same |
| 4,000; 200 × 50 | 1 | 21% | 89% | 89% | 85% |
| 4,000; 20 × 200 | 1 | 34% | 65% | 65% | 60% |

Uploads stop at 90%. The first column reproduces the 83%, 48% and 28% that real peers had. The factor 2 helps only the worst seeds, so I first chose 1.
Then a real run was refused at 75.8%, because one part of its ring had too few servers.
I expected that a server's weight in the rank must be divided by its positions. That was worse in every row: with the whole weight servers fill first, which keeps the
workstations free for the swarms that have few servers. With 4 servers among 40 peers, the last files get fewer than 6 copies: 4.7 on average.

Giving up positions when the capacity falls was rejected. A surplus costs only gossip, and a disk that its owner fills every day would move half of its data every day.

## Measurements

200 peer processes on loopback and 3 cores of a heavily loaded machine; 10 peers are 50 times larger. One run each. The first workload is that of the 28%: files of 7,000 bytes,
each its own segment, written and read by a client of 0.2.0. The second is `heronfs-bench scale --peers 200 capacity`, whose files share segments.

| measured | 1 × capacity/mean | 2 × |
|---|---|---|
| Used capacity: first workload; second | 75.8%; 88.7% | **90.2%; 89.1%** |
| Positions of a server | 12 to 16 | 30 to 37 |
| Private memory with the first workload: a server; a workstation | 19 MiB; 5.5 MiB | 22 MiB; 4.7 MiB |
| Median sockets: a server; a workstation | 198; 61 | 231; 77 |
| Median idle CPU: a server; a workstation | 0.6%; 0.15% | 1.8%; 0.29% |
| Idle traffic of the mean peer, with headers | 3.4 KB/s | 6.6 KB/s |
| Two servers killed in the full cluster: lost chunks; pulls; time until `fsck` passes | 0; 141; 2 s | 0; 266; 17 s |

Two earlier runs of the first workload collapsed, at 23% and at 75% used: writes failed with "0 live peers confirmed". The cores were saturated, and the scheduler gave a server the
CPU share of a workstation for 14 times the uploads. Its confirmations timed out, and the retries and repairs added load. Its runs in the table gave the workstations a niceness of 12, and had no such
failure. On separate hosts a server has its own cores; a server that really lacks CPU time for its share was not tested.

Simulated, with 1,000 peers, 6,000 files and one seed (`heronfs-sim campus --peers 1000 --files 6000 --servers 50`):

| simulated | no server | 50 servers, 1 × | 2 × |
|---|---|---|---|
| Idle: most neighbors of a workstation; of a server | 48 | 48; 416 | 48; 531 |
| Idle: segments in the memory of the mean peer; most of a server | 1,400 | 1,500; 14,400 | 1,500; 18,900 |
| Idle: messages and bytes a second of the mean peer | 6.1; 610 | 12.7; 1,240 | 16.1; 1,650 |
| A night in which a fifth lose power, servers included: repair; unreadable files | 0.27 TB; 0 | 0.10 TB; 0 | not run |
| Its morning: time until the last pull or drop | 44 s | 155 s | not run |

Most of the added messages are probes: a server probes the two adjacent peers of each position every second.

`heronfs-sim --large-peers --count 1000` passed: 33,587 faults, and the copies were back in range after at most 148 s.

## Usable space

The sum of the free space promised 3.5 times what the cluster above accepted. `estimate_usable_bytes` instead fills a model of the ring in 64 steps, until a swarm has
space on fewer than 3 members. With weights in proportion to the free space it predicted 19,600 files where 25,600 were stored, so it now uses the weights of the rank,
and predicted 26,100 (29,700 from one seed).
`df` applies it to the window of one seed, as a ring of its own.

## Several disks

| option | verdict |
|---|---|
| One `Store` over several directories | Its queue, its threads and its detection of a hang would still be shared, so one hung disk would stop all. |
| One `Store`, queue and set of threads for each directory, behind one inventory | Chosen. The store gained one method. |
| Whole segments on one disk | A reader of one file would use one disk at a time. Chunks are spread instead, and a failure leaves partial holders, which the rank refills first. |
| Reopening a replaced disk while the peer runs | Not built. A restart takes a second and repairs nothing. |

A failed disk's chunks are withdrawn in memory and get no marker, because the disk may hang. So they are no source for a repair, whereas the only disk of a peer stays one.

## Independent test

Clusters of 3 or 4 peer processes, one run each. Several positions need over 20 peers, so they were only read.

| tried | result | cause | fix |
|---|---|---|---|
| `chunks/` of the data directory is a symbolic link to that of a storage directory, on 3 of 3 peers | **All 40 chunks were removed from every peer within 2 s.** | The check for a repeated directory and the lock cover only the parent of `chunks/`. The scan verified a file through one path, and removed it as a duplicate through the other. | Done: the start compares the inodes of the chunk directories. For union file systems, see the next section. |
| The data directory of a stopped peer as a storage directory | Accepted; its 40 chunks were removed as duplicates. | A directory records its cluster, but not its peer. | Proposed: refuse a storage directory with an `identity`. Deleting that file then merges two peers on purpose. |
| A storage directory becomes read-only on 3 of 3 peers | `get` fails. With one disk it succeeds. After a start in that state, a writable disk stays unused. | `forget_all_chunks` also ends reads. `Store::open` needs to write `segments.log`. | Proposed: serve withdrawn files to readers and repairs while they can be opened; open the log at its first use; retry a failed open. |
| `storage-dirs` at feature level 2, then a rollback | 25 of 60 chunks had no copy, until their files were moved. | Only the changelog says to wait for `upgrade finalize`. | Proposed: `select_disk` uses only the data directory below level 3. |
| An unmounted mount point as a known storage directory | 18 of 40 chunks went to the parent file system. | Only a missing directory counts as absent. | Proposed: so does a known one without `format` and `chunks/`, until the user confirms it. |

The start now also creates a file in each chunk directory and looks for it in the others, for union file systems. Only the symbolic link was tested.

These worked:

- Swapped, emptied, copied and nested directories. A second bind mount and a regular file are refused.
- An empty data directory beside a used storage directory.
- A disk that another program has filled gets no chunks, and the others fill up.
- 300 small files, packed over 3 disks, with the loss of a data directory and of another peer's storage directory.
- `retire`, which refuses while a disk is absent.
- 80 s of random removals and returns of directories, some with `SIGKILL`, under writes. All 586 acknowledged files were right, and each peer had one file of each of the 4,025 chunks.

From reading:

- `Swarm`, `View` and the absences are keyed by peer ID, so no path was found on which a peer counts twice. The limit of positions is 1 below feature level 3, and each message with a `PeerInfo` is checked against the certificate.
- A withdrawal that overtakes the end of an upload leaves no false copy, because `ChunkLost` invalidates the transfer. A late write to a withdrawn disk can make the peer delete the pulled copy on another disk, because `ChunkLost` names no disk. That costs one more repair.
- A server compares its absent neighbors with the live ones alone, once those exceed 40. Its thresholds of a mass absence are therefore a quarter and a sixth, not a third and a fifth, which only delays refills.
- A server that enrolls with the default token falls to one position, and moves most of its data. The steps for a running cluster do not mention `--max-ring-positions`.
- Name resolution runs on the threads of the data directory's disk, so its hang also stops the updates of the address and the seeds.
- The property test of `KeySet` is at least as strict as that of `KeyRange::subtract`. It checks every key, empty sets, disjoint intervals and `covers`, which had no property test.

## The fixes of those faults

Each has a test that fails with the earlier code.

| fault | options | chosen |
|---|---|---|
| One file under two paths was removed as its own duplicate. With mergerfs beside its full branch, 5 of 5 chunks were lost; symbolic links to single files did the same. | A probe file in each directory fails on a full disk, and misses links. An ID file in each directory also matches an honest copy. Renaming the duplicate first is not crash-safe. | A proof for each file that needs no space: the duplicate is made read-only, and the other must stay writable. The mark is never undone, so concurrent scans cannot mislead each other. mergerfs then kept 5 of 5. |
| The directory of another peer | A recorded peer ID would refuse the disks of a peer whose data directory is lost. | The file `owner` names the data directory, and counts while that has another `identity`. |
| An unmounted mount point | "Empty means absent" would also refuse a new disk. | The peer records the mount point, and refuses a directory whose present one is an ancestor of it. |
| A read-only disk | Serving withdrawn files helps nobody, because lookups list no such holder. `disk_failed` would repair the whole server. | The chunks stay in the inventory and move to the other disks. Without space there they stay, and count while they can be read. |
| A rollback | A warning | Only the data directory gets chunks below level 3. |

A mount point that has no disk at the very first start still looks like any other directory.

## Positions by experiment

28 peer processes, of which 2 servers had 4 to 7 positions. No attempt counted a peer twice.

| tried | result |
|---|---|
| 250 writes while 5 small peers and up to 2 servers were killed every 8 s, and servers lost `ring_positions` | No chunk had under 3 files on distinct peers; all reads were right; 6 copies and 9 distinct voters at the end |
| Only the two servers have space, also with a running clone of one | 13 of 13 writes were refused, and so was `retire` |
| Only the servers keep their chunk files | `fsck` counted 2 or 0 copies of each chunk, as the disks had |
