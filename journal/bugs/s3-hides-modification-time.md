# S3 hid a modification time that a mount had set

- **Found by:** a model that tested [the fix of `LastModified`](last-modified-misses-changes.md).
- **Symptom:** After `touch -d` on an object from boto3, rclone listed the time of the change.
- **Cause:** `build_headers` added `x-amz-meta-mtime` only for a file without an ETag.
- **Fix:** The endpoint reports that time for such objects too.
- **Cost:** None known; not measured.
- **Test:** `test_object_reports_the_modification_time_that_a_mount_sets`.
