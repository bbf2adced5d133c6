# The last of two `O_TRUNC` writers got `ESTALE` if the first had rewritten its header

- **Found by** a model that tested the mount.
- **Symptom:** the first writer's content stayed.
- **Cause:** a splice of its own upload has no hash, and a version without one counted as an edit.
- **Fix:** a splice of one blob that was committed at feature level 3 without `is_edit` is a whole file.
- **Rejected:** a hash would read the whole spool at each such `close`, and a new field would work only after `upgrade finalize`.
- **Cost:** a mount of 0.2.0 sets no `is_edit`, so such a version of it can be replaced, like its small edits.
- **Test:** `test_replacement_follows_only_a_whole_file_with_a_rewritten_header`.
