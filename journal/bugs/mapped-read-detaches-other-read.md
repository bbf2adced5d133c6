# A read into a mapping destroyed another thread's read into it

- **Found by:** a model that tested [the fix for reads into mappings](read-into-mapping-is-lost.md), of which this is a regression.
- **Symptom:** Two threads filled adjacent rows from two mounts, and 4 to 11 of 64 rows were lost without an error.
- **Cause:** The mount wrote the bytes to the mapped file's draft and dropped their pages, which detached those that the other read had
  pinned.
- **Fix:** The watchdog stores the bytes through the reader's memory, and drops no page.
- **Cost:** That of those stores.
- **Test:** `test_read_into_a_page_keeps_the_bytes_that_another_mount_reads_into_it`.
