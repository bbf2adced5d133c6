# Empty directories refused S3 keys

- **Found by:** Models that tested the S3 endpoint and zarr.
- **How it showed:** zarr deleted every key of an array from `put -r` or a mount, and then got `KeyConflict` for `c/0` of the new one. No
  listing showed anything to delete.
- **Cause:** Directories from `mkdir` outlive their files, and the index refuses a file in the place of any directory.
- **Fix:** After that refusal the endpoint removes the directory if it holds only directories that are no objects, and commits again.
  That needs feature level 2; `test_object_replaces_empty_directories` is the expected failure at level 1.
- **Cost:** None without a conflict.
- **Test:** `test_object_replaces_directories_that_contain_nothing`.
- **Regression:** It [also removed the directory of an uncommitted file](object-removes-directory-of-new-file.md).
