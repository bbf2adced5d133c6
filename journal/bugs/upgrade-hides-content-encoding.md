# The upgrade hid the `Content-Encoding` of unchanged objects

- **Found by:** a model that tested [the fix for stale headers](stale-content-headers.md), of which this is a regression.
- **Symptom:** Objects that an earlier release had copied served gzip bytes without their encoding.
- **Cause:** Their history does not tell them from edited files.
- **Fix:** The endpoint reads their first bytes, and keeps an encoding whose signature they have. [Stored
  hashes](upgrade-hides-stored-hashes.md) prove others.
- **Cost:** That read, which at first [failed HeadObject](head-needs-chunk.md).
- **Test:** `test_content_encoding_stays_while_the_content_has_it`.
