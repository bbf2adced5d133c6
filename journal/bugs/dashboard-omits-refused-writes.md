# The dashboard was green while an index refused writes

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** The headline showed health while every write to a volume failed.
- **Cause:** Nothing counted live voters.
- **Fix:** The crawl counted the indexes with fewer than 3 live voters. That missed a cut link, so it now [sends each index a
  request](tools-omit-refused-writes.md).
- **Considered:** An empty write would test an index directly, but would make every voter fsync every few seconds.
- **Cost:** One call for each index, once a second.
- **Test:** `test_page_shows_a_shutdown_and_its_repair_and_renders_markup_as_text`.
