# A mass repair starved the index

- **Found by** a model that tested the data side of the core.
- **Symptom:** 150 peers share one core, and 30 of them are killed. The index had no leader for 170 s, 18 reads failed, and chunks reached 14 to 20 copies.
- **Cause of the surplus:** claims expired in the queue of a busy control thread, so more peers pulled the same segments.
- **Cause of the outage,** from `schedstat`, `perf` and counts of messages in a debug build with 6,000 files:
  - For the first 30 s the ring's own repair fills the core: about 5,000 probes, neighbor lists and subscriptions a second, and the handshakes
    with new neighbors. `heronfs-replica` itself had 2% of the samples. No throttle of pulls could therefore prevent it.
  - Every control thread is then runnable. A voter's waited 220 to 430 ms for each time slice, and its index thread 30 to 40 ms.
  - Raft messages passed through the control thread twice, behind that backlog. The leader stepped down after 2 s without answers,
    and no election finished.
- **Fix:**
  - At feature level 2, consensus messages have their own connections, on a thread that does nothing else and so is scheduled promptly.
  - Consensus messages carry timestamps. Timeouts and retry intervals grow with the voters' median round trip above 200 ms.
  - Replica control measures how late its timers fire, and stretches its segment starts, claims and probes accordingly.
  - Other events overtake gossip in the control queue, and a peer asks the index before a repair only if that is its sole repair.

| one run each unless stated, on a busy machine | failed reads |
|---|---|
| The throttle of replica control and the order of events (3 runs) | 3, 6, 6 |
| The same with adaptive timeouts | 12 |
| The same with the voters on other cores, as a control | 0 of 201; the longest took 4.3 s |
| Adaptive timeouts and the consensus thread | 0 of 101; the longest took 6.0 s |
| The same with the [relaxed throttle](lagging-peer-delays-repair.md) | 0 of 519; the longest took 6.4 s |

- **Adaptive timeouts alone did not help:** a message waited longer than any reasonable timeout. They remain for feature level 1 and
  for slow networks, where the model shows their gain. Their gain beside the thread was not measured.
- **Rejected:** exponential backoff of campaigns, which took the model's slowest election from 11.5 s to 25 s. A lower priority for
  gossip, because an unprivileged thread cannot raise its priority again.
- **Regressions of the throttle, both fixed:** [seventh copies](seventh-copy-after-convergence.md) and [slow repair](lagging-peer-delays-repair.md).
- **Remains:** [growth on one core](growth-on-one-core-makes-surplus.md) no longer fails reads, but makes surplus copies.
  With 20,000 files instead of 6,000, and the test suites on the same machine, one run at f13b74d8 had 6 of 37 reads fail with "no holder served",
  and up to 13 copies. That has no fix and no test.
- **Cost (reasoned):** one more connection between a leader and each follower, a handshake between followers at an election, and about
  15 bytes in each consensus message. A failed leader is replaced later while round trips are slow.
- **Tests:** `index_exchanges_messages_while_the_control_thread_does_not_run`, `group_serves_writes_while_each_message_takes_over_a_second`,
  `group_whose_messages_take_over_a_second_elects_a_leader_and_keeps_it`, `heronfs-replica/tests/replica/lag.rs`,
  `other_events_overtake_gossip_which_keeps_its_order`.
