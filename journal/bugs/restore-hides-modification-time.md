# S3 hid the modification time of a restored or moved object (partly open)

- **Found by** a model that tested the clients. It is a regression of [the fix of `LastModified`](last-modified-misses-changes.md).
- **Symptom:** After `undelete`, `restore`, `cp` or the rename of a parent, `rclone copy --update` replaced a local edit by the older object.
- **Cause:** Those advance `LastModified` and keep the ETag. The endpoint took such an entry for an unchanged upload, and omitted `x-amz-meta-mtime`.
- **Fix:** GetObject and HeadObject add that header whenever the two times differ by over 1 s.
- **Cost:** A CopyObject takes its time from the endpoint's clock. If that is off, or the commit is slow, the copy has the header too.
- **Remains:** `aws s3 sync` to a bucket reads only `LastModified`, so it skips an earlier local edit of equal size. A `restore` or a rename can give
  a key other content, and a sync between buckets misses that unless the time advances. Both send [the same request](aws-sync-keeps-old-download.md).
  The skipped edit stays in the local file.
- **Tests:** `test_rclone_keeps_a_local_edit_that_is_newer_than_a_restored_object` failed for all four commands.
  `test_aws_cli_sync_uploads_an_edit_that_precedes_an_undelete` is the expected failure.
