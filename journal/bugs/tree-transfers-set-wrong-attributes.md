# A refused `put -r` changed the attributes of a file

- **Found by:** a model that tested the file commands.
- **Symptom:** A `put -r` that was refused, because a local directory was a remote file, gave the file the mode and time of the directory.
- **Cause:** The updates of directories had no condition.
- **Fix:** Each update requires the version that was listed or created.
- **Cost:** None.
- **Test:** `permissions_follow_a_skipped_file_and_not_a_refused_directory`.
