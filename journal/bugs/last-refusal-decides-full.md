# A write was refused as "full" beside 5 peers with room

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** beside 14 peers at a quota, 9 of 303 writes failed as full.
- **Cause:** a chunk had five attempts, and its last failure decided the error.
- **Fix:** an attempt that finds a further full holder does not count. A chunk fails for space only if under 3 of its candidates have not refused for space.
- **Cost:** in a swarm whose peers all announce room and have none, a chunk is offered to all 20.
- **Tests:** `last_three_candidates_store_a_chunk_that_all_others_refuse_for_space`, `chunk_does_not_fail_for_space_while_three_candidates_have_room`.
