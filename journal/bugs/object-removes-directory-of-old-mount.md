# PutObject removes the directory of a job on a mount of release 0.1.0 (open)

- **Found by:** a model that tested [the reservation of directories](object-removes-directory-of-new-file.md). 9e1822f refuses that key.
- **Symptom:** After `upgrade finalize`, the job's `close` failed, and its output was only in the recovery directory.
- **Cause:** Such a mount reserves nothing, and its `create` changes nothing in the index.
- **Fix:** None. The index has the same state with and without the job, and can spare it only by refusing every such key. That would bring
  back [zarr's loss](empty-directories-refuse-keys.md) for good, whereas this one ends with the mount's restart, fails `close`, and keeps
  the output.
- **Considered:** Refusing only directories that never had an entry would miss a job in an emptied one, and still refuse a store with an
  empty chunk directory.
- **Test:** `empty_tree_removal_spares_the_directory_of_an_unreserved_new_file` is the expected failure.
