# The upgrade hid the stored hashes of some objects

- **Found by:** a model that tested [the fix for stale headers](stale-content-headers.md).
- **Symptom:** Unchanged objects that an earlier release had copied lost their `Content-Encoding` and hashes.
- **Cause:** Their history does not tell them from edited files.
- **Fix:** The endpoint reads such a file, and returns the headers if one of them contains its MD5, SHA-1 or SHA-256. It caches the result by
  blobs. A request waits until 10 s after the start of that read, and at most 4 files above 64 MiB are read at once.
- **Considered:** Trusting the first version of a node, or one that equals its predecessor. A `cp` or a `restore` of an edited file looks
  the same, and its stale MD5 made rclone delete the edit.
- **Encodings:** Without such a hash, a signature proves gzip, zstd, deflate and compress. Brotli has none, so each request decodes such a file of up to
  4 MiB. A prefix would not do, because plain text can start like an uncompressed block. Nothing that was stored proves an unknown encoding; that case of
  `test_encoding_is_shown_only_while_the_content_has_it` is an expected failure, as is the large one of
  `test_brotli_encoding_is_shown_for_a_file_without_an_etag`.
- **Cost:** One read of each such version by each endpoint, also of edited ones (reasoned).
- **Test:** `test_copy_without_an_etag_keeps_its_hash_after_the_upgrade` and `test_stored_hash_is_shown_only_while_the_content_has_it`.
- **Related:** [Copies of an edited file](copy-drops-content-headers.md) lost their headers, and [text passed as an
  encoding](text-passes-as-encoding.md).
