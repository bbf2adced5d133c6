# The tokens of a revoked administrator still enrolled machines

- **Found by** a model that tested the access controls, as a lead.
- **Cause:** a token names its creator, but nothing compared that with the revocations.
- **Fix:** `credential revoke` cancels them once the root group's voters refuse the name, so that no further token can follow. It exits 5 if that fails.
- **Test:** `revocation_of_an_administrator_cancels_only_its_tokens`.
