# A mass repair starved the index (partly fixed)

- **Found by** a model that tested the data side of the core.
- **Symptom:** peers that share a few cores repaired 6,000 small files. The index had no leader for 170 s, 18 reads failed, and chunks reached 14 to 20 copies.
- **Cause:** gossip, pulls and one index check for each repair used all CPU time. Index messages waited behind gossip in the control queue. Claims expired in that queue, so more peers pulled the same segments.
- **Fix:**
  - Replica control measures how late its timers fire, and stretches its gossip batches, segment starts, claims and probes accordingly.
  - Other events overtake gossip in the control queue.
  - A peer asks the index before a repair only if that is its sole repair.
- **Result,** in one run of a debug build on a busy machine: the leader returns, chunks have at most 4 copies, and 6 of 481 reads fail, all in the first 55 s. Runs of intermediate versions had 3 to 15 failed reads.
- **Remains:** the throttle follows the lag, so the first burst still delays index messages beyond the election timeout.
- **Rejected, by measurement:** exponential backoff of campaigns. The model's slowest election went from 11.5 s to 25 s.
- **Cost:** repair on a lagging host is slower: 13 to 25 pulls a second in that run.
- **Tests:** `heronfs-replica/tests/replica/lag.rs`, `other_events_overtake_gossip_which_keeps_its_order`. Expected to fail: `group_serves_writes_while_each_message_takes_over_a_second`, which models the delay and not its source.

Later observations, on a saturated machine and in one run each:

- Growth on few cores still failed 87 reads, and 1,498 segments did not have 6 copies when its script ended after 14 minutes.
- The delay of gossip that this fix added caused [seventh copies](seventh-copy-after-convergence.md).
