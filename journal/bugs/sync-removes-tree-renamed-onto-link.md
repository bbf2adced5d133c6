# `sync --delete` removes a renamed tree before it transfers it

- **Found by:** a model that tested the tree commands, with release 0.3.0.
- **Symptom:** In the source, `run.tmp/` is renamed onto `run`, which the copy has as a link. The transfer then fails, for a lost chunk or the quota. `sync` has already removed
  `run.tmp/` from the copy, which was the last intact one. With another new name it removes nothing.
- **Cause:** `Planner::plan_pair` skips a tree whose path has an entry of the other type. The second pass makes all removals, and only the third transfers that tree.
- **Fix:** See [its record](removal-precedes-successor.md).
- **Test:** `test_sync_keeps_the_copy_of_a_tree_that_is_renamed_onto_a_link` failed before.
