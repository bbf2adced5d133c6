# The first write after a revocation waits and gets the wrong error (open)

- **Found by** a model that tested the S3 endpoint. 9e1822f has the bug too.
- **Symptom:** after `credential revoke`, a PutObject waited 28.5 s and got 503. Nothing was written, and the next request got 403.
- **Cause,** from a model of the call: the first attempt is lost with its connection, so it may have been delivered. A rejection then does not end the call,
  because another voter could still apply the request.
- **Attempts:** none.
- **Test:** `index_call_fails_at_once_if_its_known_voters_reject_the_credential` is the expected failure.
