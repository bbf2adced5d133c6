# With a `--timeout` of 5 s or less, a voter's refusal showed as "no voter answered"

- **Found by:** a model that tested [a conflict of forced recoveries](restart-hides-recovery-conflict.md).
- **Symptom:** `ls` failed without a word of the conflict, although each voter refused at once.
- **Cause:** A seed relayed the query and repeated it for the client's whole timeout, up to 5 s. Only after that does a client ask a voter itself.
- **Fix:** A relay gives up earlier by an eighth of the timeout, at most 250 ms.
- **Cost:** Reasoned: in that last interval the query needs a connection to a voter. Timeouts above 5.25 s are unaffected.
- **Test:** `relayed_query_with_a_short_timeout_fails_with_the_reason_of_a_voter`.
