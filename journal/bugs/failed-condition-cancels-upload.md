# An S3 write that failed its condition canceled a running upload

- **Found by:** a model that tested the fixes of this release. Release 0.3.0 does not have it.
- **Symptom:** a PutObject with `If-None-Match: *` got 412. A slow PutObject of that key then got 503, "a later request has written first", although none had.
- **Cause:** a write canceled the earlier ones that lacked their content before it evaluated its condition.
- **Fix:** it evaluates the condition first.
- **Cost:** one `stat` for a conditional write that has waited for 2 s.
- **Test:** `test_write_that_fails_its_condition_does_not_cancel_a_running_put`.
