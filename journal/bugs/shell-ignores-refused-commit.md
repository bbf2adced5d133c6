# A shell ignored a refused commit, and its marker appeared

- **Found by** the project's own list of known issues.
- **Symptom:** `echo x > file; mkdir done` left the output as a recovery file. So did an exit after a failed implicit commit, a crash of the daemon, and a
  marker after 60 s or in another volume.
- **Cause:** only the failure of an exit's own commit was kept, for 60 s and one volume.
- **Fix:** see [who learns of a failure](../failed-drafts.md#who-learns-of-a-failure).
- **Not fixed:** a program that ignores the result of a plain `close`, a marker on another mount, and one after a crash while the writer still runs.
- **Cost:** one unrelated change of the same session can get `EIO`, at any later time.
- **Test:** four tests `test_marker_*` in `tests/test_mount_failed_drafts.py`.
