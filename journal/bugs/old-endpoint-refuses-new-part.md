# An endpoint of release 0.1.0 refused the parts of a new one

- **Found by:** a model that tested [the comparison of checksums](completion-ignores-part-checksums.md), of which this is a regression.
- **Symptom:** After `upgrade finalize`, it listed an ETag with a fingerprint, and answered the completion with `InvalidPart`.
- **Cause:** The new endpoint compared and hid the fingerprint itself, but an earlier one can still run after the finalization.
- **Fix:** The index compares it, and omits it from listings.
- **Cost:** None beyond that comparison.
- **Test:** `test_completion_compares_the_checksum_of_each_part` checks the listed ETag. No test runs an earlier endpoint.
