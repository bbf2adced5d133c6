# `undelete -r` restored old versions after an interrupted `rm -r`

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** `rm -r DIR` was interrupted and undone, and files were edited. After a later `rm -r DIR`, `undelete -r` exited 0 with the content from before the first.
- **Cause:** `DIR` survived, so both commands had the same cause in the index and formed one sequence. Its first removal of a path won.
- **Fix:** The last removal of a path wins. A pause of 10 s also separates two such commands if a path repeats.
- **Cost:** If a job recreates a file while one `rm -r` runs, the job's version returns.
- **Test:** `recursive_removal_excludes_an_interrupted_one_that_was_undone`, which failed before.
