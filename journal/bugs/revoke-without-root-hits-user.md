# `credential revoke MACHINE` revoked a user of that name while the root index was silent

- **Found by** a model that tested enrollment.
- **Cause:** after 3 s without the machine's record, the command took the name for that of credential files. A revocation is permanent.
- **Fix:** it waits for `--timeout`, and then fails. **Cost:** without the root index, files need `--files`.
- **Test:** `test_revocation_of_a_machine_without_the_root_index_spares_a_user_of_its_name`.
