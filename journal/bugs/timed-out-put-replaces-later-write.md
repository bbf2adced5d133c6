# A PutObject that got no response replaces a later acknowledged write

- **Found by:** a model that tested S3 over HTTPS, with release 0.3.0.
- **Symptom:** A client has sent 24 MiB, which the endpoint is still uploading, when its network changes. It times out, and stores a later version through the same
  endpoint from its new address. The first version then becomes current (2 of 2), although "an unknown write is never applied after a later write of the same
  S3 endpoint". If the close of the first connection arrives, the later version stays.
- **Cause:** Only the close of its connection cancels a request. The client library orders only commits that it has already sent.
- **Fix:** the endpoint commits the writes and removals of one key in the order of their arrival. One waits 2 s for the content of earlier ones, and then cancels those, which get 503.
  It cancels only if its caller may write to the volume. Waiting without a limit would let a dead client block its key; answering 200 without a commit would be a false acknowledgement.
- **Cost:** the commits of one key no longer overlap. Of two concurrent large uploads to one key, the earlier fails if it ends over 2 s after the later.
- **Test:** `test_put_without_a_response_does_not_replace_a_later_write`.
