# Tree commands exited 0 without a directory that was renamed during the walk

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** `put -r` and `sync` stored it under neither name. So did `get -r` and `cp -r` after a rename between two pages.
- **Cause:** a vanished entry was neither counted nor reported, and nothing noticed an entry that moved behind the walk.
- **Fix:** a vanished entry is deferred, and fails the command if the fourth pass still has one. The first pass also checks whether a local directory has
  changed since its listing, or the index has a recent rename within the source; then another follows. `cp -r` fails for such a rename.
- **Cost:** one `statx` for each directory, and a second listing of a source that is changing. A volume without retention records no renames.
- **Tests:** `test_entry_that_is_renamed_during_the_walk_is_stored`, `test_remote_directory_that_is_renamed_between_two_pages_is_downloaded`,
  `test_copy_has_a_directory_that_is_moved_within_its_source`.
