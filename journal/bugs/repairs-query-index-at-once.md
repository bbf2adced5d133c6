# After a mass loss, every repairing peer asked the index at once

- **Found by:** a model that ran 4,000 peers, for [moves](../many-processes.md#moves-overloaded-the-voters); for repairs from reading.
- **Symptom:** none on real peers. Each peer asked before its first repair whether the blob is dead, over a new connection, so the burst grew with the cluster.
- **Fix:** in a cluster of over 100 peers, a repair does not ask within a minute of a neighbor's departure. The comparison after the pull still finds a dead blob, at the bounded rate of rounds.
- **Result (simulated, one seed):** a fifth of 4,000 peers lose power within 1 s. The peak of status queries over 10 s fell from 36 to 22 a second for each volume, sweeps included.
  In both runs no index stalled for over 0.3 s, and no probe failed; the simulator charges no handshake.
- **Cost:** such a repair can copy a blob that is dead and not yet swept.
- **Test:** `loss_of_many_peers_of_a_large_cluster_causes_no_burst_of_status_queries`, which had 116 queries in 2 s.
