# Downloads to a disk that ignores case lost files

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** `T.csv` replaced `t.csv` with exit code 0. After `Run1` became `run1`, `sync --delete` removed the files that it had just written.
- **Cause:** the listings compare bytes, so the name seemed new, and its other spelling extra.
- **Fix:** a new name fails if it denotes an existing entry that the directory lists differently. The failure stops the removals. Renaming that entry was
  rejected: the source can have both names.
- **Cost:** after a rename that changes only the case, the user renames the copy too.
- **Tests:** `test_download_reports_names_that_differ_only_in_case`.
