# An S3 delete removed the directory of a job's new file

- **Found by:** Two models that tested the clients.
- **How it showed:** A job on a mount had `out/result` open. DeleteObject of `out/input` or of `out/` removed `out`. The job's `close`
  failed with `ESTALE`, and its output was only in the recovery directory.
- **Cause:** A new file of a mount is not in the index before its first commit, so the directory looked empty. The delete of a directory key
  did not check that it is a marker.
- **Fix:** A mount creates an implicit directory, or that of a marker, again before it creates a file in it. That makes the first explicit.
  For the second the index sets a metadata key, from feature level 2, with which the delete of the marker keeps the directory. The delete of
  a directory that is no marker does nothing, as in S3.
- **Considered:** A key that the mount sets would race with S3 writes of the marker, since no condition covers metadata. Creating the parent
  again at the commit would also undo an `rm -r`. A marker on an existing explicit directory sets
  the key too, because a mount may have cached that directory without it.
- **Cost:** One mutation for the first file that a mount creates in such a directory, which then outlives its objects; before level 2, for
  every file in a marker. S3 clients can no longer remove an empty directory from `mkdir`.
- **Test:** `test_delete_keeps_the_directory_of_a_new_file_on_a_mount` and `test_delete_of_a_marker_keeps_a_new_file_on_a_mount`.
