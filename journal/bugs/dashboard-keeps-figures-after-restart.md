# An open page kept its figures after the dashboard's restart

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** The old figures were shown as current.
- **Cause:** The page skipped a survey without a result.
- **Fix:** The page clears such a survey.
- **Cost:** None known.
- **Test:** `test_open_page_drops_its_figures_when_a_restarted_dashboard_has_none`.
