# A logic error in a query would have discarded every index of a voter

- **Found by:** A model that tested the index, from reading.
- **How it showed:** No input is known that reaches such an error.
- **Cause:** Records that contradict each other counted as corruption, although each voter has the same ones.
- **Fix:** Such a query fails as unavailable, and the voter logs that. Wrong checksums still discard the database, and so does a contradiction in a command or in a leased page.
- **Cost:** None.
- **Test:** `query_that_meets_a_missing_record_fails_without_a_storage_error`.
