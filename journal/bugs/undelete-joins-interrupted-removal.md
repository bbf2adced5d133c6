# `undelete -r` restored old versions after an interrupted `rm -r` (partly fixed)

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** `rm -r DIR` was interrupted and undone, and files were edited. After a later `rm -r DIR`, `undelete -r` exited 0 with the content from before the first.
- **Cause:** `DIR` survived, so both commands had the same cause in the index and formed one sequence. Its first removal of a path won.
- **Fix:** Two such commands are separate if the later one removes a restored file after a pause of 1 s, or a new file at the earlier one's last path after 10 s.
- **Failed attempts:** Any repeat of the last path after 1 s [divided one command](undelete-takes-recreation-for-undo.md). Letting the last removal of a path win [restored a running job's stub](undelete-prefers-recreated-file.md).
- **Remains:** Without that evidence, as if only some files are written anew, the two still form one sequence.
- **Cost:** None.
- **Test:** `recursive_removal_excludes_an_interrupted_one_that_was_undone`, which failed before. Expected to fail: `recursive_removal_excludes_an_interrupted_one_whose_files_were_partly_rewritten`.
