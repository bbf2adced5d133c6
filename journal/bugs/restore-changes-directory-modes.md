# A backup and its restore changed the modes of directories

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** A directory that had been opened between two runs of `get -r` was closed again by `put -r`, and one of 0555 became 0755.
- **Cause:** `get -r` only narrowed a directory's permissions, and kept all of its owner's.
- **Fix:** It now applies the owner's bits, and those of other users if the run had no failure and the local directory has exactly as many descendants as
  were listed. It then exposes only what the volume exposes. A read-only directory is writable while a run fills it. The owner keeps the right to read, and to write the
  root, so that a later run can resume.
- **Failed attempt:** Applying all bits, as for files. A model found that this opened an existing private local directory, with files that the volume does
  not have.
- **Cost:** One `lstat` for each directory, and a walk of one that is to be opened.
- **Test:** `repeated_get_follows_the_permissions_of_a_directory_but_exposes_no_local_file`.
- **Later:** The root kept its mode.
