# `undelete` restored the first of two removals

- **Found by:** models that checked histories and tested the operator's tools.
- **Symptom:** `rm result; mv result.new result; rm result; undelete result` gave the first file. After an upgrade from format 2,
  `undelete -r` gave a version that a rename had replaced.
- **Cause:** A sequence of removals ended at a commit but not at a rename, and its first entry for each path won. Format 2 reports
  a replacement as a removal.
- **Fix:** Without `-r` the last removal is taken. A sequence ends at an earlier removal of one of its paths, which covers format
  2 without a new cause.
- **Cost:** None.
- **Test:** `undelete_restores_the_last_of_two_quick_removals` failed before; `sequence_removes_no_path_twice`.
