# `put --if-absent` failed as protected

- **Found by** the history checker, in one run of `history_with_snapshots_and_protection_keeps_every_promise`.
- **Symptom:** exit code 6, which no order of the requests explains: an absent file is not protected, and an existing one fails the condition first.
- **Cause:** before an upload, one query checks the condition and a second the protection. Another client created the file between them.
- **Fix:** a refusal for protection is then reported as the failed condition. With `--if-version`, a third query decides.
- **Cost:** that query, only after a refusal.
- **Test:** `exclusive_creation_that_loses_a_race_in_a_protected_directory_is_a_conflict`.
