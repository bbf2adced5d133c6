# A private directory returned with mode 0755 as a missing parent (partly open)

- **Found by** a model that tested the access controls, after an S3 delete of the directory's last object, and by one that tested `undelete`.
- **Cause:** the index removed an implicit directory whatever its mode, and created every missing parent with the default mode.
- **Fix:** from level 4, an implicit directory with another mode stays, and a missing parent is no more open than the newest retained directory at its path.
- **Not fixed:** a parent that was moved has no record at its earlier path. Mode 0700 for every missing parent would hide each restored S3 object from a shared mount.
- **Tests:** `test_private_parent_outlasts_the_deletion_of_its_last_object`, `test_undelete_below_a_removed_private_directory_keeps_it_private`. `test_undelete_below_a_moved_private_directory_keeps_it_private` is the expected failure.
