# The name of a discarded `O_EXCL` file stays reserved

- **Found by:** a model that tested the mount, with release 0.3.0.
- **Symptom:** The `close` of a new `O_EXCL` file fails in an outage, and `recovery discard` cancels its commit. For about 60 s, the missing file gives `EEXIST`.
- **Cause:** The queue drops the `CommitGuards` without `NameReservation::release`, so the reservation only expires.
- **Fix:** See [its record](discarded-commit-keeps-name.md).
- **Test:** `test_discarded_exclusive_file_frees_its_name` failed before.
