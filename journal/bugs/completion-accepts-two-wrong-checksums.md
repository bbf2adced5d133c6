# A completion with two wrong checksums for one part succeeded

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** CompleteMultipartUpload got 200.
- **Cause:** A part stores [one fingerprint](completion-ignores-part-checksums.md), and two values gave none to compare.
- **Fix:** Such a completion is refused.
- **Cost:** Two right checksums for one part are refused too.
- **Test:** `test_completion_compares_the_checksum_of_each_part`.
