# An S3 upload of over 500 s fails with boto3 on a current CPython

- **Found by:** a model that tested S3 over HTTPS, with release 0.3.0.
- **Symptom:** With CPython 3.13.16, a PutObject of 128 MiB at 2 Mbit/s (2 of 2), and a default `upload_file` of 72 MiB at 1 Mbit/s (1 of 1), end with `ConnectionClosedError`
  after the whole body, and store nothing. That PutObject succeeds at 2.5 Mbit/s (453 s), and with CPython 3.11.7 at 2 Mbit/s.
- **Cause:** `SharedStream::await_response` sends `100 Continue` every 5 s without a bound, also while the client is still sending. `http.client` now fails at the 100th
  (`_MAXINTERIMRESPONSES`).
- **Fix:** none is sent while over 64 MiB of the body are unread. A client with `http.client` gets 60 at intervals of 5 s, and 38 at 50 s. **Cost:** a read timeout below 50 s covers only the first 5 minutes of that wait, and none covers more than 36.
- **Test:** `test_long_upload_gets_fewer_interim_responses_than_python_accepts`.
