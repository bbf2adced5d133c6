# Empty directories refused S3 keys

- **Found by:** Models that tested the S3 endpoint and zarr.
- **How it showed:** zarr deleted every key of an array from `put -r` or a mount, and then got `KeyConflict` for `c/0` of the new one. No
  listing showed anything to delete.
- **Cause:** Directories from `mkdir` outlive their files, and the index refuses a file in the place of any directory.
- **Fix:** After that refusal the endpoint removes the directory if it holds only directories that are no objects, each only while it is
  empty, and commits again.
- **Cost:** None without a conflict.
- **Test:** `test_object_replaces_directories_that_contain_nothing`.
- **Open:** A model that tested the fix found that it also removes a directory whose only file is still uncommitted on a mount
  (`test_object_does_not_replace_the_directory_of_a_new_file_on_a_mount` is an expected failure). The two writes conflict, and the one that
  commits second fails. Sparing every directory that a mount has used would bring back the loss of an array that zarr wrote on a mount,
  and recording each new file in the index would add a mutation to every `create`.
