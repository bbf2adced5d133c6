# A release leaves the open file of the holder's sibling uncommitted (open)

- **Found by:** the model that fixed [locks in other volumes](lock-misses-other-volume.md).
- **Symptom:** A process relies on the lock of one that is neither its ancestor nor its descendant. The next holder reads the old version of
  a file that it has left open.
- **Cause:** Such a process sends the same requests as an unrelated one.
- **Fix:** None. A commit would [publish the partial files of unrelated jobs](unlock-publishes-unrelated-file.md), and a condition would
  [fail their replacements](unlock-fails-unrelated-replacement.md).
- **Test:** `test_release_commits_the_open_file_of_a_sibling` is the expected failure.
