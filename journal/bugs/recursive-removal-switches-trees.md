# `rm -r` continued in another tree

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** It was paused between two steps, the directory was moved away, and another was moved to its path. The second tree was
  removed whole.
- **Cause:** Each step named only the path.
- **Fix:** The client reads the version of the directory, which identifies it, and every step requires that. A mismatch before the first
  step selects the tree again, and a later one exits 7.
- **Considered:** Addressing the tree by node would continue in its new place, although the move may have been meant to save it.
- **Cost:** One more query for each `rm -r`.
- **Test:** `recursive_removal_does_not_continue_in_a_tree_that_takes_its_path`.
