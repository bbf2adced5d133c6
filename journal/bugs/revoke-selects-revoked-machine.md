# `credential revoke NAME` revokes nothing if a revoked machine had that name

- **Found by:** a model that tested the operator's tools.
- **Symptom:** the revocation of the machine `backup` freed its name, which an administrator's credential then got. `credential revoke backup` exited 0 and named
  the machine again. The credential still set a quota 62 s later.
- **Cause:** `select_machine_or_revoke_files` (`commands/credential/revoke.rs`) ignores `MachineRecord::revoked`. Only a user with a grant makes the name ambiguous.
- **Fix:** the name of a revoked machine also revokes the files of that name. The revocation of the machine is repeated, because the first may have been incomplete.
- **Test:** `test_revocation_by_name_reaches_a_credential_with_the_name_of_a_revoked_machine`.
