# `restore -r --delete` removes a renamed file that it cannot restore

- **Found by** a model that tested the core.
- **Symptom:** a log was open at the selected time, and had only implicit commits. It was then renamed to `log.1`. The command exited with 3 for `log`, and removed `log.1`
  as a later entry, so the file had neither path. Only the retention kept it.
- **Cause:** `take_groups` in `history/past_tree.rs` kept the current files at the past paths of unretained ones, and did not follow their nodes.
- **Fix:** the current entry of each unretained node is kept too.
- **Test:** `test_restore_keeps_a_renamed_file_whose_earlier_content_is_not_retained` failed before.
