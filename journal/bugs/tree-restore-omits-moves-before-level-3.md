# `restore -r` omitted moves before feature level 3

- **Found by:** A review of the known issues.
- **How it showed:** It printed a warning and exited 0, although entries that were moved out of the tree did not return.
- **Cause:** Below level 3, the index records neither moves nor changes of directories.
- **Fix:** `restore -r` exits 6 below level 3.
- **Cost:** Until `upgrade finalize`, only single files can be restored. Moves from before the finalization stay unknown afterwards.
- **Test:** `test_commands_restore_a_tree_before_finalization`
