# Index peers

After enrollment each machine had its own certificate, but any of the 4,000 could still vote, sign a capability, query as an
administrator, revoke the fleet or make every peer exit with a feature level. The goal was that only a few managed machines can,
with bounded views, and with one mechanism for clusters that have 9 such machines and for those that have 4,000.

## Finding candidates and voters

| option | verdict |
|---|---|
| Index peers register at one well-known key of the ring, and voters at their group's key as before | Where every peer has `peer.pem`, 4,000 register at one key, so that case needs a second mechanism. Every voter would be a guest: with 200 volumes, 200 lookups and 4,000 messages every 3 s at each index peer, on up to 2,500 connections (computed). Storage peers would decide who is found, also for the poll that detects a forced recovery. |
| A second `Ring` among the index peers | Where all are index peers it doubles the idle probes, and release 0.2.0 does not speak it, so it needs a switch at the feature level. It does not tell a storage peer or a client where an index peer is. |
| A directory: the 20 nearest index peers on each side, taken from the ring where they are neighbors and probed otherwise | Chosen. It is the second ring's view without its protocol. Among index peers only, it equals the ring's view, so registration and lookups behave as before, also beside 0.2.0. |

A storage peer could have adopted its neighbors' lists if they were newer, and would never have asked an index peer. One liar would then
have replaced every list. It asks an index peer instead, at an interval that keeps the total at 40 requests a second.

Twenty candidates were too few for a majority on always-on hosts. The leader's own directory has 31 to 40 of the nearest 40, but a different
part for each leader, so every change of leader would have replaced voters. The index peer nearest to the key lists them instead.

## Queries

A relay sees the query, so the client must know the role before it sends. The pool holds a request for an index until the handshake has ended,
which costs no round trip, and sends a storage peer a lookup of index peers in its place. The check is in one function of the transport,
so no procedure can forget it. In the other direction a storage peer's requests are denied unless they are listed.

## A storage peer's own reads

| job | option | verdict |
|---|---|---|
| Pull | A capability from the index | Repair would stop without the index. |
| | The holder checks that the puller is in the segment's swarm | Views differ during a mass departure, exactly when repair matters. |
| | The holder serves the peers that it gossips to | Chosen. No other peer learns of the chunk. It exposes about three times the swarms' data. |
| Cache fill | Any capability that the peer has seen | Each holder of one segment could read the whole file, and an administrator has none. |
| | The client signs a delegation for one blob | Chosen. |
| Upload chain | The writer's capability, for writes only | Chosen. Administrators now get one for an upload. |

## Revocations

Storage peers must pass them on, or 4,000 would poll 9. A signature for each entry would have undone the bitmap of machines. So an index
peer signs its whole list with the feature level, and a storage peer keeps the signed lists that no other covers, usually one.

Reading the code found two further ways to revoke: the names that a peer sends a client, and the TLS alert from which a fleet peer concludes
that it is revoked. One alert from a storage peer would have revoked the fleet.

## Demotion

| option | verdict |
|---|---|
| Honor a storage peer's votes while a configuration names it | If all voters are demoted, index peers must accept an invitation from a storage peer, and so from any. |
| Refuse to start with a log and without `peer.pem` | A laptop that was replaced as a voter while it was off would never start. |
| An enrolled peer that still has `peer.pem` retires from the index; without that file it keeps its logs and warns | Chosen. Reinstalling the file undoes a step that came too early. |

`enroll` refuses a seed, so a command that is run on every machine leaves index peers.

**What failed.** In seed 417 of `heronfs-sim --roles`, 60 of 73 peers were enrolled at one instant. The root group's first list of candidates had none of the
13 index peers, so it shrank from 9 voters to 3 in 80 ms, and the wipe of one then made it unavailable. A retiring voter without a replacement is now removed only after 3 s.

I also took failed foundings of 196 concurrent volumes on 9 simulated index peers for discarded reservations, and raised that limit. They were timeouts, which the real client repeats.

The fuzzer found that one gossiped segment ID whose chunks belong to another segment made the receiver panic. Such an entry is now ignored.

## Measurements

Single runs on a shared machine, unless a row says otherwise.

