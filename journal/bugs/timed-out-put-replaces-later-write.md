# A PutObject that got no response replaces a later acknowledged write (open)

- **Found by:** a model that tested S3 over HTTPS, with release 0.3.0.
- **Symptom:** A client has sent 24 MiB, which the endpoint is still uploading, when its network changes. It times out, and stores a later version through the same
  endpoint from its new address. The first version then becomes current (2 of 2), although "an unknown write is never applied after a later write of the same
  S3 endpoint". If the close of the first connection arrives, the later version stays.
- **Cause:** Only the close of its connection cancels a request. The client library orders only commits that it has already sent.
- **Suggested fix:** Number the writes of an endpoint at their arrival. Do not commit one after a write or removal of its key that has arrived later.
- **Test:** `test_put_without_a_response_does_not_replace_a_later_write` is the expected failure.
