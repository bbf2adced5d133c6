# `check` waited for a silent peer once for each file

- **Found by** a model that compared the commands with those of release 0.3.0. No release has the bug.
- **Symptom:** with 1 of 3 peers frozen, 2,000 small files took 61 s, against 0.2 s in that release, which asks no holder.
- **Cause:** a count below 3 copies is confirmed by a lookup at every seed and by a second search, which both wait for a silent peer. `check` needs only one copy.
- **Fix:** it retries only if it has found none. The same run takes 8 s, and 8,000 files take 20 s.
- **Cost:** none.
- **Tests:** `test_check_does_not_search_for_a_third_copy_while_a_peer_is_silent`.