| run | result |
|---|---|
| `cat` of one byte by a user, 100 peers on loopback, release build, 3 alternating rounds of 90 (measured) | Medians of 10.0 to 11.7 ms where all are index peers. With 9 index peers, 10.0 to 10.6 ms through one of them and 11.2 to 12.0 ms through a storage peer. |
| Testbed, 60 peers, files of 1 to 2 MiB, 43% power off in 60 s (measured) | No failure in 2,014 reads with 9 index peers, nor in 2,075 without roles. First byte at p99: 0.06 s and 0.05 s. |
| 200 volumes on 9 index peers beside 91 storage peers (measured) | Idle, 1.8 to 5.5% of a core, 33 MiB and up to 149 descriptors each. All volumes answered 2 s after a restart of all 9. |
| `campus --index-peers 9 idle`: 4,000 peers, 60 TB, 4 volumes (simulated) | 11.7 packets a second from storage peers at each index peer, and 6.8 handshakes at the busiest. That is about 40 open connections beside its neighbors (extrapolated). |
| `campus --index-peers 9 outage weekend`: 4,000 peers, 200 volumes, 41% off in 60 s (simulated) | No file and no volume unavailable. 0.10 TB of repair, settled after 211 s; without roles, in which other peers left, 0.07 TB and 47 s. |
| 1,000 peers, of which 43% leave at random in 60 s, with 9, 40, 100, 500 and 1,000 index peers (simulated) | The longest stall of an index was 0.22 s, and 0.81 s with 1,000. Repair took 25, 52, 30, 34 and 37 s. |
| 24 peers of 0.2.0 upgraded and migrated to 9 index peers under the history checker (measured) | No violation, and no chunk of the 16 idle files moved. |
| `heronfs-bench faults --peers 20 --index-peers 9 --partitions --cache`, 3 seeds of 70 s (measured) | 5,858 operations, no violation. |

Twelve role checks were disabled one at a time, and 11 made a test of `storage_peers` fail. The twelfth, the refusal of a storage peer's consensus
connection, is redundant, because its messages are dropped as well.

## Review

A second reader checked every request, message and frame against the roles, and followed the manual in wrong orders on 14 to 52 local peers.

| defect | fix |
|---|---|
| With all index peers off and the storage peers restarted, `bootstrap` without its genesis record founded a second root index on new index peers. They take no feature level from a storage peer. | `bootstrap` also asks the ring's swarm of the root key. |
| The founders of an interrupted `volume create` deleted their reservations after a demotion, so the volume could not be completed. | `credential token` completes such creations, as `retire` does. A founder cannot, because only an administrator may. |
| `retire` of one of the last 3 index peers waited without an end, because it counted storage peers. | It fails and names the cause. |
| One peer's `Denied` ended a lookup, and with it an index request, as "permission denied". | It counts as that peer's failure. |
| A crash while `index.*` was deleted could leave the state file without its log, which the peer then kept. This is from reading. | The state file is deleted first. |

These lost nothing: the enrollment of 49 of 52 peers at once; the removal of `peer.pem` with one index peer left, and its reinstallation; a storage peer as the only seed of
clients and peers; a user's striped and packed uploads. With all index peers off, repair continued and nothing was reclaimed. `peer_core` ran 181,000 fuzz inputs without a failure.

**Roles do not slow the weekend's repair.** `--index-peers 9` skips the draws of 6 habits, so the same seed is another campus. With `--index-peers 3` the habits are equal.
Simulated, with 1,000 peers, 6,000 files and 10 buildings, the seconds until the counts settled were:

| index peers | seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| All | 45 | 0 | 0 | 27 | 11 | 74 |
| 3, the same habits | 46 | 0 | 0 | 27 | 14 | 81 |
| 9, other habits | 206 | 0 | 1,160 | 56 | 65 | 35 |

No pull was refused in the run of 206 s, which repaired 0.3 GB a second, about the rate of two links. The run of 1,160 s had 3,800 chunks with one copy, and expected 1.6 unavailable files.
Those two repaired 0.08 and 0.19 TB, above the scaled target of 0.05 TB. One seed therefore says little about a weekend.
