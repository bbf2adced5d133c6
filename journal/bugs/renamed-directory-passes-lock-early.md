# The rename of a lock file's directory passed the lock on before the holder's commits

- **Found by** a model that tested [the fix for removed lock files](removed-lock-file-passes-lock-early.md). 9e1822f has it too.
- **Symptom:** Jobs that moved their work directory before the unlock counted 21 to 24 of 40 increments.
- **Cause:** Only a lock on the renamed entry itself caused a commit.
- **Fix:** A rename commits the other files of every exclusive holder below that entry.
- **Cost:** Other clients see those files, perhaps unfinished, from the rename on.
- **Test:** `test_rename_of_a_lock_files_directory_commits_the_holders_other_files`.
