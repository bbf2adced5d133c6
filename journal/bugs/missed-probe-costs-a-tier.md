# A missed probe cost an upload its copies on always-on peers

- **Found by** a model that traced uploads beside busy peers.
- **Symptom:** a segment could lack a copy on an `always-on` member until a later move.
- **Cause:** a placement ranked a suspected peer last whatever its tier, and the writer's tier requirement follows the placement.
- **Fix:** a suspected peer of the best tier keeps its rank if fewer than 4 other members have that tier, and the tier is worth a move.
- **Cost:** a write that starts in the seconds between the failure of such a peer and its detection waits for it, as for one that fails during the write.
- **Tests:** `always_on_peer_that_missed_a_probe_keeps_its_rank_only_if_its_tier_needs_it`.
