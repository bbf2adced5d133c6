# A store, then `utime`, then `munmap` gave the present time

- **Found by** a model that tested the clients.
- **Symptom:** the set time was lost.
- **Cause:** the writeback of the earlier store counted as a later change.
- **Fix:** the pages are written back before a time is set.
- **Cost:** one writeback, if the file can have modified pages.
- **Test:** `test_modification_time_outlasts_earlier_stores_into_a_mapping`.
