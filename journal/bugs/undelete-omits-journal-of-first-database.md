# `undelete -r` omitted the WAL of the database that it restored

- **Found by** a model that tested the fixes of `undelete`. It was a regression from [a fix](undelete-restores-earlier-journal.md).
- **Symptom:** A query during `rm -r` created a second, empty `db`. The first returned without its WAL, with 0 of 1,000 rows.
- **Cause:** Journals were judged by the last removed database, but a sequence restores the first.
- **Fix:** They are judged by the version that is restored.
- **Cost:** None.
- **Test:** `undelete_matches_the_journals_to_the_first_of_two_databases_that_one_rm_removed`, which failed before.
