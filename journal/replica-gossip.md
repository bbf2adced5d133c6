# Bitmap gossip: subscriptions, guests and the drop model

## Problem

The starting design has each peer push a segment's bitmap to the neighbors that are in the segment's swarm. That has
three weaknesses, found by working through executions before any code existed:

- The sender decides who is in the swarm, so a digest covers a set on which the two ends can disagree.
- A new member receives the holders' snapshots one by one. After the first it counts 1 copy of 6, and cannot tell that
  from a real shortage.
- Each departure slides half of a peer's swarms, and every holder must notice and send to the new member.

## Decision

The receiver subscribes to a key range, and the last update of a snapshot names the range that it covers. The receiver then
knows for which keys it has heard from every member, and decides only about those. The range has a margin (12 peers per
side, moved when it leaves 11 to 15), so a departure usually causes no gossip at all. The price is a table that is 20% larger.
The push design was not built, so there are no numbers for it. `new_member_waits_for_every_snapshot_before_it_pulls` holds the
property.

Guests use the same streams: a guest sends a heartbeat, and the member subscribes to it. Resending all records in each
registration would cost a peer with 22,000 small files about 1 MB every 3 s for each member (estimated). A guest does not
subscribe, because after growth it would need the tables of the whole ring. The member nearest to the key proposes its drops.

## Changes to the starting design

| Change | Execution that needs it |
|---|---|
| A peer above 85% pulls a chunk below 3 copies if no other peer can. | A cluster at 87% loses a peer and stays at 2 copies with 13% of its disks free. It cannot oscillate, because offers need a count at the target and a peer with room. |
| A segment whose holders are all guests is filling, and a background puller inherits the flag. | Guests cannot count, so they cannot run the absence timeout, and they move only at the target. With one holder lost, the other five would stay guests for good. |
| Filling ends 1 s after the target is reached. | A guest witness's flag can overtake the dropper's gossip on another connection, and would be cleared at a count of 6. |
| A dropper advertises `is_dropping` until the unlink ends. | Otherwise a mark in a filling segment starts a pull, the drop fails, and the count is 7. |
| Moves wait until no peer has joined nearby for 30 s. | In the morning a guest moves at 6 while one more holder is about to return: 6, 5, 6, 7, 6. During growth a copy would move several times. |
| One holder asks the index for its swarm, at an interval that grows with the cluster. | With 4,000 holders asking once a minute, each volume would get 67 requests a second and 4,000 connections. |

## Model check of the drop protocol

`mark/model_check.rs` searches every interleaving for one chunk with stateright, around the product's `Mark`: marks by any
holder, replies to any earlier request, duplicates, loss, timeouts, restarts before the unlink, and new pulls.

| Holders | Witnesses | Marks | States | Result |
|---|---|---|---|---|
| 4 | 3 | 4 | 484,453 | never below 3 |
| 5 | 3 | 3 | 312,771 | never below 3 |
| 6 | 5 | 2 | 41,609 | never below 5 |
| 7 | 6 | 2 | 303,177 | never below 6 |

The search finds a violation for each of three defects: a reused nonce, unmarking while the unlink is queued, and a marked
copy that acts as a witness. The model covers the decision rule. The code around it (marking, the witness's reply) is
covered by `tests/replica/drops.rs`, with replies delayed by up to 40 s and unlinks by 100 s.

## Bounded work in each turn

With 500,000 files on 20 peers, the return of 4 blocked a survivor's control thread for 2.4 s of CPU time. Snapshots were built at
once, and every affected segment was evaluated in the same turn.

Pacing snapshots at the sender would not protect a peer that receives 19 of them, so the subscriber requests each page. At first it
did so by repeating `Subscribe`; every retry then started another chain of pages. A request now names its page.

Measured in a development build at a load average of 80 to 200 on 32 cores, so the figures are CPU time, from one run each. The
chunk files of the real processes were placeholders.

| version | longest turn, in one process | control thread during one `/metrics` reply: 4 peers fail, return |
|---|---|---|
| Pages, and batches of 1,024 segments | 217 ms | 264 ms, 64 ms |
| Also a sharded hash table, and status totals that each evaluation updates | 38 ms | 132 ms, 22 ms |
| Batches of 256 | not run | 31 ms, 22 ms |

The first column is `cargo test -p heronfs-replica --test replica -- --ignored --nocapture`.
