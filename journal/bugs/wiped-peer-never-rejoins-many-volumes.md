# With 2,000 volumes, a wiped peer never rejoined

- **Found by:** A model that tested the index.
- **How it showed:** It was a voter of a few dozen groups after 120 s, and writes to the others failed.
- **Cause:** Each invitation beyond 512 evicted a group, which returned with a new member ID before its `Join` arrived.
- **Fix:** A group that had a message in the last minute stays. The peer keeps its registration times in order, and runs at most 16 deletion
  checks at once.
- **What failed:** The first change alone reached 4 of 2,001 groups. Each input of the control thread visited every hosted group and every
  deletion check, so the leaders lost their quorums.
- **Cost:** Reasoned: memory for each group that invites the peer. The case of 2,000 volumes passes in 42 s, their creation included.
- **Test:** `wiped_peer_joins_while_many_other_groups_invite_it`, `wiped_peer_rejoins_many_groups_on_hosts_that_lack_cpu_time`,
  `wiped_peer_rejoins_many_groups_whose_heartbeats_take_half_of_the_cpu_time`. Expected to fail: `wiped_peer_rejoins_many_groups_whose_heartbeats_take_most_of_the_cpu_time`.
- **Open:** With all three peers on one core of a busy machine, the peer reached 24 of 2,001 groups in 120 s. One peer led every group, so its
  wipe started 2,001 elections at once. Their messages queue for longer than the timeouts, and the retries sustain that load. In virtual time,
  with 40 groups, fixed timeouts collapsed at 5 ms of CPU time for each message. [Timeouts that grow with the round trip](mass-repair-starves-index.md)
  pass at 12 ms, and fail at 20 ms. A limit of 32 groups that add a peer at once did not help on the one core, and was dropped: the elections
  come first. A limit on concurrent elections was not tried.
- **Another attempt:** At 20 ms, repeats of seals and promises are the most frequent messages. A repeat interval that grows with the round trip raised the
  groups after 120 s from 37, 39 and 30 of 40 to 39, 39 and 37, and was dropped. Heartbeats alone then take up to 98% of the time of the peer that
  leads every group, so a fix has to spread the leaders or combine their heartbeats.

## Spread leaders and slower repeats

The peer with the lowest ID founded, and so led, every group. From feature level 4 each group has its own order. The repeats of polls, seals and invitations also grow with the
round trip. Groups of 40 that the peer had rejoined after 120 s, in virtual time, for 3 seeds and each of the 3 peers:

| change | 20 ms a message: least | 30 ms: least, mean |
|---|---|---|
| Neither | 39 | 14, 32 |
| Spread leaders | 40 | 8, 25 |
| Slower repeats | 38 | 13, 33 |
| Both, which was kept | 40 | 31, 37 |

Spreading alone is worse, because every wipe then causes elections. The first two rows still relayed messages under overload. At 40 ms both reach 12 to 31, so that stays open: the heartbeats
would have to be combined. Real peers were not measured again.
