# `sync --delete --min-age` removes the copy of a renamed file that it defers

- **Found by:** a model that tested the tree commands, with release 0.3.0.
- **Symptom:** A directory is renamed while a file in it is open for writing. `sync` exits 0, and the copy has that file under neither name.
- **Cause:** `Completion::check_removals` postpones the removals after a failure, but not after a deferral.
- **Fix:** See [its record](removal-precedes-successor.md).
- **Test:** `test_sync_keeps_the_copy_of_a_renamed_file_that_it_defers` failed before.
