# A refused PutObject removed the empty directories at its key

- **Found by** a model that checked a record of requests against the promises.
- **Symptom:** after 403 for the quota, three directories were gone.
- **Cause:** the endpoint removed them in one command, and repeated the commit in another.
- **Fix:** from feature level 4, a commit whose condition is the directory's version replaces such a tree in the same command.
- **Cost:** before level 4, and for over 1,000 empty directories, there are still two commands.
- **Tests:** `test_object_replaces_empty_directories_only_if_it_is_stored`.
