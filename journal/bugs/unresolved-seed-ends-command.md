# `--watch` and `--timeout` did not wait for name resolution

- **Found by** a model that tested `sync` as a researcher.
- **Symptom:** a start before the name server answered exited 4 at once.
- **Cause:** each name was tried once.
- **Fix:** the lookups repeat until the timeout, and `--watch` starts like a mount.
- **Cost:** a misspelled seed takes the timeout, like a wrong address.
- **Tests:** `test_sync_waits_for_the_name_of_its_seed`.
