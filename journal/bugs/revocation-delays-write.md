# The first write after a revocation waited and got the wrong error

- **Found by** a model that tested the S3 endpoint. 9e1822f has the bug too.
- **Symptom:** after `credential revoke`, a PutObject waited 28.5 s and got 503. Nothing was written, and the next request got 403.
- **Causes:**
  1. The first request to the index is lost with its connection, so it may have been delivered. A rejection then did not end the call,
     because another voter could still apply the request.
  2. An upload into a spare blob sends no request to the index. It retried its rejected lookups until the timeout.
- **Fix:** A rejection by a seed and [most voters](rejecting-seed-ends-upload.md) ends a request about pending uploads, which is harmless if it is
  applied later. After a rejected lookup, an upload asks the index for a new capability. Six kinds of S3 write then got 403 within 0.06 s.
- **Not changed:** A mutation whose connection the revocation closes still waits, and its outcome is unknown. The client cannot tell whether the voter
  had read it. That needs a reply of the index in the second before; a later mutation starts with a query.
- **[Fixed later](revocation-before-commit-looks-like-outage.md):** A revocation between an upload's last chunk and its confirmation gave "unavailable" after the timeout, as for 2 of 24 busy writers.
  The holders' rejections do not decide that, because a reinstalled or revoked holder causes the same error.
  `commit_is_denied_if_the_credential_is_revoked_before_its_confirmation` covers it.
- **Cost:** One request to the index for each rejected lookup of an upload.
- **Tests:** `index_call_fails_at_once_if_its_known_voters_reject_the_credential` and
  `upload_of_a_spare_blob_fails_at_once_if_the_credential_is_rejected` failed before.
  `mutation_that_was_in_flight_at_a_revocation_is_not_reported_as_rejected` guards the limit.
