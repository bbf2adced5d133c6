# The journal of a killed SQLite writer was late or refused

- **Found by** models that ran SQLite on the mount.
- **Symptom:** with `synchronous=OFF`, half of a killed transaction became permanent, or its late journal undid another host's commits.
- **Cause:** an exit closes the database first. That committed it and released the lock while the journal was still a draft. The rule for new files named `NAME-journal` then refused the journal, or let it through without a lock.
- **Fix:** the [general rule](commit-follows-lock-release.md) replaces that one, and also covers `TRUNCATE`, `PERSIST` and WAL. A flush that ends a POSIX lock applies it before its own commit.
- **Order:** a journal must be saved before a half-written database, but a rolled-back database before its journal is emptied or removed. A release therefore commits in the order of the first writes, and fails the later files if an earlier one cannot be saved. The removal of a saved `NAME-journal` first commits a locked `NAME`. That rule goes by name, because a commit before every removal would publish half-written databases.
- **Cost:** with `synchronous=OFF`, a transaction in `TRUNCATE` or `PERSIST` mode commits its journal too.
- **Tests:** `test_sqlite_survives_a_writer_whose_exit_is_slow`, `test_locked_file_is_saved_before_its_journal_is_invalidated`.
