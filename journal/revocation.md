# Revocation

A revocation must take effect within 60 s at 4,000 peers and at sharing readers, on open connections too,
while clocks differ by hours.

| option | verdict |
|---|---|
| Capabilities that expire within 60 s | Needs synchronized clocks, and does not cover the index or open connections. |
| Every peer polls the root group | 4,000 standing connections to 9 workstations, and no revocation while that group is down. |
| Push to neighbors, plus periodic comparison | Chosen. The list only grows, so merges need no order and no signature. |

Each peer pushes a new name once to each neighbor. The comparison every 10 s sends one 32-byte digest.
The root group keeps the durable record, and each `revoke` pushes its whole list again.

A sharing reader is not in the ring, so it polls a peer that it is already connected to, and fails closed
when its list is 40 s old. It starts to poll when it starts to listen, off the read's critical path.

Open connections are not tracked in a table. Each read and write compares one atomic counter, the length
of the list, and looks its name up only when that has changed.

Measured by `cargo test -p heronfs --test cluster access_control -- --nocapture`, two runs, from the
start of the command: a holder refused an open connection after 0.05 s, and a sharing reader after 9.9 and
10.0 s. With 24 peers, one of them restarted with an empty disk, all refused after 0.6 and 0.7 s, the
time to ask each included. The spread through 4,000 peers was not measured.

Revocation is by name and permanent. Revoking "certificates issued before now" would allow a name to be
reused, but would compare the clocks of two administrators' machines. Because it is permanent, revoking the
fleet credential in use would destroy the cluster, so the command first crawls the ring and refuses.

## Removal of a grant

A capability was valid for 7 days, so a client that kept one could read its blobs long after its grant was removed.

| option | verdict |
|---|---|
| Capabilities of under 60 s | Needs synchronized clocks. |
| A holder asks the index before it serves | A round trip before the first byte, and no read without the index. |
| A holder asks in the background | Each holder leaks some blocks for each check, and must fail open or stall. |
| One sequence number for each volume | Bounded by the number of volumes, but one removal interrupts every other user's read. |
| User, volume and sequence number in the revocation list | Chosen. One map lookup for each request. |

Measured by `cargo test -p heronfs --test cluster capabilities -- --nocapture`: a holder refused an open connection
0.02 s after the start of the command, and a sharing reader after 10.0 s.

Reading the code showed a second path. The index stores the reply to `Begin`, and a repeat, `Abort` or `Resolve` with its
nonce got that reply with a newly signed write capability, without a grant check. The check now follows the stored reply.

The administrator's command sends the removal, not the index's leader: a new stored outcome would differ between a voter
that applied the entry before an upgrade and one that applied it after. The cost is that an interrupted command must be
repeated.

## Capabilities from before a discard

Without an expiry, a user who kept a capability could fetch overwritten blocks for as long as the grant lasted. Revocation, grant
removal and the expiry of the credential did not depend on it: each is checked on every request.

| option | verdict |
|---|---|
| An expiry in wall time | It was removed because one voter with a wrong clock failed reads. |
| Holders learn each blob's restriction when they check for dead blobs | Exact, but up to 8,192 ranges for each blob in each holder, and nothing for sharing readers. |
| A volume-wide entry in the revocation list after each discard | No new check, but a flood and an fsync on every peer, again and again for each edited volume. |
| Each server refuses sequence numbers below one that it saw 3 minutes ago | Chosen. No message and no clock comparison; 40 bytes for each volume. |

Two things were missing from my first sketch. The expiry of a version did not raise the sequence number, so in an idle volume a
capability from between the edit and the discard would have stayed valid. Raising it needed a new log command, because a voter may
have applied an old `Maintain` under the earlier release. And a restart forgot the numbers, which on a campus happens every morning.

Reading the code for this showed two other leaks:

- The upload of a streamed file continued inside its last block, also if that block had been overwritten. The documented
  exception for files above the spool limit was outdated: a full spool commits.
- `AccessDenied` named the volume, and a peer's status lists its group keys. So any user could list names without guessing.

A guessed name is still confirmed by a lookup of its hash. Hiding that needs a keyed hash, which moves every existing group, or voters
that answer a stranger exactly as a non-voter does, in time too.

### Holders that never asked

One holder of each segment checked for dead blobs, and a holder learns sequence numbers only from its own calls. With one segment on 6
peers, 4 still served an overwritten block 7 minutes after the discard (measured). The first test had 20 segments on 3 peers, so every
peer asked.

| option | verdict |
|---|---|
| Gossip the sequence number with the bitmaps | A new field in every record, and a guest receives no gossip. |
| Refuse capabilities of a volume without an entry | A new holder would serve nothing for up to an hour, and nothing without the index. |
| Each sweep asks about one segment of every held volume | Chosen. A peer makes one request for each volume and round, as it did for a large volume, so a group's bound of about one request a second at 4,000 peers stands (extrapolated). A small volume gets up to 6 times its earlier rate. |

A sweep also replaced its unfinished queue, so a few volumes without a quorum could keep the later ones from ever being checked. It now
finishes the queue first.

A peer's status gave users its group keys, and the same keys within the IDs of its segments at risk, which let them test guessed names
offline. Users now get zeros in both. Empty lists, the first fix, made `status` report no segment at risk. The removed grants in the revocation list still name volume IDs, which a sharing reader needs.
