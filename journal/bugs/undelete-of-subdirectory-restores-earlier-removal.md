# `undelete -r` of a subdirectory restored an earlier removal

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** After `rm p/sub/junk` and `rm -r p` within 10 s, `undelete -r p/sub` also restored `junk`.
- **Cause:** The end of the sequence was tested against the directory of the `rm -r`, which is not listed for a subtree.
- **Fix:** It is tested against every directory that the command removed.
- **Cost:** None.
- **Test:** `undelete_of_a_subdirectory_omits_removals_before_that_of_its_parent`, which failed before.
