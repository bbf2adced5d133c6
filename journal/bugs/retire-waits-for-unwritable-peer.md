# `retire` never returned for a peer that could not write

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With a failed index file or no free inode, it printed nothing and still polled after 120 s.
- **Cause:** The peer reported a remaining index role for both faults.
- **Fix:** The peer answers with a failure, which the command retries for its timeout.
- **Considered:** The first form retried the first refusal for the whole timeout instead of 5 s, which made an existing test take 120 s.
- **Cost:** None known.
- **Test:** `retire_fails_for_a_peer_that_cannot_open_its_index_file` and `test_retire_fails_for_a_peer_that_cannot_write_its_state`.
