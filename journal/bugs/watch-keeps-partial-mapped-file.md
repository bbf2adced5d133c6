# `sync --watch` kept a partial file that was written through a mapping

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** the marker was stored, and the volume kept the partial content.
- **Cause:** a store into a page that is still dirty updates no timestamp, and only the owner can see that a file is open.
- **Fix:** a local file that may have a writer is written back before it is read, so the next store faults. That has no effect on tmpfs, whose files are
  compared again before a marker, and periodically with `--watch`.
- **Cost:** an `fdatasync` for each such file, and up to 5% of the time for comparisons on tmpfs.
- **Tests:** `test_watch_replaces_a_file_that_changes_through_a_mapping`.
