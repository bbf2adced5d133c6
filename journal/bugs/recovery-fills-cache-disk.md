# Saving a failed edit filled the cache disk and lost its list of ranges

- **Found by** a model that tested the mount.
- **Symptom:** after an edit of 4 bytes failed, the list was empty and every later write got `ENOSPC`.
- **Cause:** the unchanged bytes were copied first, until the disk was full.
- **Fix:** the list and the written bytes are saved first. The rest is copied only if it takes at most half of the free space, and is punched out
  again after a failure. Without room for the list, the ranges are logged and the name ends in `.partial`.
- **Cost:** The recovery file can lack the unchanged bytes.
- **Tests:** `test_failed_edit_lists_its_ranges_and_leaves_the_cache_disk_free`.
