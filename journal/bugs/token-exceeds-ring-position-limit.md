# A token permitted more ring positions than a peer can take

- **Found by** a model that tested access control.
- **Symptom:** `credential token --max-ring-positions 200` succeeded and reported 200, although a peer takes at most 64.
- **Cause:** the option had only a lower bound.
- **Fix:** a value above 64 is a usage error. Existing tokens and certificates still work, and mean 64.
- **Cost:** none.
- **Test:** `token_permits_no_more_ring_positions_than_a_peer_can_take`.
