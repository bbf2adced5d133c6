# `cp -r` and `get -r` omit a directory that is moved within their source

- **Found by:** a model that tested the tree commands, with release 0.3.0.
- **Symptom:** `staging/run` becomes `done/run` between two pages of the listing. Both commands exit 0 with `0 failed`, and the copy has it under neither name.
- **Cause:** A listing continues after a path, and nothing reports a rename across that cursor.
- **Fix:** See [its record](tree-copy-omits-renamed-directory.md).
- **Test:** `test_copy_has_a_directory_that_is_moved_within_its_source` failed before.
