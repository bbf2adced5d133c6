# The S3 endpoint resets a slow reader (partly open)

- **Found by:** a model that tested [the endpoint's timeouts](s3-endpoint-waits-without-timeout.md).
- **Symptom:** A GetObject whose client read steadily at 10 to 30 kB/s was reset.
- **Cause:** Linux reopens the window only after a sixteenth of the buffer is read, which took longer than the timeout of 60 s.
- **Fix:** An unread response gets 15 minutes. A connection that is accepted beside 128 or more others still gets 60 s.
- **Test:** A unit test covers only the choice of the timeout. The open case has no test.
