# A watchdog that was killed during reads into a mapping was never restarted

- **Found by:** a model that tested the [fix for reads into mappings](read-into-mapping-is-lost.md), which caused it.
- **Symptom:** With 32 threads that read into one mapping, one `SIGKILL` for the watchdog hung the mount for good.
- **Cause:** About 6 stores of 32 KiB fill the watchdog's socket. Every worker then blocked in a send, and none ran the restart.
- **Fix:** At most 3 stores are in flight.
- **Cost:** A store that waits for a page delays those of other readers. Not timed.
- **Test:** `test_reads_into_a_mapping_continue_after_the_watchdog_is_killed` failed before.
