# `restore -r --delete` removes a file that was open at that time and has been renamed

- **Found by:** a model that tested the operator's tools.
- **Symptom:** a job's log had an implicit commit at the time of `--at`, and was later rotated to `job.log.1`. The command reported that the earlier content
  of `job.log` is not retained (exit 3), and removed `job.log.1` as a later file. The log was at neither path, and only the retention kept it.
- **Cause:** `PastTree::build` (`history/past_tree.rs`) exempts an unretained file from the current tree by its earlier path, not its current one.
  `is_complete` in `commands/restore.rs` ignores unretained files.
- **Fix:** the current entry with the node of an unretained file is exempt at any path.
- **Test:** `test_restore_with_delete_keeps_a_renamed_file_that_was_open_at_that_time`.
