# `fs.copy(..., on_error="ignore")` failed for an absent source

- **Found by** a model that compared the package with that of release 0.3.0. No release has the bug.
- **Symptom:** it raised `FileNotFoundError`, and a recursive copy of a list copied nothing.
- **Cause:** the keyword applied to the transfers, but not to their planning.
- **Fix:** the planning omits an absent source with that keyword.
- **Cost:** none.
- **Tests:** `test_copy_ignores_an_absent_source_on_request`.
