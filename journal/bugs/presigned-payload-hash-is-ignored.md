# The SHA-256 in a presigned URL was not verified

- **Found by:** a model that read the S3 endpoint.
- **Symptom:** A PutObject with `X-Amz-Content-Sha256` in its query stored a body with another hash.
- **Cause:** The parameter becomes a header only after `s3s` has chosen whether to verify the body.
- **Fix:** An upload declares it as its SHA-256 checksum.
- **Cost:** Such an upload is hashed, and its response has that checksum.
- **Test:** `test_parameters_of_a_presigned_url_act_as_headers` failed before.
