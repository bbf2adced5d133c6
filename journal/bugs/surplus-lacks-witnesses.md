# A surplus stays if no holder reaches 6 others (open)

- **Found by:** a model that fixed [the surplus behind a cut link](cut-link-keeps-surplus.md).
- **Symptom:** The chunk keeps more than 6 copies.
- **Cause:** A holder drops its copy only with 6 witnesses.
- **Fix:** None.
- **Test:** None; an expected-failure test is still missing.
