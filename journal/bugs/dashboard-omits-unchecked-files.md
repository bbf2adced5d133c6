# The dashboard did not say that most files were unchecked

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** It had checked 1,078 of 20,000 files.
- **Cause:** Writes start a check only after 10 check durations.
- **Fix:** The headline counts the newer files.
- **Considered:** A gray headline for new files would make a large ring gray all the time. They had 3 copies at their commit, and any loss
  since then makes the check outdated anyway.
- **Cost:** None known.
- **Test:** `test_dashboard_marks_a_lagging_file_count_as_outdated`.
