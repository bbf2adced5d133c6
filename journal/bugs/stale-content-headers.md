# Headers described content that an edit had replaced

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** rclone stores the MD5 of a large file in `x-amz-meta-md5chksum`. After an edit of the same size on a mount, `rclone
  sync` kept the old bytes and `rclone move` deleted the edit.
- **Cause:** A commit by node keeps all metadata. It only drops the ETag.
- **Fix:** `Content-Encoding` and the usual hash headers are returned only if the file has an ETag, which shows that its content came with
  them. A CopyObject can set them on a file without one, so it also stores an ID of the content, which any edit invalidates. `heronfs cp`
  between volumes now keeps the ETag. Doing this on reading repairs existing files.
- **Considered:** Dropping the headers in the index would need a feature level and would leave existing files wrong. Hiding every name that
  contains "md5" or "sha" would hide metadata about other things, such as a commit hash.
- **Cost:** A file without an ETag on which an earlier release stored these headers by a copy loses them.
- **Test:** `test_headers_of_the_content_end_with_an_edit_on_a_mount`.
- **Related:** The fix [hid the encoding](upgrade-hides-content-encoding.md) and [the hashes](upgrade-hides-stored-hashes.md) of unchanged
  copies.
