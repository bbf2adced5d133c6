# Peers that lost packets stalled and failed writes

- **Found by** a model that recorded clients' requests under faults.
- **Symptom:** with 2 of 9 peers losing 38% of their packets, 6% of the writes failed, and others took up to 91 s.
- **Cause:** heartbeats kept the hop alive. A first head has no yardstick, and one that was slow set a long one for the holders behind it. Traces showed a second cause: a lossy `always-on` peer was retained for its tier, for 20 s in each of up to 16 attempts, which each of its blocks restarted.
- **Fix:** the receiver of a hop is bypassed once no block has arrived anywhere for 3 s, if 3 copies remain possible. From the third such holder on that time doubles, because the writer's own link may be the cause. A retained holder has 20 s for 4 MiB, and down to 3 s for a shorter chunk, and a chunk with 3 copies is not sent again once it has gained none for 8 s.
- **First attempt:** only the 3 s rule. One write of 160 still took over 100 s, for the second cause, and because a forwarder passed on the progress of other writers while its own chunk had not arrived.
- **Cost:** a writer whose link carries under 22 kB/s, or one behind forwarders of 0.3.0 on slow links, can skip healthy holders. Replica control fills those copies, and moves restore their tiers. A write beside two such peers still takes seconds.
- **Tests:** `first_heads_that_receive_no_block_are_bypassed_and_later_ones_get_more_time`, `short_chunk_waits_only_briefly_for_a_retained_holder_whose_blocks_trickle`.
