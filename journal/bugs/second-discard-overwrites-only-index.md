# A second discard overwrote the only copy of a volume's index

- **Found by:** A model that tested the operator's tools.
- **How it showed:** All voters lost `index.wal` twice, with an import of `/` in between. `salvage` then restored only the root index.
- **Cause:** A database with any group replaced the files of the earlier discard.
- **Fix:** Those get a number instead, unless the later database has all of their groups. `salvage` still takes the latest, because an earlier one can be years old.
- **Cost:** The numbered files stay until the administrator deletes them.
- **Test:** `discarded_database_is_kept_unless_the_next_one_has_all_of_its_groups`.
