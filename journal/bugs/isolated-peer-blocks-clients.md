# A peer outside the ring failed its clients

- **Found by** a model that tested the data side of the core.
- **Symptom:** a running peer without neighbors failed every command on its host, and a third of all commands if it was a seed. The error advised `bootstrap`. In a split ring, a client with a seed on each side searched only one.
- **Cause:** such a peer is the whole swarm of every key. Its empty answer made it a responsive contact, and a lookup asked the seeds only without one.
- **Fix:** before a lookup ends without a useful answer, every seed relays it. A swarm or placement below 3 peers is not useful. An index call without an answer for 3 s also merges the voters from every seed, because a minority's list is not empty. The error names `status` first.
- **Rejected:** letting an isolated peer give no answer helps neither with old peers nor in a split ring, and the first peer of a cluster must answer.
- **Cost:** a lookup that finds nothing, as for a missing volume, connects to every seed, and takes 250 ms longer if one is off (reasoned).
- **Tests:** `seed_outside_the_ring_fails_neither_an_index_call_nor_a_placement`, `lookup_in_a_split_ring_asks_the_seeds_of_the_other_part`, `index_call_leaves_the_part_of_a_split_ring_whose_voters_have_no_quorum`. `check_split_ring` now reads every file during the split, with and without the host's cache.
