# Conditional S3 writes gave answers that no serial order allows

- **Found by:** Models that tested the S3 endpoint and checked recorded histories.
- **How it showed:** Two to four concurrent conditional deletes of one object got 204. `If-Match` got 412 while another client stored the
  same bytes (56 to 103 of 150). A repeated conditional completion got 412 although it was applied. `If-None-Match: *` got 412 for a marker
  whose directory only had other keys, and for a link.
- **Cause:** The headers were converted once to a condition on a version, and the refusal of the index was mapped to a status without a
  second look: a missing entry to success, and any other version or entry to 412.
- **Fix:** `ConditionalWrite` evaluates the headers again after each refusal, and commits the same upload again. A completion that fails
  checks whether its upload is gone before it reports a condition. A directory keeps its version when it becomes a marker, so conditional
  changes of a marker take turns through a name reservation in that directory.
- **Cost:** A conditional write that is refused for the whole timeout gets 503. A conditional change of a marker takes two more mutations.
- **Test:** `test_s3_races.py`, `test_repeated_conditional_completion_succeeds` and `test_exclusive_write_replaces_a_link`.
