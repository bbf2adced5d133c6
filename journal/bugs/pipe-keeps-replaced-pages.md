# Pages in a pipe or a private mapping outlast the freshness bound (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** They keep the bytes of a replaced version for over 10 s.
- **Cause:** Invalidating the page cache does not reach them.
- **Fix:** None. [A dead daemon](pages-outlive-daemon.md) and [missed appends](copy-misses-append.md) have their own entries.
- **Test:** None; an expected-failure test is still missing.
