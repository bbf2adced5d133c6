# The dashboard named an unreadable file late while other indexes were down

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** It named the file after 91 s, or never.
- **Cause:** One loop listed the volumes and checked them in turn.
- **Fix:** Each volume of the last known list has its own task.
- **Cost:** Up to 8 volumes are checked at once.
- **Test:** `test_unavailable_indexes_do_not_hide_an_unreadable_file_of_another`.
