# `sync --delete` removed a file before its successor was stored

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** the volume had neither `movie.tif` nor its converted form for 19 s. A renamed file that was open, and a tree that was renamed onto a file, lost
  their copies too.
- **Cause:** a removal waited for at most 30 s, and not at all for deferred entries.
- **Fix:** it waits for `--min-age`, and while a deferred file has its name or last changed before it vanished. While a path has two types, only that path is
  freed. Waiting for every deferred file was rejected: an open log would stop all removals.
- **Cost:** without `--watch`, the removals in a directory wait until it has no young file.
- **Tests:** `test_removal_waits_for_a_young_successor`, `test_renamed_file_keeps_its_old_copy_while_it_is_open`,
  `test_tree_that_is_renamed_onto_a_file_keeps_its_old_copy_until_it_is_stored`.
