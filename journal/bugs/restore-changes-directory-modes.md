# A backup and its restore changed the modes of directories

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** A directory that had been opened between two runs of `get -r` was closed again by `put -r`, and one of 0555 became 0755.
- **Cause:** `get -r` only narrowed a directory's permissions, and kept all of its owner's.
- **Fix:** It now applies the owner's bits. A read-only directory is writable while a run fills it. The owner keeps the right to read, and to write the
  root, so that a later run can resume.
- **Failed attempt:** Applying all bits, as for files. A model found that this opened an existing private local directory, with files that the volume does
  not have. Nothing tells it from the copy of an earlier run, so the bits of other users are still only narrowed.
- **Cost:** One `lstat` for each directory.
- **Test:** `repeated_get_follows_the_permissions_of_a_directory_but_never_opens_it_to_others`. `test_repeated_get_opens_a_directory_to_other_users`
  is expected to fail.
