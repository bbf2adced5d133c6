# `undelete -r` restored old versions after an interrupted `rm -r` (partly fixed)

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** `rm -r DIR` was interrupted and undone, and files were edited. After a later `rm -r DIR`, `undelete -r` exited 0 with the content from before the first.
- **Cause:** `DIR` survived, so both commands had the same cause in the index and formed one sequence. Its first removal of a path won.
- **Fix:** A pause of 1 s separates two such commands if the later one removes the last path of the earlier one again.
- **Failed attempt:** Letting the last removal of a path win [restored a running job's stub](undelete-prefers-recreated-file.md).
- **Remains:** If that last path was renamed in between, or the second command follows within 1 s, the two still form one sequence.
- **Cost:** None.
- **Test:** `recursive_removal_excludes_an_interrupted_one_that_was_undone`, which failed before. Expected to fail: `recursive_removal_excludes_an_undone_one_whose_last_file_was_renamed`.
