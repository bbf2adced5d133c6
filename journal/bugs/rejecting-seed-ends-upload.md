# One rejecting seed ended an upload in a short outage

- **Found by** a model that tested [the fix for revocations](revocation-delays-write.md), which caused it.
- **Symptom:** One seed belonged to another cluster, or had a clock beyond the credential's expiry. When the other peers restarted, a running `put`
  exited 6 after 0.2 s, and a write on a mount got `EACCES`.
- **Cause:** The rejected lookup made the upload ask for a new capability. No voter answered, and that call's own lookup ended with the same rejection.
- **Fix:** Such a request ends only if most known voters have rejected the credential too.
- **Cost:** A revoked upload waits for its timeout if most of those voters are off.
- **Test:** `upload_outlasts_an_outage_in_which_one_seed_rejects_the_credential` failed before.
