# Unread downloads blocked the S3 endpoint

- **Found by:** one of two models that tested the clients and followed leads.
- **Symptom:** 512 unread downloads blocked the endpoint for good.
- **Cause:** Writing a response had no timeout, and keep-alive probes succeed.
- **Fix:** `TCP_USER_TIMEOUT`, which also covers a closed receive window: 15 minutes. A waiting client takes the slot of one that has
  stalled for 60 s.
- **Regression:** 60 s for every connection [reset steady readers](slow-s3-reader-is-reset.md).
- **Cost:** A client that pauses a download beyond that timeout loses its connection.
- **Test:** `response_that_the_client_does_not_read_times_out`.
