# Writes failed as "full" in a graceful mass shutdown

- **Found by** a model that recorded clients' requests under faults.
- **Symptom:** with 27 of 30 peers leaving, 6 to 16 of 16 writes failed after 3 s with `ENOSPC`, and a mount made recovery files.
- **Cause:** a placement omits leaving peers, and a writer took a short placement in a large swarm for a lack of space.
- **Fix:** a placement of under 3 peers also names the leaving members that have room. They refuse as leaving, so the writer waits for its timeout. That needs no new message, and also corrects clients of 0.3.0.
- **Cost:** each retry sends the chunk to the one or two peers that stay.
- **Tests:** `placement_names_leaving_peers_only_if_it_would_look_like_a_full_swarm`.
