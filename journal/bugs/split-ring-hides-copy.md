# A read misses a copy in the other part of a split ring (open)

- **Found by:** a model that fixed [lookups from an isolated peer](isolated-peer-blocks-clients.md).
- **Symptom:** If both parts list holders of a segment, a lookup can return only those that lack the awaited chunk.
- **Cause:** The seeds relay a lookup only if it has no useful answer, and any holder counts as one.
- **Fix:** None.
- **Test:** None; an expected-failure test is still missing.
