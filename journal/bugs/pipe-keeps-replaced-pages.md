# Pages in a pipe or a private mapping, or under a paused watchdog, outlast the freshness bound

- **Found by** a model that reviewed the known limits.
- **Symptom:** they keep the bytes of a replaced version for over 10 s.
- **Cause:** a pipe has the result of a `splice` that has returned, and a modified private page is the process's own copy. All other pages are dropped
  by the watchdog, which must run for that.
- **Fix:** none. In one run on a local disk and on two mounts, a pipe returned the same old bytes after the file was rewritten, and a modified private
  page after it was edited. The kernel has no timeout for cached pages, so they stay while the watchdog is paused.
  [A dead daemon](pages-outlive-daemon.md) and [missed appends](copy-misses-append.md) have their own entries.
- **Test:** `test_mapping_loses_its_pages_while_the_watchdog_is_paused`, an expected failure.
