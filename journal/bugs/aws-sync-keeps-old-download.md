# `aws s3 sync` keeps a local file after a change of equal size (open)

- **Found by:** the model that fixed [`LastModified`](last-modified-misses-changes.md).
- **Symptom:** A second sync from a bucket to a directory does not download the new content.
- **Cause:** For equal sizes, the AWS CLI downloads only if the local file is newer than the object. It does the same with Amazon S3.
- **Not fixed:** Only a `LastModified` that went back would make it download, and [other tools need it to advance](last-modified-misses-changes.md).
- **Test:** `test_aws_cli_sync_downloads_a_change_that_keeps_the_size` is the expected failure.
