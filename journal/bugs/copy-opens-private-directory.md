# `cp -r` opened an existing private directory

- **Found by** a model that tested the access controls.
- **Cause:** `cp` gave every entry the mode of its source. From reading, a child could also be copied before its private directory had its mode, and CopyObject opened a private file.
- **Fix:** `restrict_mode` is the one rule of copies and restorations: no permission of the group or of others that the replaced entry lacks. A directory without the default mode is created before its children.
- **Cost,** not measured: one `stat` for each CopyObject, and for each entry of a `cp` onto an existing tree. Directories with other modes than 0755 are created one at a time.
- **Tests:** `test_copy_of_a_tree_opens_no_existing_entry_and_keeps_the_modes_of_new_ones`, `test_object_keeps_the_mode_of_the_private_file_that_it_replaces`.
