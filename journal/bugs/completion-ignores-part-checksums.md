# A multipart completion accepted a wrong checksum

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** CompleteMultipartUpload with a wrong `ChecksumSHA256` of a part got 200.
- **Cause:** The checksums of parts were compared at their upload and not kept.
- **Fix:** From feature level 2, the stored ETag of a part ends with a fingerprint of its checksum. The index compares it with that of the
  completion, and omits it from listings.
- **Cost:** One query to the root index beside each part and before a completion, of up to 1 s while that is down.
- **Test:** `test_completion_compares_the_checksum_of_each_part`.
- **Related:** The first form [broke earlier endpoints](old-endpoint-refuses-new-part.md), and missed [two
  checksums](completion-accepts-two-wrong-checksums.md).
