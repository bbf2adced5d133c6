# `make > log` replaced the saved log with an empty one before its first write

- **Found by** a model that reviewed the changes to the mount, before their release.
- **Symptom:** other clients saw an empty file as soon as a recipe had ended.
- **Cause:** `make` sets `O_APPEND` with `fcntl`. The search for duplicates compared that flag with the one of the `open`, and so took a child's `close` for the last one.
- **Fix:** the search compares the flag only if another handle of the file differs in nothing else.
- **Cost:** none.
- **Test:** `test_output_keeps_its_saved_version_after_fcntl_has_set_the_append_flag`.
