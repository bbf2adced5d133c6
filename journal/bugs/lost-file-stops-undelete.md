# One file without a live copy stopped `undelete -r`

- **Found by:** a model that tested fencing.
- **Symptom:** Three attempts restored 0 of 301 files.
- **Cause:** Every `unavailable` ended the tree, as if the cluster were down.
- **Fix:** After that error the command sends an empty write. If the index accepts it, the file is reported and the rest
  continues. A directory is restored only where it is absent or was just created for its children.
- **Cost:** Each lost file waits for the timeout, 64 at a time.
- **Test:** `undelete_restores_the_rest_of_a_tree_with_a_lost_file` failed before.
