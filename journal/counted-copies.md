# Which copies count

## Problem

Gossip and confirmations came from a peer's memory, over any connection. Three filtered peers among 10 left 47 of 1,000 files
unreadable with no warning. After `rm chunks/*` on two holders, `cp` was acknowledged with 1 copy. Of 62 concurrent retirements
among 70 peers, 12 stalled because retiring peers filled the swarms. Writes could take the space that repair needs.

## Reachability

| option | result |
|---|---|
| Each peer dials each neighbor | Not built: 40 handshakes for each peer and interval, views that disagree, and the peer itself learns nothing. |
| Send only on connections that the sender dialed | Not built: twice the connections, and a stateful firewall keeps the established ones. |
| One neighbor dials back, and 5 vote on a change | Chosen: one handshake in 15 s, and one verdict in every view. |

A failed TLS handshake counts only after 2 minutes, because overload would otherwise remove peers and overload the others. That is
reasoning, not a measurement. A new peer counts as a holder before its first check, so that a morning needs no extra round, but it is
no witness. The first version set the confirmation only at the first tick, and a simulated return of six filtered holders took three
reachable copies to one within that second.

Measured on real processes: the 10-peer case has 0 unreadable files and 0 below 3 copies. With 25 filtered and 5 open peers, all
40 files keep 5 reachable copies (21 were below 3), 10 of 10 puts succeed (4 did), and every voter is an open peer.

## Detachment

Flags alone leave such peers in the swarms, where they take the positions of peers that could store a copy. Leaving the ring only
once a retiring peer is empty was considered, but with many segments each one holds some chunk that cannot move. So a peer leaves at
once and becomes a guest, which needed no new way to move data. Measured: the 62 retirements end within 32 s with all 440 chunks at
6 copies (404 fell to 3). A peer with about 9,000 small files retires in 12 s. The cost is that its failure is noticed after the guest
lease of 10 s instead of 3 s.

## Lost files

A confirmation costs one `stat` for each chunk, on threads of its own so that it does not wait for fsyncs. A background pass covers
every file in 5 minutes. inotify would be faster, but misses an unmount and needs the same pass after a queue overflow.

### Errors that pass

That check was too eager. It ran while the directory itself was missing, so one 5 s check emptied the inventory, and only a start
listed the directory again. With `chunks/` of 3 peers renamed and renamed back, no copy counted 2 minutes later. `retire` approved a
wipe from the same memory. And `EIO` counted as corruption, so one failed read unlinked what could be the last copy.

| option | verdict |
|---|---|
| Withdraw nothing while the directory fails its check | Kept, because the copies then return without a re-hash. Alone it misses single files, and a directory that returns between the two checks. |
| An "unreadable" bitmap in replica control | Not built. It could reclaim such files, but knows nothing of a file that was absent and returns. |
| Unlink an unreadable file once others have the chunk | Not built. It needs witnesses, and a retiring peer gets its drops from a member that does not see withdrawn copies. |
| Keep the file, list the directory, and re-hash what the inventory lacks | Chosen. One path for every cause, and no new state in replica control. |

A restore enters replica control as an upload. It is refused until the deletion that follows the withdrawal has finished, which would
otherwise unlink the restored file. `retire` lists the directory before it reports 0. The cost is that a file with a bad sector stays
until the next start or a pull, is read again every 5 minutes, and makes `retire` refer the administrator to `fsck`.

## Space for repair

Uploads stop at 90%. That alone repaired the full cluster of 12 peers within 15 s (measured). It fails when the owners take the
space, so a full peer also evicts copies beyond the third, but only for a repair that no member has space for. Evicting at a fixed
threshold would lower the durability of a cluster that is merely full.

The simulator found two stalls in this:

- Peers with less than one chunk free kept claiming and failing, which reset the timer of the one peer that had space (4 of 72 seeds).
- A loss of capacity below 1% was never announced, so the others waited for a peer that was full (3 of 572 seeds). I first blamed
  the used space, and that change fixed none of the three.

A read-only disk that stays so from the middle of a run failed 4 of 400 seeds. Retirements had shrunk the groups below 9 voters, and
a recovery then needs nearly all of them, as documented. That fault now becomes permanent only after the index has recovered.
