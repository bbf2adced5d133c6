# `restore -r --delete` removes a renamed file that it cannot restore (open)

- **Found by** a model that tested the core.
- **Symptom:** a log was open at the selected time, and had only implicit commits. It was then renamed to `log.1`. The command exited with 3 for `log`, and removed `log.1`
  as a later entry, so the file had neither path. Only the retention kept it.
- **Cause:** `take_groups` in `history/past_tree.rs` keeps the current files at the past paths of unretained ones, and does not follow their nodes.
- **Suggested fix:** also keep the current entry of each unretained node.
- **Test:** expected to fail: `test_restore_keeps_a_renamed_file_whose_earlier_content_is_not_retained`.
