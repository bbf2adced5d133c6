# A repeated `get -r` ignored the changed mode of a file

- **Found by:** a model that tested the backup procedure.
- **Symptom:** The local copy kept its earlier mode.
- **Cause:** A skipped download updated only the time.
- **Fix:** A skipped file gets the mode of a new download, and is replaced if that cannot be set.
- **Cost:** None.
- **Test:** `permissions_follow_a_skipped_file_and_not_a_refused_directory`.
