# The dashboard listed a wiped peer twice

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** A wiped peer also had an offline row.
- **Cause:** Rows are kept by peer ID for 24 hours.
- **Fix:** A row goes once another peer answers at its address.
- **Cost:** A machine that is off leaves the table if another takes its address.
- **Test:** `test_wiped_peer_has_one_dashboard_row`.
