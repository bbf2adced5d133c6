# Voters of a minority delayed a client that also reached the majority

- **Found by** a model that tested the core.
- **Symptom:** the voters were split 5 to 4, and the client reached all. With a timeout of 10 or 12 s, 6 of about 4,000 and 8 of about 670 requests failed as unavailable. With the default of 30 s none failed, and the longest took 21 s.
- **Cause:** a voter without a leader held a request for 5 s. It looks busy, so a hedge needs a token, and a client with many calls has few. Four such voters took up to 20 s.
- **Fix:** a voter whose polls have reached neither a leader nor a majority for 3 s holds a request for 250 ms.
- **What failed:** the first version did so whenever the voter had no recovery quorum. That also holds for a voter with a shorter log during a recovery that succeeds, which then refused reads.
- **Rejected:** hedges without tokens would multiply the load on voters that really are busy. A voter that refuses at once turns each outage into a stream of retries.
- **Cost (reasoned):** while most voters are off, a call is repeated about once a second instead of every 6 s.
- **Tests:** `voter_in_a_minority_does_not_hold_requests_that_the_majority_can_serve`, whose 16 requests took 80 s; `index_call_with_a_short_timeout_gets_past_four_voters_without_a_leader` has the client's side.
