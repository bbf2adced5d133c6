# A paused dashboard dated old answers to the present

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** After its own pause, old answers had the present time.
- **Cause:** A survey had the time of its end.
- **Fix:** A survey during which the process stalls for 1 s has the time of that stall.
- **Considered:** Dating each survey by its start would make a large ring gray all the time.
- **Cost:** None known.
- **Test:** `test_paused_dashboard_does_not_date_old_answers_to_the_present`.
