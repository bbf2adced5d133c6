# An S3 delete removed the directory of a job's new file

- **Found by:** Two models that tested the clients.
- **How it showed:** A job on a mount had `out/result` open. DeleteObject of `out/input`, or of `out/` where that was no object, removed
  `out`. The job's `close` failed with `ESTALE`, and its output was only in the recovery directory.
- **Cause:** A new file of a mount is not in the index before its first commit, so the directory looked empty. The delete of a directory key
  did not check that it is a marker.
- **Fix:** A mount makes an implicit directory explicit before it creates a file in it. The delete of a directory that is no marker does
  nothing, as in S3.
- **Considered:** The delete of a real marker still removes its directory, as `rmdir` on another host does
  (`test_delete_of_a_marker_keeps_a_new_file_on_a_mount` is an expected failure). A flag in the marker's metadata would race with S3 writes
  of it, and no condition covers metadata. Creating the parent again at the commit would also undo an `rm -r`.
- **Cost:** One mutation for the first file that a mount creates in such a directory, which then outlives its objects. S3 clients can no
  longer remove an empty directory from `mkdir`.
- **Test:** `test_delete_keeps_the_directory_of_a_new_file_on_a_mount`.
