# An endpoint of release 0.1.0 makes a stale hash permanent (no fix possible)

- **Found by:** a model that ran old and new endpoints together. It was seen once, without a control.
- **Symptom:** CopyObject of an edited file between buckets through the old endpoint stored the earlier `x-amz-meta-sha256`. The new
  endpoint returned it.
- **Cause:** The old endpoint [keeps the headers of replaced content](stale-content-headers.md), and the copy gets an ETag.
- **Fix:** None. The stored entry equals that of a PutObject with those headers, which S3 must return as they were given.
- **Test:** None. The suite has no endpoint of that release.
