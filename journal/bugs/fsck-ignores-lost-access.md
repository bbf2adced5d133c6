# `fsck` exited 0 after it had lost its access

- **Found by:** a model that read the operator's tools.
- **Symptom:** When its grant ended during the check, `fsck` printed that the volume was not checked, and exited 0.
- **Cause:** It took every refusal for a volume that the user may not read.
- **Fix:** A refusal is an error once a file of that volume has been checked, or if the root index refuses the credential too.
- **Cost:** One listing of the volumes for each refusal.
- **Test:** `test_fsck_fails_if_its_grant_ends_during_the_check`.
