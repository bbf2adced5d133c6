# `cp -r` revived a deleted marker at feature level 1

- **Found by:** a model that tested [the fix for removed markers](tree-copy-removes-marker.md), of which this is a regression.
- **Symptom:** A marker that S3 had deleted was listed again after the copy.
- **Cause:** The copy sent no metadata, and level 1 keeps that of a deleted marker in its directory.
- **Fix:** The copy sends empty metadata unless the destination is a marker.
- **Cost:** One `stat` for each directory that is no marker (reasoned).
- **Test:** `test_copy_of_a_tree_revives_no_deleted_marker`.
