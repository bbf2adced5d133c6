# An S3 rewrite that passed `Metadata` on kept the old time

- **Found by** a model that tested the connectors under faults.
- **Symptom:** the next `sync` skipped the new content, which had the same size.
- **Cause:** the endpoint adds `x-amz-meta-mtime` to its replies, and took the returned header for the client's own.
- **Fix:** the added value has a leading zero, and an upload ignores such a value, except from rclone. A second header would appear in every client's metadata,
  and further decimals break a parser of nanoseconds.
- **Cost:** a multipart copy by another client gets the present time, as on S3.
- **Tests:** `test_rewrite_with_the_metadata_of_a_read_gets_a_new_time`.
