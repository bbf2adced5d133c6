# A repeated `undelete -r` omitted a SQLite WAL

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** The holders of `db-wal` were off, so the first run restored only `db`. The repeat that the manual prescribes omitted the WAL, and the database had 0 of 3 rows.
- **Cause:** Every journal of an existing database counted as stale.
- **Fix:** A journal returns if the database still has the content of the removed version, and the journal existed at that removal.
- **Cost:** None.
- **Test:** `repeated_undelete_restores_the_journal_of_an_unchanged_database`, which failed before.
