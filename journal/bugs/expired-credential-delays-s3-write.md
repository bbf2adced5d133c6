# An S3 write with an expired credential got 503 after the timeout

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The first PutObject after the expiry waited 30 s and got `ServiceUnavailable`. Later requests got `AccessDenied`.
- **Cause:** A client takes the rejection by a voter that it already knows for a fault of that voter, and tries the others.
- **Fix:** The endpoint compares the expiry with its clock before each request. A signature already needs that clock to be right within 15 minutes.
- **Cost:** One clock read for each request.
- **Test:** `test_key_is_refused_once_its_credential_has_expired`.
