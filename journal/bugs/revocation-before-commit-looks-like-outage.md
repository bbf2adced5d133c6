# A revocation just before a commit looked like an outage

- **Found by** a model that reviewed the known limits.
- **Symptom:** a credential was revoked between the last chunk of an upload and its commit. The write waited for the timeout, and was unavailable instead of denied.
- **Cause:** the confirmation took a holder's rejection as a missing copy, and the index was not asked again.
- **Fix:** after such a rejection the client probes the index every second, and ends with its denial. Holders alone do not decide, because their clocks can be wrong.
- **Cost:** those probes.
- **Test:** `commit_is_denied_if_the_credential_is_revoked_before_its_confirmation`. Its scripted index now rejects the credential too.
