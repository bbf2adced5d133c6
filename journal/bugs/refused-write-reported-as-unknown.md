# A refused write is reported as unknown (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A long-lived client gets an unknown outcome just after the quorum is lost. On a mount both outcomes are `EIO`.
- **Cause:** The client sends a mutation within 1 s of a reply from the index, before the loss is known.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
