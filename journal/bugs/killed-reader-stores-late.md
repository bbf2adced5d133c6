# A killed reader's bytes overwrote later stores in a mapping

- **Found by:** a model that tested the [fix for reads into mappings](read-into-mapping-is-lost.md), which caused it.
- **Symptom:** In 4 of 52 kills, up to 32 KiB of a worker's read landed after its parent had waited for it and cleared that row.
- **Cause:** The read got `EINTR` while the watchdog's store waited for a page, and the store kept the dead process's address space.
- **Fix:** A read cannot be interrupted once its first store begins, and stores nothing after `EINTR`.
- **Cost:** Such a reader outlasts `SIGKILL` until its stores end, which a slow link or a paused watchdog delays.
- **Test:** `test_killed_reader_does_not_exit_before_the_store_into_its_mapping` failed before.
