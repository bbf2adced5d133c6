# A read missed a copy in the other part of a split ring

- **Found by:** a model that fixed [lookups from an isolated peer](isolated-peer-blocks-clients.md).
- **Symptom:** If both parts listed holders of a segment, every lookup could return only those that lack the awaited chunk.
- **Cause:** The seeds relayed a lookup only if it had no useful answer, and any holder counted as one.
- **Fix:** The scheduler counts the lookups that have not helped. From the fourth retry on, or after 4 s without a source for the awaited
  block, a lookup also merges the answers of every seed.
- **Rejected, by reasoning:** asking every seed in each retry. Retries are common during a shutdown, and a seed that is off delays each by 250 ms.
- **Cost (reasoned):** a reader that waits for an unavailable chunk asks each seed about once a second.
- **Tests:** `repeated_lookup_merges_the_holders_of_both_parts_of_a_split_ring`,
  `lookups_become_more_thorough_while_the_listed_holders_lack_the_awaited_chunk`.
