# A request with an unknown outcome was applied after later ones

- **Found by** models that tested locks and S3.
- **Symptom:** a failed commit or rename replaced the next lock holder's update. A DeleteObject that boto3 had retried removed a later PutObject. A failed lock request was granted later, and nobody could release it.
- **Cause:** the request waited in a paused voter's socket. The client gave up its abort after a quarter of the timeout, and sent none for a canceled call.
- **Fix:** the client records each request that was sent and has no outcome, also when its future is dropped. Its next mutation in that group first repeats the abort until it is answered. The release of a lock is such a mutation, and a grant between processes of one mount does the same.
- **Cost:** one more commit after such a failure. A client that exits, such as a command, still leaves its request unsettled.
- **Test:** `test_request_with_an_unknown_outcome_does_not_follow_a_later_one`.
