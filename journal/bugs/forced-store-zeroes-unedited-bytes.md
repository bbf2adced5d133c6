# `recovery store --force` of a `.partial` edit zeroed the rest of the file

- **Found by** a model that reviewed the changes to the mount, before their release.
- **Symptom:** a user listed the ranges of an edit that a crash had left without a checkpoint. The stored file had zeros before them, and ended after them.
- **Cause:** the description that precedes the first write has the length 0 and no base, and the command took that for the draft's layout.
- **Fix:** such ranges are written over the current version, unless the draft was opened with `O_TRUNC`.
- **Cost:** none.
- **Test:** `test_forced_store_of_an_edit_without_a_checkpoint_keeps_the_rest_of_the_file`.
