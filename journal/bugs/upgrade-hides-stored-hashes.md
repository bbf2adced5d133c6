# The upgrade hides the stored hashes of some objects (partly open)

- **Found by:** a model that tested [the fix for stale headers](stale-content-headers.md).
- **Symptom:** Unchanged objects that an earlier release had copied lost their `Content-Encoding` and hashes.
- **Cause:** Their history does not tell them from edited files.
- **Fix:** A gzip or zstd encoding is kept if the first bytes have its signature. The hashes stay hidden.
- **Test:** `test_copy_without_an_etag_keeps_its_hash_after_the_upgrade` is the expected failure.
