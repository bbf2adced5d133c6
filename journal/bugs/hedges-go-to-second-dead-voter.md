# A client spent every hedge on a second dead voter

- **Found by:** an existing test, after another voter had become the first leader.
- **Symptom:** the leader and a client's follower lost power together. After 4 s, 70 reads of that client still waited, while those of the others took under 1 s.
- **Cause:** a hedge goes to the voter that has answered recently, which was the dead leader. Without any answer neither became suspect, and the tokens of later hedges went there too.
- **Fix:** a voter with an unanswered hedge comes after the other unsuspected ones.
- **Cost:** a hedge can dial a further voter.
- **Test:** `loss_of_the_leader_and_a_follower_under_load_stalls_no_read_for_a_second`, seed 0.
