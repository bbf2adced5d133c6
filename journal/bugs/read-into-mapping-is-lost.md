# A read into a shared mapping was committed as zeros

- **Found by** a model that tested the mount's fixes.
- **Symptom:** `readinto` a mapping, `msync` and `close` succeeded, and whole MiB were zeros. It took an outage of 11 s, or, once they wrote mappings
  back, an unlock or a directory's rename in another thread.
- **Cause:** a direct read pins its destination until the reply. An invalidation detaches pinned pages too, and the mount used one for each writeback
  and at the end of a lease. The kernel makes its own when a reply has a new modification time.
- **Fix:** the watchdog writes pages back with `sync_file_range`, through a random name that the daemon resolves without the index. The lease of a
  writable mapping is always renewed, and a read that outlasts it gets `EIO`. The kernel is made to discard the attribute replies of such a file.
- **Not fixed:** the kernel drops pages at each `mmap` of a descriptor with direct I/O, at a truncation and for a write to the same page. The mount
  must drop them when the file changes otherwise, and the watchdog does when the daemon is paused for 9 s. A request does not name its destination, so
  the daemon can neither wait for the right read nor repeat it.
- **Cost:** each `stat` of a file with a writable mapping is a round trip to the watchdog, and each writeback opens the file. Not measured.
- **Tests:** `test_mount_pinned_pages.py`, with one expected failure.
