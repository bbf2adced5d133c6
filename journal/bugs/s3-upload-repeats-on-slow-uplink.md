# An s3fs upload never ended on a slow uplink

- **Found by:** one of two models that tested the clients and followed leads.
- **Symptom:** On 10 Mbit/s, s3fs repeated an upload of 60 MiB for ever.
- **Cause:** The body was taken at once, and the client's read timeout of 15 s then discarded the upload.
- **Fix:** botocore gets `100 Continue` every 5 s until the response.
- **Rejected, by reasoning:** A smaller window on a slow link. The socket buffers and two chunks alone hold over 15 s of 10 Mbit/s, for each
  concurrent part.
- **Remains:** Other SDKs get no interim responses, because Go before 1.24 fails at the sixth. Their read timeout must cover 64 MiB on the
  uplink.
- **Cost:** None known.
- **Test:** `test_botocore_gets_interim_responses_while_its_upload_waits`.
