# Overwritten blocks stay readable after their discard (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A modified client reads them for up to about an hour among 4,000 peers.
- **Cause:** Holders accept a capability from before the discard until 6 minutes after they next ask the index.
- **Fix:** None, and none was attempted.
- **Test:** `earlier_capability_ends_with_the_discard_of_its_version` is the expected failure.
