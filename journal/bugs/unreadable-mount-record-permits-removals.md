# `sync --delete` ignored a record that it could not read

- **Found by** a model that reviewed the code.
- **Symptom:** it removed the copy of an unmounted disk, and exited 0.
- **Cause:** any error counted as an absent record.
- **Fix:** with `--delete`, every error but `ENOENT` fails the command.
- **Cost:** none.
- **Tests:** `test_delete_removes_nothing_without_the_recorded_file_system`.
