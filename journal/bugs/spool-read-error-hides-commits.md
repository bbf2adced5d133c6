# A read error of the spool directory hid its queued commits

- **Found by:** a model that read the mount.
- **Symptom:** With `EIO` injected into one call, `recovery list` exited 0 without a queued commit. A mount uses the same listing at its start, so a marker could precede that commit.
- **Cause:** The listing took each error for an empty directory.
- **Fix:** The command and the start of the mount fail. A running mount logs the error and repeats the listing. `recovery list` also exits 1 for a draft that it cannot read, which a mount only logs.
- **Cost:** None.
- **Test:** `test_read_error_of_the_spool_hides_no_queued_commit` failed before.
