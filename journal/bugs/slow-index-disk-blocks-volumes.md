# A slow index disk blocks every volume of its peer (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** All groups of the peer wait for one read.
- **Cause:** A lookup that misses the index cache waits for the disk.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
