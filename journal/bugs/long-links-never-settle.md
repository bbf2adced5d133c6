# About 2% of the long links never settled

- **Found by:** a model that [reviewed the code](../code-review.md).
- **Symptom:** An idle ring of 200 modelled peers sent 108 searches for long links in a minute.
- **Cause:** A link settled only within 2 mean gaps of its target. If the ring has no peer there, each round found the same peer again.
- **Fix:** A link also settles within 8 gaps if the search has ended at it.
- **Cost (reasoned):** such a link is not exchanged for a nearer peer that joins later.
- **Test:** `idle_ring_searches_for_no_long_link`.
