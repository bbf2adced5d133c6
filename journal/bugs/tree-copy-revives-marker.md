# `cp -r` revived a deleted marker at feature level 1

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** A marker that S3 had deleted was listed again after the copy.
- **Cause:** A regression of 40a8a5c, which changed how `cp -r` treats the directories of its destination.
- **Fix:** In 68f490a.
- **Test:** `test_copy_of_a_tree_revives_no_deleted_marker`.
