# Voters of a minority delay a client that also reaches the majority (open)

- **Found by** a model that tested the core.
- **Symptom:** the voters were split 5 to 4, and the client reached all. With a timeout of 10 or 12 s, 6 of about 4,000 and 8 of about 670 requests failed as unavailable. With the default of 30 s none failed, and the longest took 21 s.
- **Cause:** a voter without a leader holds a request for 5 s. It looks busy, so a hedge needs a token, and a client with many calls has few. Four such voters take up to 20 s.
- **Attempts,** on paper only: hedges without tokens would multiply the load on voters that really are busy, which the tokens exist to prevent. A voter that refuses at once turns each outage into a stream of retries.
- **Test:** `index_call_with_a_short_timeout_gets_past_four_voters_without_a_leader` is the expected failure.
