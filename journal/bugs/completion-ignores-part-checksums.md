# A multipart completion accepted a wrong checksum

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** CompleteMultipartUpload with a wrong `ChecksumSHA256` of a part got 200.
- **Cause:** The checksums of parts were compared at their upload and not kept.
- **Fix:** The stored ETag of a part ends with a fingerprint of its checksum, which the completion compares and listings omit. An earlier
  endpoint could not complete such an upload, so this starts at feature level 2.
- **Cost:** One query to the root index beside each part, of up to 1 s while that is down, and one listing of the parts for each completion.
- **Test:** `test_completion_compares_the_checksum_of_each_part`.
