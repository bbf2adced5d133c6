# Tree transfers set wrong permissions

- **Found by:** Models that tested the file commands and the backup procedure.
- **How it showed:** A `put -r` that was refused, because a local directory was a remote file, gave the file the mode and time of the
  directory. A repeated `get -r` ignored a changed mode.
- **Cause:** The updates of directories had no condition, and a skipped download updated only the time.
- **Fix:** Each update requires the version that was listed or created. A skipped file gets the mode of a new download, and is replaced if
  that cannot be set.
- **Cost:** None.
- **Test:** `permissions_follow_a_skipped_file_and_not_a_refused_directory`.
