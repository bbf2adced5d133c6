# `undelete -r` can restore a temporary file, or part of a tree (open)

- **Found by:** a model that checked the previous release.
- **Symptom:** A file that a job removed under 1 s before an `rm -r` through a mount returns with the tree. A job's commit in
  mid-removal ends the sequence early.
- **Cause:** Through a mount, `rm -r` is single removals. They differ from those of the job only in the process that made them.
- **Fix:** None. `heronfs rm -r` is exact, and the command prints the `--at` for the rest.
- **Attempts:** On paper only. A process ID in each removal would split `find -exec rm` and `xargs rm` into many sequences, and
  would not tell which of two overlapping ones the user means. The same times occur in `cp -r` followed by `rm -r`, where every
  file must return, so no rule on times is right for both.
- **Test:** `sequence_excludes_a_temporary_file_that_was_removed_just_before_it` and
  `test_undelete_restores_a_tree_whose_removal_a_commit_overlapped` are expected to fail.
