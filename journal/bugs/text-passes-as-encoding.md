# Short text got a stale `Content-Encoding`

- **Found by:** a model that tested [the checks of encodings](upgrade-hides-stored-hashes.md), of which this is a regression.
- **Symptom:** The text `x^2` passed as deflate, and `3` as Brotli.
- **Cause:** The header of zlib has 2 bytes, and one byte can be an empty Brotli stream.
- **Fix:** Text and an empty stream do not count.
- **Cost:** None known.
- **Test:** `test_encoding_is_shown_only_while_the_content_has_it`.
